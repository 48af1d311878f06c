package s3

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	headerPayload = "X-Amz-Content-Sha256"
	amzTime       = "20060102T150405Z"
	// signatureLife is how long signed headers hold, as in the library.
	signatureLife = 15 * time.Minute
)

// signature is what the signatures of a body's chunks go on from. It is empty if the headers were not signed.
type signature struct {
	utils.AuthData
	key       []byte
	canonical string
	at        time.Time
}

// viewOf copies all of a request but its body into the form that the library reads. The library's own server could neither
// share the node's port nor run on simulated time.
func (d *door) viewOf(r *http.Request) fiber.Ctx {
	copied := &fasthttp.RequestCtx{}
	header := &copied.Request.Header
	header.SetMethod(r.Method)
	header.SetHost(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			header.Add(name, value)
		}
	}
	if r.ContentLength < 0 {
		header.SetContentLength(-1) // That puts Transfer-Encoding back, which some clients sign.
	}
	uri := copied.Request.URI()
	uri.SetPath(r.URL.Path)
	uri.SetQueryString(r.URL.RawQuery)
	return d.app.AcquireCtx(copied)
}

// authenticate finds the caller. A key's secret is proved before anyone asks whether there is such a key. Any region will do.
func (r *request) authenticate() (err error) {
	accessKey := ""
	switch header, presigned := r.Header.Get("Authorization"), utils.IsPresignedURLAuth(r.view); {
	case r.guard.Open():
	case header != "" && presigned:
		return invalidArgument("a request is signed in its headers or in its query, and not in both")
	case header != "":
		accessKey, err = r.checkHeaderSignature(header)
	case r.query.Has("AWSAccessKeyId"):
		accessKey, err = r.checkOldPresignature()
	case presigned:
		accessKey, err = r.checkPresignature()
	}
	if err != nil {
		return err
	}
	r.caller, err = r.guard.Caller(r.ctx, r.proof)
	if errs.Is(err, errs.Denied) && accessKey != "" {
		return s3err.GetInvalidAccessKeyIdErr(accessKey)
	} else if err != nil {
		return err
	}
	r.ctx = r.caller.Context(r.ctx)
	r.unpackQuery()
	return nil
}

func (r *request) checkHeaderSignature(header string) (accessKey string, err error) {
	s := &r.signed
	if s.AuthData, err = utils.ParseAuthorization(header); err != nil {
		return "", err
	}
	date := cmp.Or(r.Header.Get("X-Amz-Date"), r.Header.Get("Date"))
	if s.at, err = time.Parse(amzTime, date); err != nil {
		if s.at, err = time.Parse(time.RFC1123Z, date); err != nil {
			return "", s3err.GetAPIError(s3err.ErrMissingDateHeader)
		}
	}
	payload := r.Header.Get(headerPayload)
	if payload == "" {
		return "", s3err.GetAPIError(s3err.ErrMissingContentSha256)
	}
	err = r.prove(s.Access, func(secret string) (err error) {
		s.key = signingKey(secret, s.AuthData)
		s.canonical, err = utils.CheckValidSignature(r.view, s.AuthData, s.key, payload, s.at.UTC(), r.ContentLength)
		return err
	})
	return s.Access, cmp.Or(err, checkTime(s.at), r.checkAge(s.at))
}

// prove finds the secret of an access key by which a signature passes its check.
func (r *request) prove(accessKey string, check func(secret string) error) error {
	var wrong error = s3err.GetInvalidAccessKeyIdErr(accessKey)
	shows := func(secret string) bool {
		wrong = check(secret)
		return wrong == nil
	}
	r.proof, _ = r.guard.Prove(r.ctx, accessKey, shows) // `wrong` says more.
	if wrong != nil && r.viewTabsAsSpaces() {
		r.proof, _ = r.guard.Prove(r.ctx, accessKey, shows)
	}
	if wrong != nil {
		return r.guard.Unproved(accessKey, wrong)
	}
	return nil
}

