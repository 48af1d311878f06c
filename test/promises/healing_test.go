package promises

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	// healingTimers are short enough that all upkeep runs many times during the faults.
	healingTimers = "--repair-after 3s --replace-after 4s --recode-after 2s --scrub-every 8s --compare-every 5s"
	keepsakeBytes = 2000
)

// healingRun is a run in which nodes and disks are lost for good, one fault after another, and the cluster has to mend each.
type healingRun struct {
	*run
	peer *harness.Peer
	// surveyor gives up soon, so that surveys go on during a fault.
	surveyor *client.Client
	// vacancies are the zones of the nodes that have gone, and that no new node has taken the place of.
	vacancies []string

	// mu guards the record's surveys, and the paths of the keepsakes, which every namespace has.
	mu        sync.Mutex
	keepsakes []string
}

// These two start when the first test has ended, and run side by side.
func TestPromisesHoldWhileNodesComeAndGo(t *testing.T) {
	healThrough(t, 16, func(*harness.Cluster) {},
		(*healingRun).destroyInAZone, (*healingRun).destroyALeader, (*healingRun).crashBesideADeadVoter, (*healingRun).drain, (*healingRun).restartInTurn)
}

func TestPromisesHoldWhileDisksAreLostAgedAndDamaged(t *testing.T) {
	healThrough(t, 12, (*harness.Cluster).Tap,
		(*healingRun).returnEmpty, (*healingRun).returnFromAStoppedImage, (*healingRun).returnFromARunningImage, (*healingRun).rotShards, (*healingRun).damageLogs)
}

func healThrough(t *testing.T, nodes int, prepare func(*harness.Cluster), faults ...func(*healingRun)) {
	if *recordFlag != "" {
		return // The first test judges a record of any kind.
	}
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: nodes, ServeArgs: strings.Fields(healingTimers + " " + *serveFlag)})
	prepare(cluster)
	h := &healingRun{run: runOn(t, *seedFlag, cluster), peer: cluster.Peer(), surveyor: cluster.ClientWith(client.Config{RetryBudget: time.Second})}
	h.startLoad(max(2, *jobsFlag/3))
	stopWatching := h.startWatching()
	defer stopWatching()
	h.addKeepsake()
	time.Sleep(calm)
	for range *roundsFlag {
		h.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		for _, fault := range faults {
			// After a fault that did not heal, another would go beyond what is promised.
			if !t.Failed() {
				h.fillVacancies()
				h.addKeepsake()
				fault(h)
			}
		}
	}
	h.stopLoad()
	t.Logf("at %.1f s: wait for re-coding, and for the garbage to go", time.Since(h.epoch).Seconds())
	h.awaitRecoding()
	stopWatching()
	h.awaitCollection()
	t.Logf("at %.1f s: read back", time.Since(h.epoch).Seconds())
	h.readBack()
	judge(t, h.record)
}

// healingShortfalls asks only for what the run's steps bring about for certain, or many times over.
func healingShortfalls(record *Record, verdict Verdict) (lacks []string) {
	for what, least := range map[string]int{
		"versions": 500, "fresh reads": 500, "conflicts": 20, "blocks of 3x": 100, "blocks of 6+3": 100, "probes for refusal": 8,
		"faults healed": 5, "faults with repair": 3, "shards repaired": 100, "replicas promoted": 2, "digests agreed": 1,
		"faults with re-coding": 3, "keepsakes seen re-coded": 1, "layouts": 100,
		expiring + "versions": 100, expiring + "versions expired under load": 50, expiring + "namespaces at rest": 2,
	} {
		if verdict.Counts[what] < least {
			lacks = append(lacks, fmt.Sprintf("%s: %d, but %d are needed", what, verdict.Counts[what], least))
		}
	}
	return lacks
}

// harm records a fault, and then waits for the cluster to be whole again, with the load still on.
func (h *healingRun) harm(planned Fault, do func(*Fault)) {
	planned.Begun, planned.Replicas = time.Since(h.epoch), map[string][]string{}
	if planned.Harm == nil {
		planned.Harm = &Harm{}
	}
	for _, rec := range h.recorders {
		planned.Replicas[rec.Name] = rec.Replicas
	}
	h.record.Faults = append(h.record.Faults, planned)
	fault := &h.record.Faults[len(h.record.Faults)-1]
	h.t.Logf("%s at %.1f s: %s %v", time.Now().Format("15:04:05.000"), fault.Begun.Seconds(), fault.Kind, fault.Nodes)
	do(fault)
	fault.Harm.Ended = time.Since(h.epoch)
	for _, node := range fault.Harm.Gone {
		h.vacancies = append(h.vacancies, h.record.Zones[node])
	}
	h.probe(Fault{})
	h.awaitWhole(fault)
}

