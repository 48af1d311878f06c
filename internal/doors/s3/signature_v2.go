package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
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
	// Values are signed unescaped, so one could swallow the version that follows it, and open the newest in its place.
	// Or it could swallow a header of the reply, such as a type that the signer has set in place of the object's own.
	for name := range r.query {
		if value := r.query.Get(name); signedByVersion2(name) && (strings.Contains(value, "&versionId=") || strings.Contains(value, "&"+overridePrefix)) {
			return "", s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch)
		}
	}
	// Or it could give up its end as a version, and open an older one. No signature tells that from a URL that was made with both.
	for name := range r.query {
		if strings.HasPrefix(name, overridePrefix) && r.query.Has("versionId") {
			return "", errOldVersionID()
		}
	}
	// Likewise a header from the query could swallow the lines that follow it, up to some that a file's name has brought.
	for _, values := range r.Header {
		if slices.ContainsFunc(values, func(value string) bool { return strings.Contains(value, "\n") }) {
			return "", s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch)
		}
	}
	mac := hmac.New(sha1.New, []byte(r.guard.Secret(accessKey)))
	mac.Write([]byte(r.oldStringToSign(until)))
	if !hmac.Equal([]byte(base64.StdEncoding.EncodeToString(mac.Sum(nil))), []byte(signature)) {
		return "", s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch)
	}
	// Nothing shows whether the URL was made with a prefix, which its holder has then left out.
	if r.Method == http.MethodGet && r.key == "" && !r.query.Has("location") && !r.query.Has("versioning") {
		return "", errOldListing()
	}
	return accessKey, r.checkExpiry(expires)
}

func errOldListing() error {
	return refusal(http.StatusForbidden, "AccessDenied", `signature version 2 does not cover a listing's parameters; presign it with signature_version="s3v4"`)
}

func errOldVersionID() error {
	return refusal(http.StatusForbidden, "AccessDenied", `signature version 2 does not tell a version ID from the end of a response header; presign it with signature_version="s3v4"`)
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
	case "delete", "location", "partNumber", "tagging", "uploadId", "uploads", "versionId", "versioning", "versions":
		return true
	}
	return strings.HasPrefix(parameter, overridePrefix)
}
