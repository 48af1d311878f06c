package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/tidewater-imaging/varve/lab/content"
	"github.com/tidewater-imaging/varve/lab/ledger"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

const (
	// warmNeighbours is how far from its own place a job is made ready to stand in for others.
	warmNeighbours = 4
	// spareDescriptors is left for the metrics, the meeting and the runtime.
	spareDescriptors = 1024
	maxJobs          = 1_000_000
	// One job in so many may have a connection beyond its share: for a hedge, a probe or an upload.
	jobsPerSpare = 4
	// usualFiles are drawn without an allocation.
	usualFiles = 4
)

// group is this generator's share of one of the workload's groups, for one trial.
type group struct {
	*workload.Group
	// number is its place in the workload.
	number     int
	jobs       []*job
	rate       float64
	judged     bool
	namespaces *workload.Picker
	paths      *workload.Picker
	recorder   *report.Recorder
}

// job is one client, with one operation at a time.
type job struct {
	*trial
	group *group
	// local is its number in this generator's share of the group, and global that in the whole group.
	local, global int
	conn          target.Conn
	last          *ledger.Commit
	// All that an operation needs lies side by side, to be fetched at once.
	random   *rand.Rand
	draws    rand.Rand
	source   rand.PCG
	limiter  limiter
	slotRoom [usualFiles]uint32
}

// jobsOf returns the numbers of the jobs of a group that one part runs.
func (r *run) jobsOf(part, number int, g *workload.Group) []int {
	first, step := part, r.Parts
	switch {
	case g.Op == workload.Snapshot:
		// One generator must see all of a group's snapshots to know which are the oldest.
		first, step = 0, 1
		if part != number%r.Parts {
			return nil
		}
	case g.Commits() && g.Path.Pick.Fixed != nil:
		// The path has one writer, and that is the point of the group.
		first, step = 0, 1
		if part != g.Path.Pick.FixedIndex(g.Path.Count)%r.Parts {
			return nil
		}
	case g.Commits():
		// A generator that owns none of the paths cannot write any.
		if step = min(step, g.Path.Count); part >= step {
			return nil
		}
	}
	var jobs []int
	for i := first; i < g.Jobs; i += step {
		jobs = append(jobs, i)
	}
	return jobs
}

// errTooManyJobs means that the generator, and not the store, is the limit.
var errTooManyJobs = errors.New("too many jobs for this process's limit on open files; raise it, or use more parts")

// idleConnections returns how many idle connections the jobs can keep in all, which is at least one each.
func (r *run) idleConnections(load float64) (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, err
	}
	jobs := 1
	for number, g := range r.workload.WithLoad(load).Groups {
		if g.Jobs/r.Parts > maxJobs {
			return 0, errTooManyJobs
		}
		jobs += len(r.jobsOf(r.Part, number, &g))
	}
	descriptors := int(min(limit.Cur, math.MaxInt32))
	if idle := descriptors - min(spareDescriptors, descriptors/4) - jobs/jobsPerSpare; idle >= jobs {
		return idle, nil
	}
	return 0, fmt.Errorf("%d jobs, %d files: %w", jobs-1, descriptors, errTooManyJobs)
}

func (t *trial) newGroup(number int, w *workload.Group) *group {
	g := &group{Group: w, number: number, judged: w.Judged()}
	mine := t.jobsOf(t.Part, number, w)
	if len(mine) == 0 {
		return g
	}
	g.rate = w.Rate * float64(len(mine)) / float64(w.Jobs)
	g.namespaces = w.Namespace.Among(t.workload.Namespaces, 0, 1)
	if w.Commits() {
		g.paths = w.Path.Pick.Among(w.Path.Count, t.Part, t.Parts)
	} else {
		g.paths = w.Path.Pick.Among(w.Path.Count, 0, 1)
	}
	for local, global := range mine {
		j := &job{trial: t, group: g, local: local, global: global}
		j.source.Seed(t.seed(g), content.Mix(uint64(global)))
		j.draws, j.random = *rand.New(&j.source), &j.draws
		g.jobs = append(g.jobs, j)
	}
	return g
}

// seed makes a group's draws the same on every run of a workload, and unlike any other group's, part's or trial's.
func (t *trial) seed(g *group) uint64 {
	return content.Mix(uint64(t.workload.Seed), uint64(g.number), uint64(t.Part), t.trials+t.earlier)
}

// warm does what a job that had been running for long would have done already: it connects, and
// gets to know the namespaces that it is likely to be given.
func (j *job) warm(ctx context.Context, maxIdle int) (err error) {
	if j.conn, err = j.Target.Connect(ctx, maxIdle); err != nil {
		j.conn = nil
		return err
	}
	for _, i := range j.reach() {
		name := j.ledger.Namespaces[i].Name
		if err := j.persist(ctx, 0, func(ctx context.Context) error { return j.conn.Warm(ctx, name) }); err != nil {
			return fmt.Errorf("cannot reach %s: %w", name, err)
		}
	}
	return nil
}

// reach returns the namespaces that the job is likely to be given.
func (j *job) reach() []int {
	g, reach := j.group, warmNeighbours
	if g.Rate == 0 {
		reach = 0
	}
	at := func(position int) float64 { return min(max(float64(position)/float64(len(g.jobs)), 0), 1) }
	return g.namespaces.Between(at(j.local-reach), at(j.local+1+reach), j.global)
}

// connectionsNeeded is one for each of those, since each may keep to another of its home's gateways.
func (j *job) connectionsNeeded() int {
	const gatewaysPerHome = 3
	homes := slices.CompactFunc(j.reach(), func(a, b int) bool { return j.homes[a] == j.homes[b] })
	return min(len(j.reach()), gatewaysPerHome*len(homes))
}

// shareOut meets the needs as evenly as a total allows, and spreads what is left. It gives each at least one.
func shareOut(total int, needs []int) []int {
	shares := slices.Repeat([]int{1}, len(needs))
	total -= len(needs)
	for unmet := true; unmet; {
		unmet = false
		for i := range shares {
			if shares[i] < needs[i] && total > 0 {
				shares[i], total, unmet = shares[i]+1, total-1, true
			}
		}
	}
	for i := range shares {
		shares[i] += (max(total, 0) + i) / len(shares)
	}
	return shares
}

// slots returns the slots of up to n different paths. They last until the next call.
func (j *job) slots(n int) []uint32 {
	g := j.group
	job, jobs := j.global, g.Jobs
	if g.Commits() {
		job, jobs = j.local, len(g.jobs)
	}
	slots := j.slotRoom[:0]
	for _, index := range g.paths.Distinct(make([]int, 0, usualFiles), n, j.random, job, jobs) {
		slots = append(slots, j.ledger.Tree.Slot(index))
	}
	return slots
}

// files draws the number of files of one operation.
func (j *job) files() int { return int(max(j.group.Files.Draw(j.random), 1)) }

// happens is true for that share of calls.
func (j *job) happens(share float64) bool { return share > 0 && j.random.Float64() < share }