// awaitWhole gives the cluster healBound from the fault's end.
func (h *healingRun) awaitWhole(fault *Fault) {
	for what := h.examine(fault.Harm); what != ""; what = h.examine(fault.Harm) {
		if time.Since(h.epoch) > fault.Harm.Ended+healBound {
			h.t.Errorf("%s did not heal: %s", fault.Kind, what)
			return
		}
		time.Sleep(surveyPoll)
	}
	h.t.Logf("    whole again %.1f s after its end at %.1f s", (time.Since(h.epoch) - fault.Harm.Ended).Seconds(), fault.Harm.Ended.Seconds())
}

// addKeepsake writes one to every namespace, and returns its path and its content in each.
func (h *healingRun) addKeepsake() (path string, content Content) {
	path, content = fmt.Sprint("keep/", len(h.keepsakes)), Content{h.random.Uint64(), keepsakeBytes}
	h.eachNamespace(func(ctx context.Context, rec *recorder) {
		w := rec.declare(Write{Changes: []Change{{Path: path, Content: &content}}})
		if call := rec.send(ctx, h.patient, rec.newRequest(w), Call{Kind: kindWrite, Expect: expectSuccess}); call.Code != codeOK {
			h.t.Errorf("write a keepsake to %s: %s", rec.Name, call.Message)
		}
	})
	h.mu.Lock()
	defer h.mu.Unlock()
	h.keepsakes = append(h.keepsakes, path)
	return path, content
}

// seat waits for a moment at which no group is changing, tells the recorders where their replicas are, and returns the root's.
// A fault that is aimed by it must fall at once. It does not ask the gateways that are cut off.
func (h *healingRun) seat(cut ...string) (root []string) {
	asked := h.cluster.Client(slices.DeleteFunc(h.cluster.Running(), func(node string) bool { return slices.Contains(cut, node) })...)
	defer asked.Close()
	var groups map[string][]string
	harness.Eventually(h.t, "the groups to stand still", func() error {
		s := &Survey{}
		err := h.countVoters(h.t.Context(), asked, s)
		if err == nil {
			err = h.scrape(h.t.Context(), s)
		}
		before := fmt.Sprint(s.Groups)
		if err == nil {
			err = h.countVoters(h.t.Context(), asked, s)
		}
		if groups = s.Groups; err == nil && (h.record.shortGroup(groups, nil) != "" || s.sum(metricMoving) > 0 || before != fmt.Sprint(groups)) {
			err = fmt.Errorf("%v are moving, of %v", s.sum(metricMoving), groups)
		}
		return err
	})
	for _, rec := range h.recorders {
		rec.Replicas = groups[rec.Name]
	}
	return groups[rootName]
}

// trio returns one of the namespaces that keep every version and have three replicas.
func (h *healingRun) trio() *recorder { return h.recorders[h.random.IntN(3)] }

// leaderFirst returns a namespace's replicas, as seat has just found them, with its last known leader first.
func (h *healingRun) leaderFirst(rec *recorder) []string {
	namespace, err := h.patient.GetNamespace(h.t.Context(), rec.Name)
	h.must(err)
	h.seat()
	nodes := h.shuffled(rec.Replicas)
	at := max(0, slices.Index(nodes, namespace.Leader))
	nodes[0], nodes[at] = nodes[at], nodes[0]
	return nodes
}

// awaitRecoding leaves the verdict to the check, which looks at what the namespaces say at rest.
func (h *healingRun) awaitRecoding() {
	h.eachNamespace(func(ctx context.Context, rec *recorder) {
		for deadline := time.Now().Add(restBound); time.Now().Before(deadline); time.Sleep(restPoll) {
			if show := rec.ask(ctx, h.patient, kindShow, Call{Expect: expectSuccess}); show.Code != codeOK || !rec.stillCopies(show.Usage) {
				return
			}
		}
	})
}
