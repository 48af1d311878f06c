package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"
)

// checkOldPresignature checks a URL that was presigned by signature version 2. The library refuses those, but they are what
// boto3 makes unless it is told otherwise.
func (r *request) checkOldPresignature() (accessKey string, err error) {
	accessKey, signature, until := r.query.Get("AWSAccessKeyId"), r.query.Get("Signature"), r.query.Get("Expires")
	expires, err := strconv.ParseInt(until, 10, 64)
	if err != nil || expires < time.Now().Unix() {
		return "", s3err.GetAPIError(s3err.ErrExpiredPresignRequest)
	}
	// The query may spell one header in several ways, so the headers are checked as they will be used.
	r.unpackQuery()
	// Values are signed unescaped, so a file's name in one of these could bring another parameter, or swallow one.
	for name := range r.query {
		if strings.HasPrefix(name, overridePrefix) {
			return "", errNeedsVersion4(fmt.Sprintf("the parameter %.80q", name))
		}
	}
	// A header from the query could swallow the lines that follow it, up to some that a file's name has brought.
	for _, values := range r.Header {
		if slices.ContainsFunc(values, func(value string) bool { return strings.Contains(value, "\n") }) {
			return "", s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch)
		}
	}
	var proved bool
	r.proof, proved = r.guard.Prove(r.ctx, accessKey, func(secret string) bool {
		mac := hmac.New(sha1.New, []byte(secret))
		mac.Write([]byte(r.oldStringToSign(until)))
		return hmac.Equal([]byte(base64.StdEncoding.EncodeToString(mac.Sum(nil))), []byte(signature))
	})
	if !proved {
		return "", r.guard.Unproved(accessKey, s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch))
	}
	// Nothing shows whether the URL was made with a prefix, which its holder has then left out.
	if r.Method == http.MethodGet && r.key == "" && !r.query.Has("location") && !r.query.Has("versioning") && !r.query.Has("acl") {
		return "", errNeedsVersion4("a listing's parameters")
	}
	return accessKey, r.checkExpiry(expires)
}

func errNeedsVersion4(what string) error {
	return refusal(http.StatusForbidden, "AccessDenied", `signature version 2 does not protect %s; presign the URL by version 4 (signature_version="s3v4")`, what)
}

func (r *request) oldStringToSign(expires string) string {
	var selectors []string
	for _, name := range slices.Sorted(maps.Keys(r.query)) {
		if signedByVersion2(name) {
			selectors = append(selectors, strings.TrimSuffix(name+"="+r.query.Get(name), "="))
		}
	}
	lines := []string{r.Method, r.Header.Get("Content-Md5"), r.Header.Get("Content-Type"), expires}
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		if strings.HasPrefix(name, amzPrefix) {
			lines = append(lines, strings.ToLower(name)+":"+strings.Join(r.Header[name], ","))
		}
	}
	path := r.URL.EscapedPath()
	if r.bucket != "" && r.key == "" {
		path = "/" + r.bucket + "/"
	}
	if len(selectors) > 0 {
		path += "?" + strings.Join(selectors, "&")
	}
	return strings.Join(append(lines, path), "\n")
}

func signedByVersion2(parameter string) bool {
	switch parameter {
	case "acl", "delete", "location", "partNumber", "tagging", "uploadId", "uploads", "versionId", "versioning", "versions":
		return true
	}
	return false
}
