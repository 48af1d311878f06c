package node_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

// admit returns once both running voters have the new machine in their maps.
func (o *outage) admit(name string) {
	config := blank(name, "a", "n1:1", "n2:1")
	config.FS, config.ReplaceAfter, config.DownAfter = disktest.New(), time.Hour, downAfter
	o.run(config)
	o.await(name+" is a member", func() bool {
		return o.greet(o.nodes[name], "").GetClusterId() != "" &&
			o.mapAt(o.nodes["n1"]).NodeNamed(name) != nil && o.mapAt(o.nodes["n2"]).NodeNamed(name) != nil
	})
}

// grownToFourWithoutASet has n4 join while n3 is away, so that the root has too few machines to name a set. It returns n3's disk.
func grownToFourWithoutASet(t *testing.T) (*outage, node.Config) {
	o := newOutage(t, "abc")
	away := o.end(false, "n3")[0]
	o.admit("n4")
	return o, away
}

func (o *outage) rootIsStrict() bool {
	return o.greet(o.nodes["n1"], o.id).GetRootIsStrict() && o.greet(o.nodes["n2"], o.id).GetRootIsStrict()
}

func (o *outage) hasSavedMember(disk node.Config, name string) bool {
	return membership.LoadMap(disk.FS, disk.Dir, o.id, slog.New(slog.DiscardHandler)).Map().NodeNamed(name) != nil
}

// goBackTo has the root name a set and create a namespace, and then starts its voters alone, from earlier disks. It returns a client.
func (o *outage) goBackTo(disks ...node.Config) *client.Client {
	o.admit("n5")
	o.await("the root has named a set", o.rootIsStrict)
	o.create("more", "n1")
	o.end(true, "n1", "n2", "n4", "n5")
	o.run(disks...)
	return o.client(o.nodes["n3"])
}

func TestRootDisksFromBeforeItsFirstSetWaitForTheFourthMachineThatTheyKnowOf(t *testing.T) {
	o, away := grownToFourWithoutASet(t)
	first, second := o.image("n1"), o.image("n2")
	if !o.hasSavedMember(first, "n4") || !o.hasSavedMember(second, "n4") {
		t.Fatal("n4 was admitted before the root's voters had saved it")
	}
	c := o.goBackTo(first, second, away)
	o.await("status names the wait", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.GetNamespace(ctx, "more"); client.Code(err) == client.NotFound {
			t.Fatal("the root has gone on without a namespace whose creation it had acknowledged")
		}
		return o.hasProblem(c, "GROUP_WAITING", "(root) for n4")
	})
}

// A disk that has missed the answer to its join is as blank as this one, and cannot start without the root.
func TestARootWithoutASetDoesNotWaitForAFourthMachineThatAsksToJoin(t *testing.T) {
	o, away := grownToFourWithoutASet(t)
	disks := o.end(true, "n1", "n2", "n4")
	disks[2].FS = disktest.New()
	o.run(append(disks, away)...)
	o.create("more", "n1")
}
