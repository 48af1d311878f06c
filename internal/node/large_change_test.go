package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

func TestALargeMoveInATransactionIsAnsweredByWhatBecameOfIt(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	c, _ := s.foundOnGauge()
	puts := []client.Change{client.Put("d/"+strings.Repeat("z", names.MaxPathBytes-2), client.Bytes(nil))}
	for i := range 4000 {
		puts = append(puts, client.Put(fmt.Sprint("d/", i), client.Bytes(nil)))
	}
	must(t, s.change(c, puts...))
	txn, err := c.Begin(ctx, "tiles", client.BeginOptions{})
	must(t, err)
	write := func(change client.Change) error {
		_, err := txn.Publish(ctx, []client.Change{change}, client.PublishOptions{})
		return err
	}
	must(t, write(client.Put("before", client.Bytes(nil))))
	if err := write(client.Move("d/", "longer/").Recursive()); client.Code(err) != client.Invalid {
		t.Fatalf("a move whose last path would be too long gave %v", err)
	}
	must(t, write(client.Move("d/", "e/").Recursive()))
	_, err = txn.Commit(ctx, client.PublishOptions{})
	must(t, err)
	must(t, s.change(c, client.Delete("before"), client.Delete("e/0"), client.Delete("e/999")))
	if err := s.change(c, client.Delete("longer/").Recursive()); client.Code(err) != client.NotFound {
		t.Fatalf("deleting what the refused move wrote gave %v", err)
	}
}
