package faults

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
)

func draws(t *testing.T, traits Traits, config Config, count int) (entries []entry) {
	t.Helper()
	p, err := newPlan(traits, config)
	if err != nil {
		t.Fatal(err)
	}
	for range count {
		entries = append(entries, pick(p.dice, p.deck...))
	}
	return entries
}

func TestASeedFixesItsDraws(t *testing.T) {
	same := func(a, b uint64) bool {
		return slices.EqualFunc(draws(t, Traits{}, Config{Seed: a}, 50), draws(t, Traits{}, Config{Seed: b}, 50), func(x, y entry) bool { return x.name == y.name })
	}
	if !same(1, 1) || same(1, 2) {
		t.Fatal("the draws do not follow the seed")
	}
}

func TestFiftySeedsDrawEveryFaultAndEachFamilyLeadsInSome(t *testing.T) {
	traits, drawn, led := Traits{PowerOff: true, ShiftClock: true}, map[string]bool{}, map[string]bool{}
	for seed := range uint64(50) {
		families := map[string]int{}
		for _, e := range draws(t, traits, Config{Seed: seed + 1}, 40) {
			drawn[e.name], families[e.family] = true, families[e.family]+1
			led[e.family] = led[e.family] || families[e.family] >= 8
		}
	}
	for _, e := range catalogue(traits) {
		if !drawn[e.name] || !led[e.family] {
			t.Errorf("%s is drawn: %v; its family has a fifth of some seed's draws: %v", e.name, drawn[e.name], led[e.family])
		}
	}
}

func TestWhatASiteCannotDoIsNeitherDrawnNorAccepted(t *testing.T) {
	for seed := range uint64(50) {
		if slices.ContainsFunc(draws(t, Traits{}, Config{Seed: seed}, 40), func(e entry) bool { return e.family == "power" || e.family == "clocks" }) {
			t.Fatalf("seed %d draws it", seed)
		}
	}
	if _, err := newPlan(Traits{}, Config{Only: []string{"rot", "power"}}); err == nil {
		t.Fatal("it can be asked for")
	}
}

func TestLossesStayWithinOneNodesReplicasAndThePacksSpareShards(t *testing.T) {
	n := &nemesis{spare: 2}
	for _, name := range []string{"a", "b", "c"} {
		n.members = append(n.members, &member{Node: Node{Name: name}})
	}
	for i, loss := range []struct {
		node           string
		replicas, want bool
	}{{"a", true, true}, {"a", true, true}, {"b", true, false}, {"b", false, true}, {"c", false, false}, {"b", true, false}} {
		if n.allow(loss.node, loss.replicas) != loss.want {
			t.Fatalf("loss %d: %+v", i, loss)
		}
	}
}

func TestOnlyAWaitExcusesARunThatIsUnderAFloor(t *testing.T) {
	floors := check.Floors{check.FewestVersions: 2, versions: 10}
	for _, c := range []struct {
		fewest, all    int
		waited, goesOn bool
	}{
		{6, 30, false, false}, {6, 30, true, false}, {2, 30, false, true}, {6, 10, false, true}, {6, 29, false, true},
		{1, 30, false, false}, {1, 10, false, false}, {2, 9, false, false}, {1, 30, true, true}, {2, 9, true, true},
	} {
		if lack := reasonToGoOn(map[string]int{check.FewestVersions: c.fewest, versions: c.all}, floors, func(string) bool { return c.waited }); (lack != "") != c.goesOn {
			t.Errorf("%+v gives %q", c, lack)
		}
	}
}

func TestOneDestroyedNodeOfFiveExplainsNoWait(t *testing.T) {
	if causeOfWait(4, nil, nil, nil) != waitUnexplained || causeOfWait(3, nil, nil, nil) != waitAmongFewNodes || causeOfWait(7, []string{"b"}, nil, nil) != waitBesideAnotherLoss {
		t.Error("with no restart, a wait is explained only by a second lost disk, or by a cluster of four nodes at most")
	}
	if restarted := []string{"b"}; causeOfWait(6, nil, restarted, restarted) != waitAfterARestart || causeOfWait(7, nil, restarted, restarted) != waitUnexplained {
		t.Error("a restart explains a wait on seven machines, and not on eight")
	}
	if causeOfWait(6, nil, []string{"b"}, []string{"a", "c", "d"}) != waitUnexplained {
		t.Error("the restart of a bystander explains a wait")
	}
}

func TestAWaitExcusesOnlyTheGroupsThatWaited(t *testing.T) {
	status := client.Status{Problems: []client.Problem{{Code: "GROUP_WAITING", Message: "these wait: (root) for n12, brief for n3 and n1, lasting for n2"}}}
	for node, want := range map[string][]string{"n1": {"brief"}, "n12": {root}, "n4": {}} {
		if got := groupsThatWait(status, []string{"brief", "lasting", root}, node); !slices.Equal(got, want) {
			t.Errorf("%v wait for %s", got, node)
		}
	}
	both := []string{"brief", "lasting"}
	if excuses(both[:1], check.FewestVersions, both) || excuses(both[:1], versions, both[1:]) || excuses(nil, versions, both) {
		t.Error("the wait of one namespace excuses another")
	}
	if !excuses(both, check.FewestVersions, both) || !excuses(both[:1], versions, both) || !excuses([]string{root}, check.FewestVersions, both) {
		t.Error("a wait does not excuse those that it held up")
	}
}

func TestForceNeedsAWaitForAnotherNodeAndMayOverruleNoLoss(t *testing.T) {
	const (
		uncounted = "these namespaces cannot say whether their packs need it: tiles"
		lost      = "packs that cannot be read now may be lost for good (`varve lost NS` lists their files): up to 2 of tiles"
		stalled   = "these groups have no majority on the nodes that answer, and may never have one again: tiles"
	)
	for _, c := range []struct {
		why     string
		awaited []string
		want    bool
	}{{uncounted, []string{"b"}, true}, {uncounted, nil, false}, {uncounted, []string{"a"}, false}, {lost + "; " + uncounted, []string{"b"}, false}} {
		if mayForce("a", errors.New("node a is still needed: "+c.why), c.awaited, true) != c.want {
			t.Errorf("%+v", c)
		}
	}
	for _, destroyed := range []bool{true, false} {
		if mayForce("a", errors.New("node a is still needed: under four machines nothing can show it: tiles"), nil, destroyed) != destroyed {
			t.Errorf("a node of three is destroyed: %v; its removal is forced: %v", destroyed, !destroyed)
		}
	}
	for note, want := range map[string]bool{uncounted: false, lost: true, stalled: true} {
		if overrulesLoss(note) != want {
			t.Errorf("%q is taken for a loss: %v", note, !want)
		}
	}
}
