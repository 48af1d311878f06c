package s3

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/versity/versitygw/s3err"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
)

const (
	headerRequestID = "X-Amz-Request-Id"
	headerVersionID = "X-Amz-Version-Id"
)

func refusal(status int, code, format string, args ...any) s3err.APIError {
	return s3err.APIError{HTTPStatusCode: status, Code: code, Description: fmt.Sprintf(format, args...)}
}

func notImplemented(format string, args ...any) error {
	return refusal(http.StatusNotImplemented, "NotImplemented", "Varve does not support "+format, args...)
}

func invalidArgument(format string, args ...any) error {
	return refusal(http.StatusBadRequest, "InvalidArgument", format, args...)
}

func (l location) errNoBucket() error { return s3err.GetBucketErr(s3err.ErrNoSuchBucket, l.bucket) }

// invalidRange tells a size of 0 too, which the library leaves out.
type invalidRange struct{ s3err.InvalidRangeError }

func (e invalidRange) XMLBody(requestID, _ string) []byte {
	body, _ := xml.Marshal(struct { // Texts and a number always encode.
		XMLName                       xml.Name `xml:"Error"`
		Code, Message, RangeRequested string
		ActualObjectSize              int64
		RequestId                     string
	}{Code: e.Code, Message: e.Description, RangeRequested: e.RangeRequested, ActualObjectSize: e.ActualObjectSize, RequestId: requestID})
	return append([]byte(xml.Header), body...)
}

// errGone is no 404, which tools take for an absent key: Zarr would read zeros, and a listing would be empty.
func errGone(format string, args ...any) error {
	return refusal(http.StatusGone, "Gone", format, args...)
}

// explainAbsence names the failure to find a bucket. One with a ref is taken to have gone, since what has ended is in time forgotten.
func (l location) explainAbsence(err error) error {
	switch {
	case !errs.Is(err, errs.NotFound) || noSuchKey(err):
		return err
	case l.ref == "":
		return translate(err)
	}
	return errGone("%s has gone, or never was: %s", l.bucket, errs.From(err, "").Message)
}

// translate gives an error its name in S3. Only a 500 leaves a write in doubt.
func translate(err error) s3err.S3Error {
	if named, ok := errors.AsType[s3err.S3Error](err); ok {
		return named
	}
	e := errs.From(err, errs.Unknown)
	as := func(status int, code string) s3err.S3Error { return refusal(status, code, "%s", e.Message) }
	switch e.Code {
	case errs.Invalid:
		return as(http.StatusBadRequest, "InvalidArgument")
	case errs.Conflict:
		return as(http.StatusConflict, "OperationAborted")
	case errs.NotFound:
		if noSuchKey(e) {
			return as(http.StatusNotFound, "NoSuchKey")
		}
		return as(http.StatusNotFound, "NoSuchBucket")
	case errs.Denied:
		return as(http.StatusForbidden, "AccessDenied")
	case errs.Unavailable:
		if patient.IsStall(e) {
			return as(http.StatusBadRequest, "RequestTimeout") // The SDKs try that again.
		}
		return as(http.StatusServiceUnavailable, "ServiceUnavailable")
	case errs.Overloaded:
		return as(http.StatusServiceUnavailable, "SlowDown")
	case errs.Full:
		return as(http.StatusInsufficientStorage, "InsufficientStorage")
	case errs.Damaged:
		return as(http.StatusInternalServerError, "ObjectDamaged")
	}
	return as(http.StatusInternalServerError, "InternalError")
}

// noSuchKey tells a path that is absent from a namespace, version or transaction that is.
func noSuchKey(err error) bool {
	e := errs.From(err, errs.Unknown)
	return e.GetCode() == errs.NotFound && len(e.Paths) > 0
}

// WriteError replies with an error as S3 clients read them.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	if e := errs.From(err, errs.Unknown); e.RetryAfterMs > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(e.RetryAfterMs+999)/1000))
	}
	if id := errs.From(err, errs.Unknown).RequestId; id != "" {
		w.Header().Set(headerRequestID, id) // It is the one in the logs.
	}
	named := translate(err)
	keepFromPassingForAbsent(w, r, named)
	patient.LimitLeftovers(w, r)
	if r.Method == http.MethodHead || named.StatusCode() == http.StatusNotModified {
		w.WriteHeader(named.StatusCode())
		return
	}
	writeXML(w, named.StatusCode(), named.XMLBody(w.Header().Get(headerRequestID), ""))
}

// reply answers with a document.
func (r *request) reply(document any) error {
	body, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	body = append([]byte(xml.Header), body...)
	if r.Method == http.MethodGet {
		return r.replies.Send(r.ctx, r.caller.Name(), r.w, body, func() { beginXML(r.w, http.StatusOK, body) })
	}
	writeXML(r.w, http.StatusOK, body)
	return nil
}

func writeXML(w http.ResponseWriter, status int, body []byte) {
	beginXML(w, status, body)
	_, _ = patient.Writer(w).Write(body) // The client has gone, and will ask again.
}

func beginXML(w http.ResponseWriter, status int, body []byte) {
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
}

func quoted(etag string) string { return `"` + etag + `"` }

// setEtag spells the header as S3 does, since not every client ignores its case.
func (r *request) setEtag(etag string) { r.w.Header()["ETag"] = []string{quoted(etag)} }

// optional is nil for "", which leaves an element out.
func optional(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}
