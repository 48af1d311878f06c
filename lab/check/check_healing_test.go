package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// recovery is a small, true record of a cluster that heals.
type recovery struct {
	*story
	waiting, degraded, whole, later *Survey
	harm                            *Harm
	rest, moved                     *Call
}

// newRecovery goes on from newStory: n1 is destroyed and waited for, and its place is taken by n4, which has just joined.
// Later the keepsake is re-coded.
func newRecovery() *recovery {
	r := &recovery{story: newStory()}
	all := []string{"n2", "n3", "n4", "n5", "n6", "n7", "n8", "n9", "n10"}
	for i, node := range all {
		r.record.Zones[node] = []string{"x", "y", "z"}[i%3]
	}
	r.record.Joined, r.harm = []string{"n4"}, &Harm{Gone: []string{"n1"}, Waits: true}
	fault := &r.record.Faults[0]
	fault.Harm, r.harm.Ended = r.harm, fault.Until

	r.waiting = r.survey(all, []string{"n1", "n2", "n3"}, client.Problem{Code: "GROUP_WAITING", Message: "story waits for n1"})
	r.waiting.Start, r.waiting.End = r.outage.Start, r.outage.End
	r.degraded = r.survey(all, []string{"n1", "n2", "n3"}, client.Problem{Code: "PACKS_DEGRADED"})
	r.degraded.Status.Nodes[0].WrittenOff = true
	r.whole = r.survey(all, all[:3], client.Problem{Code: "NODE_DOWN"})
	r.later = r.survey(all, all)
	r.later.Audits = nil
	file, blocks := []File{{"a", 1, 10}}, []Block{{10, "6+3", all}}
	r.moved = r.call(Call{Kind: kindStat, Path: "a", Code: CodeOK, Version: 3, Files: file, Blocks: slices.Clone(blocks)})
	r.call(Call{Kind: kindStat, Path: "a", Final: true, Pin: 1, Code: CodeOK, Version: 1, Files: file, Blocks: blocks})
	r.rest = r.call(Call{Kind: kindShow, Code: CodeOK, Version: 3, Usage: &Usage{AtRest: true, StoredBytes: 60, RawBytes: 96}})
	return r
}

func (r *recovery) survey(up, holders []string, problems ...client.Problem) *Survey {
	r.now += 2 * time.Second
	s := &Survey{
		Start: r.now, End: r.now + time.Second, Layouts: []Layout{{Namespace: r.Name, Path: "keep/0"}},
		Status:  client.Status{Problems: problems, Nodes: []client.Node{{Name: "n1", Incarnation: 1}}},
		Groups:  map[string][]string{RootName: slices.Clone(up[:5]), r.Name: slices.Clone(up[:3])},
		Metrics: map[string]map[string]float64{"n2": {}}, Audits: map[string]client.Audit{r.Name: {Clean: true}},
	}
	for _, node := range up {
		s.Status.Nodes = append(s.Status.Nodes, client.Node{Name: node, Up: true, Incarnation: 1})
	}
	for _, node := range holders {
		s.Layouts[0].Shards = append(s.Layouts[0].Shards, Holder{node, 1, "shard"})
	}
	r.record.Surveys = append(r.record.Surveys, s)
	return s
}

func TestATrueRecordOfHealingPassesButIsTooSmallToConclude(t *testing.T) {
	r := newRecovery()
	verdict := Check(r.record, Floors{"faults healed": 2})
	for _, breach := range verdict.Breaches {
		t.Error(breach)
	}
	if verdict.Counts["faults healed"] != 1 || verdict.Counts["keepsakes seen re-coded"] != 1 || verdict.Outcome() != Inconclusive {
		t.Errorf("it counts %v, and lacks %v", verdict.Counts, verdict.Lacks)
	}
}

