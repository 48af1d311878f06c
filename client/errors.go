package client

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Error says what happened, and by its Code whether anything was applied. In a conflict, Paths holds the
// present version of each path at fault, and Head the namespace's newest version.
type Error = varvepb.Error

// The codes of an Error. Every code but Unknown promises that nothing was applied.
const (
	// Invalid is bad input, which includes a source that could not be read.
	Invalid = errs.Invalid
	// Conflict is a condition that failed, or a name that is taken.
	Conflict = errs.Conflict
	// NotFound is something that does not exist, or a version that has expired.
	NotFound = errs.NotFound
	// Unavailable is a cluster that could not do the work within the retry budget or the context.
	Unavailable = errs.Unavailable
	// Overloaded is a cluster that kept refusing the work because it had too much.
	Overloaded = errs.Overloaded
	// Full is a cluster without room, or a namespace at its quota. The client does not retry it. If it has no RetryAfterMs, waiting will not help.
	Full = errs.Full
	// Unknown is a write that may have been applied, or may yet be; or one of which only a part is in its transaction.
	Unknown = errs.Unknown
	// Denied is an operation that the caller may not do.
	Denied = errs.Denied
	// Damaged is a file whose right bytes cannot be had.
	Damaged = errs.Damaged
)

// Code returns the code within err, or "" if it has none.
func Code(err error) string { return errs.Code(err) }

// AlreadyCommitted returns the version that a job's idempotency key has made, if err is Begin's refusal to run that job again because
// the version that it began at has expired. For any other error it returns 0.
func AlreadyCommitted(err error) (version uint64) {
	return errs.From(err, Unknown).GetCommittedVersion()
}

func isCode(code string) bool {
	switch code {
	case Invalid, Conflict, NotFound, Unavailable, Overloaded, Full, Unknown, Denied, Damaged:
		return true
	}
	return false
}

// failure is how one attempt went wrong.
type failure struct {
	err *Error
	// answered is set if err is a gateway's own word.
	answered bool
	// doubt is set if the request may have been acted on, and nobody has said how.
	doubt bool
	// local is set if the fault lies with the caller's own source, so that no other gateway would do better.
	local bool
	// untrusted is set if the gateway's TLS is not what the config asks for.
	untrusted bool
}

// passing reports whether another attempt might fare better.
func (f *failure) passing() bool {
	return !f.local && (f.err.Code == Unavailable || f.err.Code == Overloaded || f.err.Code == Unknown)
}

// working reports whether the namespace said that it is at work on something large.
func (f *failure) working() bool { return f.answered && f.err.InProgress }

// unknown is the answer to a write whose doubt was never ended.
func unknown(cause *Error, advice string) *Error {
	return errs.New(Unknown, "the request may or may not have been applied (%s); %s", cause.Message, advice)
}
