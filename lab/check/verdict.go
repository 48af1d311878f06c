package check

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// The outcomes of a run.
const (
	Pass         = "pass"
	Breached     = "breach"
	Inconclusive = "inconclusive"
)

// The counts that show upkeep at work, by the nodes' own metrics.
const (
	ShardsRepaired = "work: shards repaired"
	KiBRecoded     = "work: KiB re-coded"
	KiBMerged      = "work: KiB merged"
	KiBCollected   = "work: KiB collected"
)

// FewestVersions is the count of the namespace that has least.
const FewestVersions = "fewest versions in a namespace"

// shownPerPromise bounds the breaches that are spelled out for each promise and namespace. All are counted.
const shownPerPromise = 3

// Breach is a promise that the record shows to be broken.
type Breach struct {
	Promise, Namespace, What string
	// At is when it showed, on the record's clock.
	At time.Duration
	// Evidence holds parts of the record, as JSON.
	Evidence []string

	calls []*Call
	// view is Porcupine's own page, if it was Porcupine that found the breach.
	view string
}

func (b Breach) String() string {
	return strings.Join(append([]string{fmt.Sprintf("%s in %s at %.3f s: %s", b.Promise, b.Namespace, b.At.Seconds(), b.What)}, b.Evidence...), "\n    ")
}

// Verdict is what Check found.
type Verdict struct {
	// Breaches are the first few of each kind, in the order of time. Broken counts them all, by promise.
	Breaches []Breach
	Broken   map[string]int
	// Lacks say in what ways the run proves too little.
	Lacks []string
	// Counts say how much happened, so that a run which proves nothing can be told from one that passed.
	Counts map[string]int

	record *Record
}

func newVerdict(record *Record) *Verdict {
	return &Verdict{Broken: map[string]int{}, Counts: map[string]int{}, record: record}
}

func (v *Verdict) merge(part *Verdict) {
	v.Breaches, v.Lacks = append(v.Breaches, part.Breaches...), append(v.Lacks, part.Lacks...)
	for promise, n := range part.Broken {
		v.Broken[promise] += n
	}
	for what, n := range part.Counts {
		v.Counts[what] += n
	}
}

// Outcome is Pass, Breached or Inconclusive.
func (v Verdict) Outcome() string {
	switch {
	case len(v.Breaches) > 0:
		return Breached
	case len(v.Lacks) > 0:
		return Inconclusive
	}
	return Pass
}

// Err is nil for a pass, and otherwise says what broke or what lacks.
func (v Verdict) Err() error {
	var lines []string
	for _, breach := range v.Breaches {
		lines = append(lines, breach.String())
	}
	if len(v.Breaches) > 0 {
		lines = append(lines, fmt.Sprintf("breaches in all: %v", v.Broken))
	}
	for _, lack := range v.Lacks {
		lines = append(lines, Inconclusive+": "+lack)
	}
	if lines == nil {
		return nil
	}
	return errors.New(strings.Join(lines, "\n"))
}

// Summary gives all counts on one line.
func (v Verdict) Summary() string {
	summary := fmt.Sprintf("seed %d", v.record.Seed)
	for _, what := range slices.Sorted(maps.Keys(v.Counts)) {
		summary += fmt.Sprintf("; %s: %d", what, v.Counts[what])
	}
	return summary
}

// Floors are the least that a verdict's counts must reach for the run to be conclusive, by their names.
type Floors map[string]int

// FloorsOf returns the floors for a run of the record's load and length. They are about a twentieth of what a cluster without
// faults would reach. A caller whose faults lose no disk deletes ShardsRepaired, and must then see repair run in other runs.
func FloorsOf(record *Record) Floors {
	// A step takes its rest and, on a slow cluster, about this long.
	const stepTime = 100 * time.Millisecond
	floors := map[string]float64{}
	for _, n := range record.Load.Namespaces {
		steps, prefix := record.LoadEnded.Seconds()/(n.Rest+stepTime).Seconds(), ""
		if n.KeepVersions != 0 {
			prefix = Expiring
		}
		plain := steps * float64(n.Jobs.Plain)
		if rate := record.Load.CallsPerSecond; n.Hot && rate > 0 {
			plain = min(plain, record.LoadEnded.Seconds()*rate/float64(4*len(record.Load.Namespaces)))
		}
		floors[prefix+"versions"] += plain / 50
		floors[prefix+"fresh reads"] += plain / 50
		floors[prefix+"conflicts"] += plain / 5000
		floors[prefix+"replays by request ID"] += plain / 5000
		floors[prefix+"in doubt, applied"] += plain / 20000
		floors[prefix+"transactions committed"] += steps * float64(n.Jobs.Transactions) / 2000
		for _, kind := range []string{kindWrite, kindRead, kindList} {
			floors[prefix+"S3 "+kind+"s"] += steps * float64(n.Jobs.S3) / 200
		}
		floors[ShardsRepaired] += plain / 5000
		if n.KeepVersions != 0 {
			floors[KiBCollected] += 1 + plain/100
		} else if n.Protection == "auto" {
			floors[KiBRecoded] += 1 + plain/100
		}
	}
	whole := Floors{FewestVersions: 2, "waits that ended whole": 1}
	for what, least := range floors {
		whole[what] = int(least)
	}
	whole[ShardsRepaired]++
	return whole
}

func (f Floors) lacks(counts map[string]int) (lacks []string) {
	for _, what := range slices.Sorted(maps.Keys(f)) {
		if counts[what] < f[what] {
			lacks = append(lacks, fmt.Sprintf("%s: %d, but %d are needed", what, counts[what], f[what]))
		}
	}
	return lacks
}