func TestAStatusIsExcusedOnlyForANewShardOnANodeThatIsBackAtTheNextLook(t *testing.T) {
	for _, isNew := range []bool{true, false} {
		for _, isBack := range []bool{true, false} {
			r := newRecovery()
			r.degraded.Status.Problems, r.whole.Status.Nodes[0].Up = nil, isBack
			if isNew {
				r.degraded.Layouts[0].Shards[0].Shard = "new"
			}
			blamed := slices.ContainsFunc(Check(r.record, nil).Breaches, func(b Breach) bool { return b.Promise == honestStatus })
			if blamed == (isNew && isBack) {
				t.Errorf("the shard is new: %v; its node is back: %v; the status is blamed: %v", isNew, isBack, blamed)
			}
		}
	}
}

func TestOnlyABlockThatWasSeenAsCopiesAndThenAsAStripeCountsAsRecoded(t *testing.T) {
	stat := func(second time.Duration, path string, version uint64, protection string) *Call {
		at := second * time.Second
		return &Call{Start: at, End: at + time.Second, Files: []File{{path, version, 10}}, Blocks: []Block{{Size: 10, Protection: protection}}}
	}
	copies, stripe := stat(1, "a", 1, "3x"), stat(3, "a", 1, "6+3")
	for name, c := range map[string]struct {
		calls  []*Call
		writes []*Write
		bytes  int
	}{
		"it was re-coded":        {calls: []*Call{copies, stripe}, bytes: 10},
		"two files share it":     {calls: []*Call{copies, stat(1, "b", 2, "3x"), stripe, stripe, stat(3, "b", 2, "6+3")}, bytes: 10},
		"it stays copies":        {calls: []*Call{copies, stat(3, "a", 1, "3x")}},
		"it was always a stripe": {calls: []*Call{stat(1, "a", 1, "6+3"), stripe}},
		"it was overwritten":     {calls: []*Call{copies, stat(3, "a", 2, "6+3")}},
		"the stats overlap":      {calls: []*Call{copies, stat(1, "a", 1, "6+3")}},
		"it is not committed":    {calls: []*Call{stat(1, "a", 0, "3x"), stat(3, "a", 0, "6+3")}},
		"a write asked for more": {calls: []*Call{copies, stripe}, writes: []*Write{{Protection: "erasure"}}},
	} {
		if got := (&History{Protection: "auto", Calls: c.calls, Writes: c.writes}).bytesSeenRecoded(); got != c.bytes {
			t.Errorf("%s: %d bytes count, and not %d", name, got, c.bytes)
		}
	}
}

type doctoredRecovery struct {
	promise string
	doctor  func(*recovery)
}

func doctoredHealings() map[string]doctoredRecovery {
	cases := map[string]doctoredRecovery{}
	for name, doctor := range map[string]func(*recovery){
		"a pack stays degraded":               func(r *recovery) { r.whole.Status.PacksDegraded = 1 },
		"a problem stays":                     func(r *recovery) { r.whole.Status.Problems[0].Code = "META_DAMAGED" },
		"a layout keeps a dead node":          func(r *recovery) { r.whole.Layouts[0].Shards[0].Node = "n1" },
		"a layout keeps a wiped disk":         func(r *recovery) { r.whole.Status.Nodes[1].Incarnation = 2 },
		"a corrupt shard is never found":      func(r *recovery) { r.harm.Rotten = r.whole.Layouts[0].Shards[0] },
		"an old image is not noticed":         func(r *recovery) { r.harm.Replaced = Holder{Node: "n5", Disk: 1} },
		"a shard cannot be read":              func(r *recovery) { r.whole.Failure = "it is not there" },
		"only the audit sees a missing shard": func(r *recovery) { r.whole.Audits[r.Name] = client.Audit{MissingShards: 1} },
		"a group keeps a dead voter":          func(r *recovery) { r.whole.Groups[r.Name][0] = "n1" },
		"a group has two voters on a node":    func(r *recovery) { r.whole.Groups[r.Name][0] = "n3" },
		"the root stays short":                func(r *recovery) { r.whole.Groups[RootName] = r.whole.Groups[RootName][1:] },
		"a replica stays in recovery":         func(r *recovery) { r.whole.Metrics["n2"][MetricRecovering] = 1 },
		"a running node stays down":           func(r *recovery) { r.whole.Status.Nodes[9].Up = false },
		"it heals too late":                   func(r *recovery) { r.harm.Ended = r.whole.Start - HealBound - 1 },
	} {
		cases[name] = doctoredRecovery{heals, doctor}
	}
	return cases
}

