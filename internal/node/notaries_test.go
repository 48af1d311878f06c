package node_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

func (o *outage) inZone(zone string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.nodes)), func(name string) bool { return o.nodes[name].Zone != zone })
}

func TestNoGroupOfFiveMachinesStopsWithAZone(t *testing.T) {
	o := newOutage(t, "abcab")
	o.end(true, o.inZone("a")...)
	o.commit("n2")
	o.await("the root marks both down", func() bool {
		m := o.mapAt(o.nodes["n2"])
		return m.NodeNamed("n1").GetDown() && m.NodeNamed("n4").GetDown()
	})
	o.commit("n2")
	c := o.client(o.nodes["n2"])
	go func() { _ = c.DeleteNamespace(t.Context(), "tiles") }() // It stays pending, since the dead voter cannot be told.
	o.await("the root commits the deletion", func() bool {
		all, err := c.ListNamespaces(t.Context())
		return err == nil && len(all) == 0
	})
}

// A commit on the two that are left would not bear two faulty disks.
func TestFourMachinesWaitForAZoneOfTwoUntilEitherReturns(t *testing.T) {
	o := newOutage(t, "abca")
	o.orderVoters("abc")
	notary := o.end(true, o.nonVoters()[0], o.voters[0])[0]
	o.expectNoAnswer("n2")
	o.await("status names both", func() bool {
		said := o.problem(o.client(o.nodes["n2"]), "GROUP_WAITING")
		return strings.Contains(said, "tiles for ") && strings.Contains(said, "rm n1`") && strings.Contains(said, "rm n4`")
	})
	o.run(notary)
	o.commit("n2")
}

func TestAGroupGoesOnWithoutAVoterAndAllThatItsProtectionCovers(t *testing.T) {
	t.Parallel()
	for zones, covered := range map[string]int{"abcabc": 2, "abcabca": 3, "abcabcab": 3, "abcabcabc": 3} {
		t.Run(zones, func(t *testing.T) {
			o := newOutage(t, zones)
			o.end(true, append(o.nonVoters()[:covered], o.voters[0])...)
			o.commit(o.voters[1])
		})
	}
}

func TestAnImageOfAWholeMachineOfThreeLosesNoCommit(t *testing.T) {
	o := &outage{site: newSite(t), nodes: map[string]*process{}}
	for _, kind := range []string{"n", "d"} {
		for i, zone := range []string{"a", "b", "c"} {
			config := blank(fmt.Sprint(kind, i+1), zone, "n1:1", "n2:1")
			config.FS, config.ReplaceAfter, config.Machine = disktest.New(), time.Hour, zone
			if kind == "d" {
				config.Roles = []string{"store"}
			}
			o.run(config)
			o.await("the node listens", func() bool { return o.greet(o.nodes[config.Name], "") != nil })
		}
	}
	o.initAt(o.nodes["n1"], client.InitOptions{})
	o.awaitSettled(slices.Collect(maps.Values(o.nodes)))
	_, err := o.client(o.nodes["n1"]).CreateNamespace(t.Context(), "tiles", copiesOn(2))
	must(t, err)
	for range 5 {
		o.commit("n1")
	}
	o.awaitRootCommit("n1", "earlier")

	laggard := o.end(false, o.inZone("c")...)
	backup := []node.Config{o.image("n2"), o.image("d2")}
	o.commit("n1")
	o.end(false, o.inZone("b")...)
	o.sever(func(a, _ string) bool { return strings.HasSuffix(a, "1") })
	o.run(append(backup, laggard...)...)
	o.expectNoAnswer("n3")
	o.heal()
	o.commit("n3")
}