// viewTabsAsSpaces reports whether any header has a tab. Some SDKs sign that as it is, and others, such as botocore, as a space.
func (r *request) viewTabsAsSpaces() (found bool) {
	for name, values := range r.Header {
		if joined := strings.Join(values, ","); strings.Contains(joined, "\t") {
			r.view.Request().Header.Del(name)
			r.view.Request().Header.Set(name, strings.ReplaceAll(joined, "\t", " "))
			found = true
		}
	}
	return found
}

// checkTime keeps a request from being replayed much later. S3 would blame the client, but here the clock that is wrong may be
// the gateway's, and another gateway may serve the same request. So the refusal is one that clients retry.
func checkTime(signed time.Time) error {
	if utils.ValidateDate(signed) == nil {
		return nil
	}
	return errs.New(errs.Unavailable, "RequestTimeTooSkewed: the request was signed at %s, and this gateway's clock says %s; one of them is wrong. Nothing was applied",
		signed.UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
}

// checkAge is checkTime for a gateway whose clock is behind. It does not wait for other nodes, since snapshots are read without them.
func (r *request) checkAge(signed time.Time) error {
	if _, now, _ := r.clocks.TimeOfDay(); now.Sub(signed) > signatureLife {
		return errs.New(errs.Unavailable, "RequestTimeTooSkewed: the request was signed at %s, and the nodes' clocks say %s; one of them is wrong. Nothing was applied",
			signed.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// checkExpiry follows a check by this gateway's own clock, and one of the signature, so that no stranger is waited for.
func (r *request) checkExpiry(unixSeconds int64) error {
	most, half, err := r.clocks.AwaitTimeOfDay(r.ctx)
	switch {
	case err != nil:
		return err
	case unixSeconds < most.Unix():
		return s3err.GetAPIError(s3err.ErrExpiredPresignRequest)
	case unixSeconds < half.Unix():
		// The one peer that has been heard so far may be ahead, and a client does not try again after "expired".
		return errs.New(errs.Unavailable, "the nodes' clocks are evenly split on whether the URL has expired; nothing was applied")
	}
	return nil
}

func (r *request) checkPresignature() (accessKey string, err error) {
	auth, err := utils.ParsePresignedURIParts(r.view, "")
	if err != nil {
		return "", err
	}
	// The library lets a URL begin at any time, and so last for ever.
	at, _ := time.Parse(amzTime, auth.Date)
	if time.Until(at) > 0 {
		err = checkTime(at)
	}
	wrong := r.prove(auth.Access, func(secret string) error {
		return utils.CheckPresignedSignature(r.view, auth, signingKey(secret, auth))
	})
	if err = cmp.Or(wrong, err); err != nil {
		return "", err
	}
	life, _ := strconv.ParseInt(r.view.Query("X-Amz-Expires"), 10, 64) // The library has checked it.
	return auth.Access, r.checkExpiry(at.Unix() + life)
}

// signingKey is the one step of the signature that the library keeps to itself.
func signingKey(secret string, auth utils.AuthData) []byte {
	const dayBytes = len("20060102")
	key := []byte("AWS4" + secret)
	for _, scope := range []string{auth.Date[:dayBytes], auth.Region, "s3", "aws4_request"} {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(scope))
		key = mac.Sum(nil)
	}
	return key
}

// unpackQuery takes the signature out of a presigned URL's query, and makes headers again of those that were moved there.
func (r *request) unpackQuery() {
	for name, values := range r.query {
		switch header := http.CanonicalHeaderKey(name); header {
		case "X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-Signedheaders", "X-Amz-Signature",
			"Awsaccesskeyid", "Signature", "Expires":
			delete(r.query, name)
		default:
			if strings.HasPrefix(header, amzPrefix) || header == "Content-Type" || header == "Content-Md5" {
				r.Header[header] = values
				r.view.Request().Header.Set(header, values[0])
				delete(r.query, name)
			}
		}
	}
}
