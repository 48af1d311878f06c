package s3

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"

	"github.com/tidewater-imaging/varve/internal/gateway/read"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const copySourcePrefix = headerCopySource + "-"

// checkConditions refuses a condition that the operation would not obey, or that cannot be read. To drop it would be to
// do what the sender ruled out.
func (r *request) checkConditions(op *operation) error {
	for name, values := range r.Header {
		if !strings.HasPrefix(name, "If-") && !strings.HasPrefix(name, amzPrefix+"If-") && !strings.HasPrefix(name, copySourcePrefix) &&
			name != "If" && name != varvepb.HeaderIdempotencyKey {
			continue
		}
		switch {
		case !r.obeys(op, name):
			return notImplemented("the header %.80q here", name)
		case len(values) > 1 || values[0] == "": // Two quotes are an ETag, which nothing has.
			return invalidArgument("%s must be given once, and not be empty", name)
		case strings.HasSuffix(name, "-Since") && parseDate(values[0]) == nil:
			return invalidArgument("%s is not a date", name)
		}
	}
	return nil
}

func (r *request) obeys(op *operation, name string) bool {
	among := func(names ...string) bool { return slices.Contains(names, name) }
	switch {
	case op.on != object:
		return false
	case strings.HasPrefix(name, copySourcePrefix):
		return op.method == http.MethodPut && r.Header[headerCopySource] != nil && (name != copySourcePrefix+"Range" || op.selector == "uploadId")
	case op.selector == "uploadId":
		return op.method == http.MethodPost && among("If-Match", "If-None-Match")
	case op.selector != "":
		return false
	case op.method == http.MethodPut:
		return among("If-Match", "If-None-Match")
	case op.method == http.MethodDelete:
		return among("If-Match", "X-Amz-If-Match-Last-Modified-Time", "X-Amz-If-Match-Size")
	}
	return among("If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since") || name == "If-Range" && !r.query.Has("partNumber")
}

// parseDate returns nil for what is none.
func parseDate(text string) *time.Time {
	date, err := http.ParseTime(text)
	for _, layout := range []string{time.RFC1123, time.RFC1123Z, time.RFC3339} {
		if err != nil {
			date, err = time.Parse(layout, text)
		}
	}
	if err != nil {
		return nil
	}
	return &date
}

// checkRead holds an object against the conditions whose names have the prefix.
func (r *request) checkRead(d *read.Download, prefix string) error {
	etag := d.Object().Etag
	conditions := backend.PreConditions{IfModSince: parseDate(r.Header.Get(prefix + "If-Modified-Since"))}
	if since := conditions.IfModSince; since != nil && since.After(time.Now()) && prefix == "" {
		conditions.IfModSince = nil // The sender's clock is wrong, and its copy may be of any age.
	}
	if since := parseDate(r.Header.Get(prefix + "If-Unmodified-Since")); since != nil {
		conditions.IfUnmodeSince = new(since.Add(time.Nanosecond)) // The library takes that very second for a later one.
	}
	// The library compares with one ETag, so a list is decided here.
	if match := r.Header.Get(prefix + "If-Match"); match != "" {
		if conditions.IfMatch = &etag; !matches(match, d) {
			return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
		}
	}
	if noneMatch := r.Header.Get(prefix + "If-None-Match"); noneMatch != "" {
		if conditions.IfNoneMatch = &noneMatch; matchesWeakly(noneMatch, d) {
			conditions.IfNoneMatch = &etag
		}
	}
	return backend.EvaluatePreconditions(etag, modified(d), conditions)
}

// matchesWeakly is for If-None-Match, where a proxy's W/"…" stands for the ETag too.
func matchesWeakly(condition string, d *read.Download) bool {
	return matches(strings.ReplaceAll(condition, `W/"`, `"`), d)
}
