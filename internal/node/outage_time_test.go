package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// One side has most of the voters, and the other has the notaries.
func TestATransactionOutlastsACutThatStopsItsGroupOnBothSides(t *testing.T) {
	const life = 10 * time.Second
	o := newOutage(t, "abcab")
	o.awaitNotaries("n1", o.nonVoters())
	c := o.client(o.nodes[o.voters[1]])
	txn, err := c.Begin(t.Context(), "tiles", client.BeginOptions{TTL: life})
	must(t, err)
	near := func(address string) bool { return address == o.voters[1]+":1" || address == o.voters[2]+":1" }
	o.partition(func(from, to string) bool { return from != tester && to != tester && near(from) != near(to) })
	ctx, cancel := context.WithTimeout(t.Context(), life+2*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if _, err := txn.Renew(ctx); err == nil {
			t.Fatal("two voters have decided by themselves")
		}
	}
	o.heal()
	o.commit(o.voters[1])
	_, err = txn.Renew(t.Context())
	must(t, err)
}
