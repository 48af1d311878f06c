package client

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func working(code string) step {
	return fail(&Error{Code: code, Message: "at work", InProgress: true, RetryAfterMs: 1})
}

func manyPuts(n int) []Change {
	changes := make([]Change, n)
	for i := range changes {
		changes[i] = Put(fmt.Sprint("new/", i), Source{})
	}
	return changes
}

func TestWorkInProgressIsAwaitedBeyondTheRetryBudget(t *testing.T) {
	// Each answer comes after the whole budget, and a third would be one too many if they did not renew it.
	const budget = 200 * time.Millisecond
	slowly := func(next step) step {
		return func(s *script, w http.ResponseWriter, r *http.Request) {
			time.Sleep(budget)
			next(s, w, r)
		}
	}
	landing, busy := slowly(working(Unknown)), slowly(working(Overloaded))
	s := newScript(t, map[string][]step{
		"CommitTransaction": {landing}, "Settle": {landing, landing, landing, outcome(7)},
		"List": {busy, busy, busy, answer(&varvepb.ListResponse{At: 6})},
	})
	c := s.client(Config{RetryBudget: budget})
	txn := c.Transaction("tiles", "txn-a")
	_, err := c.List(t.Context(), txn.Address(""), ListOptions{})
	wantCode(t, err, "")
	got, err := txn.Commit(t.Context(), PublishOptions{})
	wantCode(t, err, "")
	if sent := s.count("CommitTransaction"); got.Version != 7 || sent != 1 {
		t.Errorf("got %+v, after sending the commit %d times", got, sent)
	}
}

func TestTheFirstWordOfWorkInProgressRenewsTheRetryBudget(t *testing.T) {
	const budget = 2 * time.Second
	landing := func(s *script, w http.ResponseWriter, r *http.Request) {
		time.Sleep(budget)
		working(Unknown)(s, w, r)
	}
	s := newScript(t, map[string][]step{"CommitTransaction": {landing}, "Settle": {refuse(Unavailable), outcome(7)}})
	_, err := s.client(Config{RetryBudget: budget}).Transaction("tiles", "txn-a").Commit(t.Context(), PublishOptions{})
	wantCode(t, err, "")
}

func TestALargeWriteIsCutWithDeletesFirstAndFoldersAlone(t *testing.T) {
	changes := append(manyPuts(1500), Copy("a", "b"), Delete("new/").Recursive(), Delete("c"), Restore("old/", "v1"))
	parts := split(changes, maxBlockBytes)
	var got []string
	for _, part := range parts {
		got = append(got, fmt.Sprint(part[0].path, "×", len(part)))
	}
	if want := []string{"new/×1", "c×2", "old/×1", "new/0×1000", "new/1000×500"}; !slices.Equal(got, want) {
		t.Errorf("the parts are %v, want %v", got, want)
	}
	wantCode(t, checkApart(parts), "")
	huge := Put("huge", Opener(60_000<<12, nil))
	if parts := split([]Change{huge, huge}, 1<<12); len(parts) != 2 {
		t.Error("one part holds 120,000 blocks")
	}
}

func TestAWriteThatWouldMeanSomethingElseInPartsIsRefusedUnsent(t *testing.T) {
	for name, extra := range map[string][]Change{
		"a source in a deleted folder":  {Delete("old/").Recursive(), Copy("old/a", "b")},
		"a folder that lost a file":     {Delete("old/a/b"), Move("old/", "other/").Recursive()},
		"a condition on a deleted path": {Delete("x"), Put("x", Source{}).IfVersion(3)},
		"a path that is written twice":  {Put("new/0", Source{})},
	} {
		t.Run(name, func(t *testing.T) {
			txn := newScript(t, map[string][]step{}).client(Config{}).Transaction("tiles", "txn-a")
			_, err := txn.Publish(t.Context(), append(manyPuts(1000), extra...), PublishOptions{})
			wantCode(t, err, Invalid)
		})
	}
}

