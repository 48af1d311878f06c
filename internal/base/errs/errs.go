// Package errs owns Varve's one error type and its codes. An error keeps its code from the layer that
// raised it, across every link, to the exit status of the command line.
package errs

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Error says what happened, and by its code whether anything was applied.
type Error = varvepb.Error

// Every code but Unknown promises that the attempt applied nothing.
const (
	Invalid     = "invalid"
	Conflict    = "conflict"
	NotFound    = "not_found"
	Unavailable = "unavailable"
	Overloaded  = "overloaded"
	Full        = "full"
	Unknown     = "unknown"
	Denied      = "denied"
	Damaged     = "damaged"
)

// New returns an error with the given code. A refusal gets the usual time to retry for its kind.
func New(code, format string, args ...any) *Error {
	return &Error{
		Code:         code,
		Message:      fmt.Sprintf(format, args...),
		RetryAfterMs: uint32(retryAfter(code).Milliseconds()),
	}
}

// NeverFits returns a Full that no waiting cures, and that therefore has no time to retry. Its message must say what does.
func NeverFits(format string, args ...any) *Error {
	return &Error{Code: Full, Message: fmt.Sprintf(format, args...)}
}

// Pending returns the answer to a removal that is applied, while some nodes have not heard of it. With none it returns nil.
func Pending(unheardBy []string, format string, args ...any) error {
	if len(unheardBy) == 0 {
		return nil
	}
	err := New(Unknown, "pending: %s, but %s cannot be told, and may go on as before while cut off; "+
		"repeat this until it is no longer pending, and run `varve node rm` for a node that is gone for good",
		fmt.Sprintf(format, args...), strings.Join(unheardBy, " and "))
	err.UnheardBy = unheardBy
	return err
}

func retryAfter(code string) time.Duration {
	switch code {
	case Overloaded:
		return 100 * time.Millisecond
	case Unavailable:
		return 250 * time.Millisecond
	case Full:
		return 30 * time.Second
	}
	return 0
}

// From returns the Error within err. Any other error becomes one with the fallback code, which the
// caller chooses because only it knows whether something may have been applied. From(nil) is nil.
func From(err error, fallback string) *Error {
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return New(fallback, "%v", err)
}

// Code returns the code within err, or "" if it has none.
func Code(err error) string {
	e, _ := errors.AsType[*Error](err)
	return e.GetCode()
}

// Is reports whether err has the given code.
func Is(err error, code string) bool { return Code(err) == code }

// Copy returns an error that several callers are to get, in a form that each may change.
func Copy(err error) error {
	if err == nil {
		return nil
	}
	return From(err, Unavailable).CloneVT()
}

// OutOfFiles reports whether an error is a lack of file descriptors. That passes, and says nothing of a disk or its room.
func OutOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
