package cli

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// codeFailed marks an error that has no code of its own, such as a node that could not start.
const codeFailed = "failed"

func exitStatus(code string) int {
	switch code {
	case errs.Invalid:
		return 2
	case errs.Conflict:
		return 3
	case errs.NotFound:
		return 4
	case errs.Unavailable, errs.Overloaded, errs.Full:
		return 5
	case errs.Unknown:
		return 6
	case errs.Denied:
		return 7
	case errs.Damaged:
		return 8
	}
	return 1
}

type errorJSON struct {
	Code         string     `json:"code"`
	Message      string     `json:"message"`
	Advice       string     `json:"advice,omitempty"`
	Paths        []pathJSON `json:"paths,omitempty"`
	Head         uint64     `json:"head,omitempty"`
	RetryAfterMs uint32     `json:"retry_after_ms,omitempty"`
	RequestID    string     `json:"request_id,omitempty"`
	// UnheardBy is set if a removal is pending.
	UnheardBy []string `json:"unheard_by,omitempty"`
	// CommittedVersion is what an idempotency key has made, if it is too late to replay its job.
	CommittedVersion uint64 `json:"committed_version,omitempty"`
}

type pathJSON struct {
	Path    string `json:"path"`
	Version uint64 `json:"version"`
}

// report prints an error, and returns the exit status that goes with it.
func (a *app) report(err error) int {
	e := errs.From(err, codeFailed)
	out := errorJSON{Code: e.Code, Message: e.Message, Advice: a.advice(e), Head: e.Head, RetryAfterMs: e.RetryAfterMs, RequestID: e.RequestId}
	out.UnheardBy, out.CommittedVersion = e.UnheardBy, e.CommittedVersion
	switch {
	case len(e.UnheardBy) > 0:
	case a.interrupted && e.Code == errs.Unknown:
		out.Message = "interrupted: " + e.Message
	case a.interrupted && (e.Code == errs.Unavailable || e.Code == errs.Overloaded):
		out.Message, out.RetryAfterMs = "interrupted", 0
		out.Advice = cmp.Or(a.afterInterrupt, "Nothing was applied. Repeat the command, and a large transfer goes on where it stopped.")
	}
	if a.resumable != "" {
		out.Message, out.Advice = strings.ReplaceAll(out.Message, "; nothing was applied", ""), a.resumable
	}
	for _, p := range e.Paths {
		out.Paths = append(out.Paths, pathJSON{p.Path, p.Version})
	}
	switch {
	case a.json && a.rawOutput:
		_ = writeJSON(a.output(a.stderr), map[string]errorJSON{"error": out})
	case a.json:
		_ = writeJSON(a.output(a.stdout), map[string]errorJSON{"error": out})
	default:
		_, _ = fmt.Fprint(a.output(a.stderr), harmless(out.text()))
	}
	return exitStatus(e.Code)
}

func (e errorJSON) text() string {
	var text strings.Builder
	if strings.HasPrefix(e.Message, "interrupted") || len(e.UnheardBy) > 0 {
		fmt.Fprintf(&text, "varve: %s\n", e.Message)
	} else {
		fmt.Fprintf(&text, "varve: %s: %s\n", e.Code, e.Message)
	}
	for _, p := range e.Paths {
		switch {
		case len(e.Paths) == 1 && strings.Contains(e.Message, strconv.Quote(p.Path)):
			// The message has said it.
		case e.Code != errs.Conflict:
			fmt.Fprintf(&text, "  %s\n", printable(p.Path))
		case p.Version == 0:
			fmt.Fprintf(&text, "  %s is absent\n", printable(p.Path))
		default:
			fmt.Fprintf(&text, "  %s is at version %d\n", printable(p.Path), p.Version)
		}
	}
	if e.Advice != "" {
		fmt.Fprintln(&text, e.Advice)
	}
	if e.RequestID != "" {
		fmt.Fprintf(&text, "In the nodes' logs this is request %s.\n", e.RequestID)
	}
	return text.String()
}

// advice says whether anything was applied, and what to do.
func (a *app) advice(e *errs.Error) string {
	var sentences []string
	if a.writes && e.Code != errs.Unknown && e.Code != codeFailed && !strings.Contains(e.Message, "nothing was applied") {
		sentences = append(sentences, "Nothing was applied.")
	}
	retry := max(time.Duration(e.RetryAfterMs)*time.Millisecond, time.Second).Round(time.Second)
	switch e.Code {
	case errs.Conflict:
		if a.onContest != "" && len(e.Paths) > 0 {
			sentences = append(sentences, a.onContest)
		} else if e.Head != 0 {
			sentences = append(sentences, fmt.Sprintf("The newest version is %d; look at it before trying again.", e.Head))
		}
	case errs.Unavailable:
		sentences = append(sentences, fmt.Sprintf("Try again in %v; `varve status` shows what is down.", retry))
	case errs.Overloaded:
		sentences = append(sentences, fmt.Sprintf("Try again in %v, with less work at once.", retry))
	case errs.Full:
		if e.RetryAfterMs == 0 {
			sentences = append(sentences, "Waiting will not help.")
		} else {
			sentences = append(sentences, fmt.Sprintf("Make room, and try again in %v or later.", retry))
		}
	case errs.Damaged:
		if e.LostVersion {
			return strings.Join(append(sentences, "`varve ns show` says what the recovery kept."), " ")
		}
		sentences = append(sentences, cmp.Or(a.ownAdvice, "No wrong bytes were delivered. Bring back the lost nodes, or publish the files again."))
	}
	return strings.Join(sentences, " ")
}

func messageOf(err error) string { return errs.From(err, codeFailed).GetMessage() }

// localError gives a code to a failure on this machine. An error that has one keeps it.
func localError(err error) error {
	switch {
	case err == nil:
		return nil
	case errs.NoRoom(err):
		return errs.From(err, errs.Full)
	}
	return errs.From(err, errs.Invalid)
}
