package errs_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestAnErrorKeepsItsCodeThroughWrapping(t *testing.T) {
	conflict := errs.New(errs.Conflict, "%s changed", "a/b")
	wrapped := errors.Join(io.EOF, fmt.Errorf("committing: %w", conflict))
	if !errs.Is(wrapped, errs.Conflict) || errs.Is(wrapped, errs.Unknown) {
		t.Errorf("the code is %q", errs.Code(wrapped))
	}
	if got := errs.From(wrapped, errs.Unknown); got != conflict {
		t.Errorf("From gave %v", got)
	}
	if !strings.Contains(wrapped.Error(), "a/b changed") {
		t.Errorf("the message is lost in %q", wrapped)
	}
}

func TestAForeignErrorHasNoCodeUntilTheCallerChoosesOne(t *testing.T) {
	foreign := errors.New("100% broken")
	if code := errs.Code(foreign); code != "" {
		t.Errorf("it has the code %q", code)
	}
	if got := errs.From(foreign, errs.Unknown); got.Code != errs.Unknown || got.Message != "100% broken" {
		t.Errorf("From gave %q, %q", got.Code, got.Message)
	}
}

func TestSuccessHasNoCode(t *testing.T) {
	if errs.From(nil, errs.Unknown) != nil || errs.Code(nil) != "" || errs.Is(nil, errs.Unknown) {
		t.Error("nil was taken for an error")
	}
}

func TestOnlyRefusalsSayWhenToRetry(t *testing.T) {
	for code, refusal := range map[string]bool{
		errs.Unavailable: true, errs.Overloaded: true, errs.Full: true,
		errs.Invalid: false, errs.Conflict: false, errs.NotFound: false,
		errs.Unknown: false, errs.Denied: false, errs.Damaged: false,
	} {
		if after := errs.New(code, "no").RetryAfterMs; (after > 0) != refusal {
			t.Errorf("%s says to retry after %d ms", code, after)
		}
	}
}