func doctoredStops() map[string]doctoredRecovery {
	return map[string]doctoredRecovery{
		"a voter that is late is not named": {namesTheWait, func(r *recovery) { r.record.Faults[0].Awaited = "n2" }},
		"two old disks answer":              {needsMajority, func(r *recovery) { r.answerDuring(Fault{Nodes: []string{"n1", "n2", "n3"}, Beyond: true}) }},
	}
}

func TestEveryDoctoredRecordOfHealingIsCaught(t *testing.T) {
	cases := map[string]doctoredRecovery{
		"a stripe becomes copies":            {neverWeaker, func(r *recovery) { r.degraded.Layouts = r.later.Layouts }},
		"repair drops a shard":               {protected, func(r *recovery) { r.later.Layouts[0].Shards = r.later.Layouts[0].Shards[1:] }},
		"repair doubles up on a node":        {protected, func(r *recovery) { r.later.Layouts[0].Shards[0].Node = "n5" }},
		"repair crowds a zone":               {protected, func(r *recovery) { r.record.Zones["n10"] = "x" }},
		"status hides a node written off":    {honestStatus, func(r *recovery) { r.degraded.Status.Problems = nil }},
		"status hides a replaced disk":       {honestStatus, func(r *recovery) { r.later.Status.Nodes[1].Incarnation = 2 }},
		"a wait is not reported":             {namesTheWait, func(r *recovery) { r.waiting.Status.Problems = nil }},
		"a wait names another node":          {namesTheWait, func(r *recovery) { r.waiting.Status.Problems[0].Message += "0" }},
		"a drained node still has a shard":   {emptied, func(r *recovery) { r.harm.Drained = r.degraded.Start - 1 }},
		"a dead node gets a shard again":     {emptied, func(r *recovery) { r.moved.Blocks[0] = r.probe.Blocks[0] }},
		"a new node gets nothing":            {takesShare, func(r *recovery) { r.record.Joined[0] = "n11" }},
		"copies are never re-coded":          {recoded, func(r *recovery) { r.rest.Usage.RawBytes++ }},
		"digests differ":                     {replicasAgree, func(r *recovery) { r.later.Metrics["n2"][MetricMismatches] = 1 }},
		"status says that replicas differ":   {replicasAgree, func(r *recovery) { r.later.Status.Problems = []client.Problem{{Code: "REPLICAS_DIFFER"}} }},
		"a moved group answers without most": {needsMajority, func(r *recovery) { r.answerDuring(Fault{Nodes: []string{"n3", "n4"}, Replicas: r.whole.Groups}) }},
		"a crashed voter does not wait":      {needsMajority, func(r *recovery) { r.answerDuring(Fault{Nodes: []string{"n1", "n3"}, Awaited: "n1", Crashed: "n2"}) }},
	}
	maps.Copy(cases, doctoredHealings())
	maps.Copy(cases, doctoredStops())
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			r := newRecovery()
			c.doctor(r)
			requireBreach(t, r.record, c.promise)
		})
	}
}

// answerDuring adds a fault that lasts just as long as the last fresh stat.
func (r *recovery) answerDuring(fault Fault) {
	fault.Begun, fault.From, fault.Until, fault.Harm = r.moved.Start-1, r.moved.Start-1, r.moved.End+1, &Harm{}
	r.record.Faults = append(r.record.Faults, fault)
}
