package promises

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/test/harness"
)

// These times are part of the workload. None is a wait for something to happen.
const (
	// calm is load on a whole cluster, before each fault.
	calm        = 1500 * time.Millisecond
	shortOutage = 2 * time.Second
	// longOutage outlasts a lease in `varve dev`, and the time after which a node is marked down.
	longOutage  = 12 * time.Second
	stormBlows  = 16
	maxStormGap = 800 * time.Millisecond
)

// round returns one fault of each kind but the wipe, in an order drawn from the seed.
func (r *run) round() []func() {
	kill, restart, pause, resume := r.cluster.Kill, r.cluster.Restart, r.cluster.Pause, r.cluster.Resume
	first := r.random.IntN(2)
	faults := []func(){
		func() { r.outage("kill a leader", []string{r.leader(r.anyNamespace())}, shortOutage, kill, restart) },
		func() { r.outage("pause a leader", []string{r.leader(r.recorders[0])}, longOutage, pause, resume) },
		func() { r.outage("kill a majority", r.majority(r.anyNamespace().Replicas), shortOutage, kill, restart) },
		func() {
			r.outage("pause a leader's followers", r.followers(r.anyNamespace()), shortOutage, pause, resume)
		},
		func() { r.outage("kill the root's majority", r.majority(r.rootReplicas()), shortOutage, kill, restart) },
		func() { r.outage("kill all", r.cluster.Names(), 0, kill, restart) },
		func() { r.storm(r.anyNamespace()) },
		func() { r.storm(r.recorders[lasting+first]) },
		func() {
			r.outage("pause a collecting leader", []string{r.leader(r.recorders[lasting+1-first])}, shortOutage, pause, resume)
		},
		func() {
			r.outage("kill the collecting leaders", slices.Compact(r.leaders()[lasting:]), shortOutage, kill, restart)
		},
	}
	r.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	return faults
}

// wipe empties a leader's disk, and one more if every group can spare it: all that three copies cover. One follower
// has been left behind, and the other is paused, so the wiped node's vote would undo acknowledged commits.
// It does not wait for the loss to be mended, so no other fault may follow.
func (r *run) wipe() {
	victim := r.recorders[r.random.IntN(3)] // The first three have three replicas.
	wiped, followers := []string{r.leader(victim)}, r.followers(victim)
	behind, ahead := followers[0], followers[1]
	for _, other := range r.shuffled(r.cluster.Names(victim.Replicas...)) {
		both := check.Fault{Nodes: []string{wiped[0], other}}
		if !slices.ContainsFunc(r.recorders, func(rec *check.Recorder) bool { return both.TakesMajority(rec.Replicas) }) {
			wiped = both.Nodes
			break
		}
	}
	r.record.Wiped = wiped
	fault := check.Fault{Kind: "leave a follower behind, pause the first and wipe the rest", Nodes: append([]string{ahead}, wiped...), Crashed: behind, Awaited: ahead}
	r.outageOf(fault, shortOutage, func(...string) {
		// It is killed, since a paused node would find the entries that it missed in its sockets.
		r.cluster.Kill(behind)
		time.Sleep(shortOutage)
		r.cluster.Pause(ahead)
		r.cluster.Kill(wiped...)
		r.cluster.Wipe(wiped...)
		r.cluster.Restart(append([]string{behind}, wiped...)...)
	}, func(...string) { r.cluster.Resume(ahead) })
}

// outage keeps the nodes out for at least the time given, and until the probes have their answers.
func (r *run) outage(kind string, nodes []string, atLeast time.Duration, begin, end func(...string)) {
	r.outageOf(check.Fault{Kind: kind, Nodes: nodes}, atLeast, begin, end)
}

func (r *run) outageOf(planned check.Fault, atLeast time.Duration, begin, end func(...string)) {
	r.inflict(planned, func(fault *check.Fault) {
		begin(fault.Nodes...)
		r.hold(fault, atLeast)
		end(fault.Nodes...)
	})
}

// hold probes while the fault's nodes are out.
func (r *run) hold(fault *check.Fault, atLeast time.Duration) {
	fault.From = r.Now()
	held := time.After(atLeast)
	r.probe(*fault)
	<-held
	fault.Until = r.Now()
}

// storm kills, restarts, pauses and resumes nodes without waiting for the cluster to recover in between.
// Most blows fall on the replicas of one group.
func (r *run) storm(victim *check.Recorder) {
	targets := slices.Concat(victim.Replicas, r.shuffled(r.cluster.Names())[:2])
	r.inflict(check.Fault{Kind: "storm", Nodes: slices.Compact(slices.Sorted(slices.Values(targets)))}, func(*check.Fault) {
		undo := map[string]func(...string){}
		for range stormBlows {
			node, kills := targets[r.random.IntN(len(targets))], r.random.IntN(3) > 0
			switch {
			case undo[node] != nil:
				undo[node](node)
				delete(undo, node)
			case kills:
				r.cluster.Kill(node)
				undo[node] = r.cluster.Restart
			default:
				r.cluster.Pause(node)
				undo[node] = r.cluster.Resume
			}
			time.Sleep(time.Duration(r.random.Int64N(int64(maxStormGap))))
		}
		for node, end := range undo {
			end(node)
		}
	})
}

