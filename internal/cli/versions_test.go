package cli

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func (s shell) begin() string {
	return "varve://tiles@" + result[client.Transaction](s, "txn", "begin", "tiles", "--ttl", "10m").Ref
}

func TestEveryCommandWorksInATransactionWhichAppearsAtOnce(t *testing.T) {
	s := newShell(t)
	s.put("old/a", "base")
	txn, loser := s.begin(), s.begin()
	s.put("late", "after the base")
	s.want(0, "put", "-", txn+"/x")
	s.want(0, "put", "-", loser+"/x")
	s.want(0, "cp", txn+"/x", txn+"/y")
	s.want(0, "mv", txn+"/y", txn+"/z")
	s.want(0, "cp", "varve://tiles/late", txn+"/copied")
	s.want(0, "rm", "-r", txn+"/old")
	s.want(0, "sync", folderOf(t, map[string]string{"a": "1", "b": "1"}), txn+"/s")
	s.want(0, "sync", "--delete", folderOf(t, map[string]string{"a": "2"}), txn+"/s")
	s.want(0, "cp", txn+"/s/a", "varve://tiles/out")
	s.want(0, "verify", txn)
	s.holds(txn, "copied=after the base s/a=2 x=input z=input")
	s.holds("varve://tiles", "late=after the base old/a=base out=2")
	if open := result[[]client.TransactionInfo](s, "txn", "ls", "tiles"); len(open) != 2 || open[1].Changes != 1 || !strings.Contains(open[0].Author, "@") {
		t.Errorf("the transactions are %+v", open)
	}

	s.want(3, "txn", "commit", loser, "--if-head", "1")
	loser = s.begin()
	s.want(0, "put", "-", loser+"/z")
	for _, replayed := range []bool{false, true} {
		if got := result[client.Outcome](s, "txn", "commit", txn); got != (client.Outcome{Version: 4, Replayed: replayed}) {
			t.Errorf("the commit gave %+v", got)
		}
	}
	s.want(3, "txn", "commit", loser)
	s.want(3, "txn", "abort", txn)
	aborted := s.begin()
	s.want(0, "put", "-", aborted+"/never")
	s.want(0, "txn", "abort", aborted)
	s.want(4, "txn", "commit", aborted)
	s.holds("varve://tiles", "copied=after the base late=after the base out=2 s/a=2 x=input z=input")
}

func TestAWriteTooLargeForOneRequestStillEntersATransaction(t *testing.T) {
	s := newShell(t)
	var changes []client.Change
	for i := range 12_000 {
		changes = append(changes, client.Put(fmt.Sprint("many/", i), client.Source{}))
	}
	for _, write := range [][]client.Change{changes, {client.Put("many/0", client.Bytes([]byte("kept"))), client.Delete("many/").Recursive()}} {
		address, err := client.ParseAddress(s.begin())
		must(t, err)
		txn := s.client.Transaction("tiles", address.Ref)
		_, err = txn.Publish(t.Context(), write, client.PublishOptions{})
		must(t, err)
		_, err = txn.Commit(t.Context(), client.PublishOptions{})
		must(t, err)
	}
	s.holds("varve://tiles", "many/0=kept")
	pages, differences := 0, 0
	for page, err := range s.client.DiffPages(t.Context(), "tiles", client.DiffOptions{FromRef: "v1", Limit: 5000}) {
		must(t, err)
		pages, differences = pages+1, differences+len(page.Differences)
		s.put(fmt.Sprint("unseen/", pages), "later than the first page")
	}
	if pages < 3 || differences != len(changes) {
		t.Errorf("%d pages held %d differences", pages, differences)
	}
}

func TestLogDiffAndRollbackAgreeOnWhatHappened(t *testing.T) {
	s := newShell(t)
	s.want(0, "put", "-r", folderOf(t, map[string]string{"d/a": "1", "d/b": "1"}), "varve://tiles/", "-m", "first", "--author", "ada")
	s.put("d/a", "22")
	s.put("dd", "3")
	s.want(0, "rm", "varve://tiles/d/b")
	for address, want := range map[string][]uint64{"": {4, 3, 2, 1}, "@v2": {2, 1}, "/d": {4, 2, 1}, "/d/b": {4, 1}} {
		var got []uint64
		for _, entry := range result[[]client.LogEntry](s, "log", "varve://tiles"+address) {
			if got = append(got, entry.Version); entry.Version == 1 && (entry.Author != "ada" || entry.Message != "first" || entry.Time.IsZero()) {
				t.Errorf("the first commit is %+v", entry)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the log of %q has %v, want %v", address, got, want)
		}
	}
	if got := result[[]client.LogEntry](s, "log", "-n", "2", "varve://tiles"); len(got) != 2 {
		t.Errorf("-n 2 gave %+v", got)
	}
	want := []client.Difference{{Path: "d/a", Kind: modified, SizeBefore: 1, SizeAfter: 2}, {Path: "d/b", Kind: deleted, SizeBefore: 1}}
	if got := result[[]client.Difference](s, "diff", "varve://tiles@v1/d", "varve://tiles/d"); !slices.Equal(got, want) {
		t.Errorf("the diff is %+v", got)
	}
	s.want(2, "rollback", "varve://tiles@v1/d/a")
	s.want(0, "rollback", "varve://tiles@v1/d")
	s.holds("varve://tiles@v5", "d/a=1 d/b=1 dd=3")
	s.want(0, "rollback", "varve://tiles@v2")
	s.holds("varve://tiles@v6", "d/a=22 d/b=1")
	if ns := result[shownNamespace](s, "ns", "show", "tiles"); ns.LiveBytes != 3 || ns.HistoricalBytes == 0 {
		t.Errorf("the namespace is %+v", ns)
	}
	if audit := result[client.Audit](s, "audit", "tiles"); !audit.Clean || audit.Head != 6 {
		t.Errorf("the audit is %+v", audit)
	}
	audits := result[[]namedAudit](s, "audit", "--all")
	if !slices.ContainsFunc(audits, func(a namedAudit) bool { return a.Namespace == "tiles" && a.Clean && a.Head == 6 }) {
		t.Errorf("the audits are %+v", audits)
	}
}

func TestReadsOutliveTheExpiryOfTheirVersionAndLeaveNoHold(t *testing.T) {
	s := newShell(t, "--keep-versions", "1", "--keep-for", "0")
	s.want(0, "ns", "create", "other")
	s.put("d/a", "first")
	s.put("d/b", "first")
	// Before each read, all that was there is overwritten, and every earlier version has expired.
	var mu sync.Mutex
	racing := s.meddled(func(route string) {
		if route != "List" && route != "Stat" && route != "files" && route != "ReadFiles" {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		s.put("d/a", fmt.Sprint(s.put("d/b", "later")))
		harness.Eventually(t, "expiry", func() error {
			if ns, err := s.client.GetNamespace(t.Context(), "tiles"); err != nil || ns.Oldest != ns.Head {
				return fmt.Errorf("versions %d to %d are kept: %v", ns.Oldest, ns.Head, err)
			}
			return nil
		})
	})
	racing.holds("varve://tiles/d", "a=first b=first")
	racing.want(0, "verify", "varve://tiles/d")
	racing.want(0, "ls", "-r", "varve://tiles/d")
	racing.want(0, "cat", "varve://tiles/d/a")
	racing.want(0, "cp", "-r", "varve://tiles/d", "varve://other/d")
	if open := result[[]client.TransactionInfo](s, "txn", "ls", "tiles"); len(open) > 0 {
		t.Errorf("%+v are left", open)
	}
}
