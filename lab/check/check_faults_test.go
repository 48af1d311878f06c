package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// newUntold is newStory as a run records it that is told nothing: it has looked at the group, and seen the cluster whole at the end.
func newUntold() *story {
	s := newStory()
	s.record.Untold, s.record.Faults, s.record.LoadEnded, s.record.Epoch = true, nil, s.outage.End, time.Unix(1_800_000_000, 0)
	s.Seats = []Seat{{0, 1, "n1", s.Replicas}, {s.now, s.now + 1, "n2", s.Replicas}}
	last := &Survey{}
	for _, name := range s.Replicas {
		last.Status.Nodes = append(last.Status.Nodes, client.Node{Name: name, Zone: s.record.Zones[name], Up: true})
	}
	s.record.Waits = []Wait{{Start: s.now, End: s.now + 1, Last: last}}
	return s
}

// killAround notes that each node was dead, in a fault of its own, for as long as the calls took.
func (s *story) killAround(first, last *Call, nodes ...string) {
	for _, node := range nodes {
		s.record.Faults = append(s.record.Faults, Fault{Kind: "kill", Nodes: []string{node}, Dead: true, Begun: first.Start - 2, From: first.Start - 1, Until: last.End + 1})
	}
}

// scribble makes a version 4 of new bytes, and looks at once where they lie.
func (s *story) scribble() (put, stat *Call) {
	content, file := Content{Seed: uniqueSeeds, Size: 100}, File{"new", 4, 100}
	put = s.write(Write{Changes: []Change{{Path: file.Path, Content: &content}}}, Call{Code: CodeOK, Version: 4})
	stat = s.call(Call{Kind: kindStat, Path: file.Path, Pin: 4, Code: CodeOK, Version: 4, Files: []File{file}, Blocks: []Block{{100, "3x", s.Replicas}}})
	s.list(Call{Final: true, Pin: 4, Version: 4}, put, append(slices.Clone(s.listing.Files[:3]), file)...)
	s.read(Call{Final: true, Pin: 4, Version: 4}, file, content)
	s.Head = 4
	return put, stat
}

func (s *story) crowd() { s.record.Zones = map[string]string{"n1": "x", "n2": "x", "n3": "x"} }

// wholeBetween has both looks at the group miss a voter, and surveys just before and after the call find it whole.
func (s *story) wholeBetween(call *Call) {
	s.Seats[0].Replicas, s.Seats[1].Replicas = s.Replicas[:2], s.Replicas[:2]
	for _, at := range []time.Duration{call.End + 2, call.Start - 4} {
		survey := &Survey{Start: at, End: at + 1, Groups: map[string][]string{s.Name: s.Replicas}}
		s.record.Waits = slices.Insert(s.record.Waits, 0, Wait{Start: at, End: at + 1, Last: survey})
	}
}