// inflict records a fault, and requires that the cluster gets over it with no operator.
func (r *run) inflict(planned check.Fault, do func(*check.Fault)) {
	before, shards := r.leaders(), r.shards()
	planned.Begun = r.Now()
	r.record.Faults = append(r.record.Faults, planned)
	fault := &r.record.Faults[len(r.record.Faults)-1]
	r.t.Logf("%s at %.1f s: %s %v", time.Now().Format("15:04:05.000"), fault.Begun.Seconds(), fault.Kind, fault.Nodes)
	do(fault)
	r.cluster.AwaitMap()
	r.probe(check.Fault{})
	for i, leader := range r.leaders() {
		if leader != before[i] && i < lasting {
			fault.NewLeaders++
		} else if leader != before[i] {
			fault.NewCollectors++
		}
	}
	if r.record.Wiped == nil {
		left := r.shards()
		maps.DeleteFunc(shards, func(shard harness.Shard, _ int64) bool { _, there := left[shard]; return there })
		fault.Erased = len(shards)
		for _, bytes := range shards {
			fault.ErasedBytes += bytes
		}
	}
}

// shards returns what the disks hold of the namespaces whose versions expire.
func (r *run) shards() map[harness.Shard]int64 {
	all, peer := map[harness.Shard]int64{}, r.cluster.Peer()
	for _, rec := range r.recorders[lasting:] {
		maps.Copy(all, peer.Sizes(rec.NamespaceID))
	}
	return all
}

// probe makes the calls whose outcome is promised while the fault lasts. Beyond three nodes, none is.
func (r *run) probe(fault check.Fault) {
	if len(fault.Nodes) > 3 {
		return
	}
	hasty := check.ClientDoor{Client: r.cluster.ClientWith(client.Config{Endpoints: r.cluster.Endpoints(r.cluster.Names(fault.Nodes...)...), RetryBudget: check.JobRetryBudget})}
	r.eachNamespace(func(ctx context.Context, rec *check.Recorder) {
		ctx, cancel := context.WithTimeout(ctx, check.ClientBound+time.Second)
		defer cancel()
		// With no majority, the best place to get a wrong answer is a replica that is left.
		left := slices.IndexFunc(rec.Replicas, func(node string) bool { return !slices.Contains(fault.Nodes, node) })
		doors, expect := []check.Door{r.patient}, check.ExpectSuccess
		if fault.TakesMajority(rec.Replicas) {
			doors, expect = []check.Door{hasty}, check.ExpectRefusal
			if left >= 0 {
				doors = append(doors, r.Direct(rec.Replicas[left]))
			}
		}
		var probes sync.WaitGroup
		probes.Go(func() { rec.Probe(ctx, expect, doors...) })
		// A snapshot reads even at a replica that has restarted, and still waits.
		for path, striped := range map[string]bool{"d0/f0": rec.Protection == "erasure", "d0/f1": rec.Protection != "replicated"} {
			if left >= 0 && (striped || len(fault.Nodes) < 3) {
				read := check.Call{Snapshot: check.FirstSnapshot, Path: path, Expect: check.ExpectSuccess}
				probes.Go(func() { rec.Read(ctx, r.patient, read) })
			}
		}
		probes.Wait()
	})
}

func (r *run) leaders() (names []string) {
	for _, rec := range r.recorders {
		names = append(names, r.leader(rec))
	}
	return names
}

func (r *run) leader(rec *check.Recorder) (name string) {
	harness.Eventually(r.t, "the leader of "+rec.Name, func() error {
		seat, err := rec.Locate(r.t.Context(), r.cluster.Names()[0])
		name = seat.Leader
		return err
	})
	return name
}

// followers returns just enough of them to leave the leader without a majority.
func (r *run) followers(rec *check.Recorder) []string {
	leader := r.leader(rec)
	return slices.DeleteFunc(r.shuffled(rec.Replicas), func(node string) bool { return node == leader })[:len(rec.Replicas)/2+1]
}

func (r *run) rootReplicas() []string {
	status, err := r.patient.Status(r.t.Context())
	r.must(err)
	return status.RootReplicas
}

func (r *run) majority(nodes []string) []string { return r.shuffled(nodes)[:len(nodes)/2+1] }

func (r *run) anyNamespace() *check.Recorder { return r.recorders[r.random.IntN(lasting)] }

func (r *run) shuffled(nodes []string) []string {
	nodes = slices.Clone(nodes)
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}