func TestOnlyAFailureOfTheFirstPartSaysThatNothingWasApplied(t *testing.T) {
	conflict := take(fail(&Error{Code: Conflict, Message: "a condition failed; nothing was applied", Settled: true}))
	s := newScript(t, map[string][]step{"publish": {conflict, take(outcome(0)), conflict}})
	txn := s.client(Config{}).Transaction("tiles", "txn-a")
	_, err := txn.Publish(t.Context(), manyPuts(2500), PublishOptions{})
	wantCode(t, err, Conflict)
	_, err = txn.Publish(t.Context(), manyPuts(2500), PublishOptions{})
	wantCode(t, err, Unknown)
	if text := err.Error(); !strings.Contains(text, "took 1000 of") || strings.Contains(text, "nothing was applied") || s.count("publish") != 3 {
		t.Errorf("after %d requests, the error is: %s", s.count("publish"), text)
	}
}

func ifMatching(data []byte, next step) step {
	return func(s *script, w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("If-Match"); got != `"`+hashOf(data[:10])+`"` {
			s.t.Errorf("If-Match is %q", got)
		}
		next(s, w, r)
	}
}

func TestAReadWhoseVersionCannotBeNamedGoesOnOnlyWithTheSameContents(t *testing.T) {
	data := randomBytes(300_000)
	inTransaction, newest := serveFile("tiles@txn-a/a", data), serveFile("tiles/a", data)
	for name, test := range map[string]struct {
		ref   string
		steps []step
		code  string
	}{
		"in a transaction":         {"txn-a", []step{cut(70_000, inTransaction, drop), ifMatching(data, inTransaction)}, ""},
		"replaced in it":           {"txn-a", []step{cut(70_000, inTransaction, drop), ifMatching(data, refuse(Conflict))}, Conflict},
		"after expiry":             {"", []step{cut(70_000, newest, drop), refuse(NotFound), ifMatching(data, newest)}, ""},
		"overwritten, and expired": {"", []step{cut(70_000, newest, drop), refuse(NotFound), refuse(Conflict)}, Unavailable},
		"a version that was named": {"v9", []step{cut(70_000, serveFile("tiles@v9/a", data), drop), refuse(NotFound), newest}, NotFound},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScript(t, map[string][]step{"files": test.steps}).client(Config{})
			got, _, err := c.Read(t.Context(), Address{Namespace: "tiles", Ref: test.ref, Path: "a"}, ReadOptions{})
			if wantCode(t, err, test.code); err == nil && !slices.Equal(got, data) {
				t.Error("other bytes were read")
			}
		})
	}
}

func TestTheAttemptsAtAWriteToABranchShareANameThatNoOtherWriteHas(t *testing.T) {
	names := make(chan string, 3)
	noting := func(next step) step {
		return func(s *script, w http.ResponseWriter, r *http.Request) {
			var in varvepb.CommitRequest
			body, _ := io.ReadAll(r.Body)
			_ = in.UnmarshalVT(body)
			names <- string(in.Options.GetWriteName())
			next(s, w, r)
		}
	}
	stale := fail(&Error{Code: Overloaded, Message: "at work", InProgress: true, StaleRequest: true, RetryAfterMs: 1})
	open := answer(&varvepb.Transaction{BranchId: new(uint64(7))})
	branch := newScript(t, map[string][]step{"RenewTransaction": {open}, "Commit": {noting(stale), noting(outcome(0))}}).client(Config{}).Transaction("tiles", "work")
	for range 2 {
		_, err := branch.Publish(t.Context(), []Change{Restore("d/", "v1")}, PublishOptions{})
		wantCode(t, err, "")
	}
	if first, again, other := <-names, <-names, <-names; len(first) != 16 || first != again || first == other {
		t.Errorf("got %x, then %x, and %x for another write", first, again, other)
	}
}
