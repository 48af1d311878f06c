package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// checkHeaders refuses every header that limits what a request may do, but those that its route obeys. One that was
// dropped would have the request do what its sender ruled out. `instead` says what the route takes in their place.
func checkHeaders(r *http.Request, instead string, obeyed ...string) error {
	for name, values := range r.Header {
		limits := name == "If" || strings.HasPrefix(name, "If-") || name == "Content-Range" ||
			name == varvepb.HeaderIdempotencyKey || name == varvepb.HeaderSHA256
		switch {
		case name == "Content-Encoding" && slices.ContainsFunc(values, isEncoded):
			return errs.New(errs.Invalid, "a %s does not take Content-Encoding: the body is taken as it is, so decode it first, or leave the header out", r.Method)
		case !limits:
		case !slices.Contains(obeyed, name):
			return errs.New(errs.Invalid, "this %s does not take %.40s; %s", r.Method, name, instead)
		case len(values) > 1 || values[0] == "":
			return errs.New(errs.Invalid, "%s must be given once, and not be empty", name)
		}
	}
	return nil
}

func isEncoded(encoding string) bool {
	return encoding != "" && !strings.EqualFold(encoding, "identity")
}

// checkReadHeaders takes a date only beside the etag that overrules it in HTTP, since many versions fall in one second.
// An idempotency key asks nothing of a read.
func checkReadHeaders(r *http.Request) error {
	obeyed := append(make([]string, 0, 6), "If-Match", "If-None-Match", "If-Range", varvepb.HeaderIdempotencyKey)
	if r.Header["If-Match"] != nil {
		obeyed = append(obeyed, "If-Unmodified-Since")
	}
	if r.Header["If-None-Match"] != nil {
		obeyed = append(obeyed, "If-Modified-Since")
	}
	return checkHeaders(r, "send the file's Etag as If-Match, If-None-Match or If-Range", obeyed...)
}

// lists reports whether a condition is "*" or holds the etag. Only a weak comparison takes W/"…" for it.
func lists(condition, etag string, weak bool) bool {
	for listed := range strings.SplitSeq(condition, ",") {
		if listed = strings.TrimSpace(listed); weak {
			listed = strings.TrimPrefix(listed, "W/")
		}
		if listed == "*" || strings.Trim(listed, `"`) == etag {
			return true
		}
	}
	return false
}
