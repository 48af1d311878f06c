package node_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/node"
)

func TestStatusSaysThatAnIdleGroupWaitsBesideADeadFollowerAndNotariesThatCannotSave(t *testing.T) {
	o := newOutage(t, "abcab")
	leader := o.leaderOfTiles(o.client(o.nodes["n1"]), slices.Collect(maps.Values(o.nodes)))
	followers := slices.DeleteFunc(slices.Clone(o.voters), func(name string) bool { return name == leader.Name })
	o.end(true, followers[0])
	c := o.client(leader)
	o.await("the follower is marked", func() bool { return o.hasProblem(c, "NODE_DOWN", followers[0]) })
	o.commit(leader.Name)
	o.await("nothing waits", func() bool { return o.problem(c, "GROUP_WAITING") == "" })
	for _, name := range o.nonVoters() {
		jamNotaries([]node.Config{o.nodes[name].Config})
	}
	// A notary that is slow to fail is left out of one answer.
	o.await("status names the wait", func() bool { return strings.Contains(o.problem(c, "GROUP_WAITING"), "tiles for ") })
}
