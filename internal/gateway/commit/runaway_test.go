package commit

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestALargeCommitThatItsSenderHasLeftToTheLogCanBeAborted(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	for part := range 5 {
		var puts []*varvepb.Change
		for i := range 1000 {
			puts = append(puts, putOf(fmt.Sprint("folder/", part, "-", i)))
		}
		r.mustChange("", puts...)
	}
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	for i := range 1000 {
		must(t, p.Add(copyOfFolder("folder/", "", fmt.Sprint(i, "/")), nil))
	}
	answered := make(chan error, 1)
	go func() {
		defer p.Close()
		_, err := p.Commit(nil)
		answered <- err
	}()

	var implicit *varvepb.Transaction
	r.eventually("the copy is under way", func() bool {
		if open, _ := r.ListTransactions(t.Context(), &varvepb.ListTransactionsRequest{Namespace: tiles}); len(open.Transactions) > 0 {
			implicit = open.Transactions[0]
		}
		return implicit.GetChanges() > 0
	})
	_, err = r.AbortTransaction(t.Context(), &varvepb.TransactionRequest{Namespace: tiles, Transaction: implicit.Ref})
	must(t, err)
	// It is unavailable if its last message was still on its way.
	if err := <-answered; !errs.Is(err, errs.Invalid) && !errs.Is(err, errs.Unavailable) {
		t.Fatalf("its sender was told %v", err)
	}
	if ns := r.describe(); ns.Head != 5 || ns.Transactions != 0 {
		t.Fatalf("the head is version %d, and %d transactions are open", ns.Head, ns.Transactions)
	}
}