func TestWhatAnyFaultMayCauseIsNoBreachOfAnUntoldRun(t *testing.T) {
	for name, doctor := range map[string]func(*story){
		"nothing":                            func(*story) {},
		"a full cluster":                     func(s *story) { s.refused.Code = client.Full },
		"a call that a slow disk draws out":  func(s *story) { s.ranged.End += ClientBound },
		"a pack that is crowded for a time":  func(s *story) { s.crowd() },
		"an answer while a minority is dead": func(s *story) { s.killAround(s.fresh, s.fresh, "n1") },
		"a shard on a node that died later":  func(s *story) { _, stat := s.scribble(); s.killAround(stat, stat, "n1") },
		"an outcome that is forgotten late":  func(s *story) { s.forget(3 * time.Minute) },
		"an answer from a group that moved": func(s *story) {
			s.killAround(s.fresh, s.fresh, "n1", "n2")
			s.Seats[1].Replicas = []string{"n3", "n4", "n5"}
		},
		"an answer from a group that was whole between two looks": func(s *story) {
			s.killAround(s.fresh, s.fresh, "n1")
			s.wholeBetween(s.fresh)
		},
		"no commit while two nodes are dead":  func(s *story) { s.goOn(); s.killAround(s.outage, &Call{End: time.Hour}, "n4", "n5") },
		"no commit while unnoted faults last": func(s *story) { s.goOn(); s.record.AllNoted = false },
	} {
		s := newUntold()
		doctor(s)
		if err := Check(s.record, nil).Err(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func (s *story) forget(after time.Duration) {
	call := s.call(Call{Kind: kindSettle, Gateway: "n1", Write: s.first.Write, Request: s.first.Request, Code: client.Unknown, Stale: true})
	call.Start, call.End = s.first.Start+after, s.first.End+after
}

// goOn lets the load go on for long after the last commit.
func (s *story) goOn() { s.record.AllNoted, s.record.LoadEnded = true, 10*time.Minute }

func TestEveryDoctoredRecordOfAnUntoldRunIsCaught(t *testing.T) {
	for name, c := range map[string]doctored{
		"two faults together take the majority": {needsMajority, func(s *story) { s.killAround(s.fresh, s.fresh, "n1", "n2") }},
		"a group that was whole loses two":      {needsMajority, func(s *story) { s.killAround(s.fresh, s.fresh, "n1", "n3"); s.wholeBetween(s.fresh) }},
		"a group of two loses one": {needsMajority, func(s *story) {
			s.wholeBetween(s.fresh)
			s.record.Waits = s.record.Waits[2:]
			s.killAround(s.fresh, s.fresh, "n1")
		}},
		"a dead node is given a shard":        {protected, func(s *story) { put, stat := s.scribble(); s.killAround(put, stat, "n1") }},
		"a stripe is narrower than was asked": {protected, func(s *story) { s.Stripe, s.probe.Blocks[0].Protection = client.Stripe{Data: 2, Parity: 2}, "2+1" }},
		"a pack lacks a shard":                {protected, func(s *story) { s.Stripe, s.probe.Blocks[0].Protection = client.Stripe{Data: 2, Parity: 2}, "2+2" }},
		"a pack stays crowded":                {protected, func(s *story) { s.crowd(); s.probe.Final = true }},
		"an outcome is forgotten early":       {appliedOnce, func(s *story) { s.forget(time.Minute) }},
		"the cluster is never whole":          {heals, func(s *story) { s.record.Waits[0].Lack = "a pack is degraded" }},
		"digests differ":                      {replicasAgree, func(s *story) { s.record.Work = map[string]float64{MetricMismatches: 1} }},
		"the head cannot be read":             {durable, func(s *story) { s.Head, s.Snapshots, s.Unread = 0, nil, "unavailable" }},
		"a calm cluster commits nothing":      {carriesOn, func(s *story) { s.goOn() }},
		"a read is refused as full":           {trueErrors, func(s *story) { s.fresh.Code = client.Full }},
		"a refusal takes too long":            {boundedTime, func(s *story) { s.outage.End += GatewayBound }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newUntold()
			c.doctor(s)
			requireBreach(t, s.record, c.promise)
		})
	}
}

func TestAScriptedRunAllowsNoFullDisk(t *testing.T) {
	s := newStory()
	s.refused.Code = client.Full
	requireBreach(t, s.record, trueErrors)
}

func TestFloorsRiseWithTheRunAndNeedUpkeep(t *testing.T) {
	load, _ := Heavy(16, 12, 4000).fitted(16)
	short, long := FloorsOf(&Record{Load: load, LoadEnded: time.Minute}), FloorsOf(&Record{Load: load, LoadEnded: time.Hour})
	for _, what := range []string{"versions", Expiring + "versions", "fresh reads", ShardsRepaired, KiBRecoded, KiBCollected} {
		if short[what] < 1 || long[what] < 30*short[what] {
			t.Errorf("%s: a minute needs %d, and an hour %d", what, short[what], long[what])
		}
	}
}

func TestAFileOfFaultsIsJudgedOnlyWhereItIsSure(t *testing.T) {
	for name, c := range map[string]struct {
		kind    string
		slack   time.Duration
		outcome string
	}{
		"the nodes were dead":         {"power", 100 * time.Millisecond, Breached},
		"the times may be off":        {"power", time.Second, Pass},
		"the nodes may have answered": {"partition", 100 * time.Millisecond, Pass},
	} {
		s := newUntold()
		at := float64(s.record.Epoch.Unix()) + s.fresh.Start.Seconds()
		text := fmt.Sprintf("# a comment\n\n%.1f %.1f %s n1,n2\n5 6 kill n1\n", at-0.5, at+1.5, c.kind)
		if err := s.record.ReadFaults(strings.NewReader(text), c.slack); err != nil {
			t.Fatal(err)
		}
		if verdict := Check(s.record, nil); verdict.Outcome() != c.outcome || verdict.Counts["faults"] != 1 {
			t.Errorf("%s: %s, of %d faults: %v", name, verdict.Outcome(), verdict.Counts["faults"], verdict.Err())
		}
	}
	for _, line := range []string{"1 2 kill", "2 1 kill n1", "1 NaN kill n1", "1 2 kill stranger"} {
		if newUntold().record.ReadFaults(strings.NewReader(line), 0) == nil {
			t.Errorf("%q passed for a fault", line)
		}
	}
}
