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
	"github.com/tidewater-imaging/varve/lab/check"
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
		(*healingRun).destroyInAZone, (*healingRun).destroyALeader, (*healingRun).crashBesideADeadVoter, (*healingRun).drain, (*healingRun).restartInTurn,
		(*healingRun).stayAwayBesideADeadVoter)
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
	t.Logf("at %.1f s: wait for re-coding, and for the garbage to go", h.Now().Seconds())
	h.awaitRecoding()
	stopWatching()
	h.awaitCollection()
	t.Logf("at %.1f s: read back", h.Now().Seconds())
	h.readBack()
	judge(t, h.record)
}

// healingFloors asks only for what the run's steps bring about for certain, or many times over.
func healingFloors() check.Floors {
	return check.Floors{
		"versions": 500, "fresh reads": 500, "conflicts": 20, "blocks of 3x": 100, "blocks of 6+3": 100, "probes for refusal": 8,
		"faults healed": 5, "faults with repair": 3, "shards repaired": 100, "replicas promoted": 2, "digests agreed": 1,
		"faults with re-coding": 3, "keepsakes seen re-coded": 1, "layouts": 100,
		check.Expiring + "versions": 100, check.Expiring + "versions expired under load": 50, check.Expiring + "namespaces at rest": 2,
	}
}

// harm records a fault, and then waits for the cluster to be whole again, with the load still on.
func (h *healingRun) harm(planned check.Fault, do func(*check.Fault)) {
	planned.Begun, planned.Replicas = h.Now(), map[string][]string{}
	if planned.Harm == nil {
		planned.Harm = &check.Harm{}
	}
	for _, rec := range h.recorders {
		planned.Replicas[rec.Name] = rec.Replicas
	}
	h.record.Faults = append(h.record.Faults, planned)
	fault := &h.record.Faults[len(h.record.Faults)-1]
	h.t.Logf("%s at %.1f s: %s %v", time.Now().Format("15:04:05.000"), fault.Begun.Seconds(), fault.Kind, fault.Nodes)
	do(fault)
	fault.Harm.Ended = h.Now()
	for _, node := range fault.Harm.Gone {
		h.vacancies = append(h.vacancies, h.record.Zones[node])
	}
	h.probe(check.Fault{})
	h.awaitWhole(fault)
}

// awaitWhole gives the cluster HealBound from the fault's end.
func (h *healingRun) awaitWhole(fault *check.Fault) {
	for what := h.examine(fault.Harm); what != ""; what = h.examine(fault.Harm) {
		if h.Now() > fault.Harm.Ended+check.HealBound {
			h.t.Errorf("%s did not heal: %s", fault.Kind, what)
			return
		}
		time.Sleep(surveyPoll)
	}
	h.t.Logf("    whole again %.1f s after its end at %.1f s", (h.Now() - fault.Harm.Ended).Seconds(), fault.Harm.Ended.Seconds())
}

// addKeepsake writes one to every namespace, and returns its path and its content in each.
func (h *healingRun) addKeepsake() (path string, content check.Content) {
	path, content = fmt.Sprint("keep/", len(h.keepsakes)), check.Content{Seed: h.random.Uint64(), Size: keepsakeBytes}
	h.eachNamespace(func(ctx context.Context, rec *check.Recorder) {
		if call := rec.Put(ctx, h.patient, path, content, check.ExpectSuccess); call.Code != check.CodeOK {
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
		s := &check.Survey{}
		_, err := h.CountVoters(h.t.Context(), asked, s)
		if err == nil {
			err = h.scrape(h.t.Context(), s)
		}
		before := fmt.Sprint(s.Groups)
		if err == nil {
			_, err = h.CountVoters(h.t.Context(), asked, s)
		}
		if groups = s.Groups; err == nil && (h.record.ShortGroup(groups, nil) != "" || s.Sum(check.MetricMoving) > 0 || before != fmt.Sprint(groups)) {
			err = fmt.Errorf("%v are moving, of %v", s.Sum(check.MetricMoving), groups)
		}
		return err
	})
	for _, rec := range h.recorders {
		rec.Replicas = groups[rec.Name]
	}
	return groups[check.RootName]
}

// trio returns one of the namespaces that keep every version and have three replicas.
func (h *healingRun) trio() *check.Recorder { return h.recorders[h.random.IntN(3)] }

// leaderFirst returns a namespace's replicas, as seat has just found them, with its last known leader first.
func (h *healingRun) leaderFirst(rec *check.Recorder) []string {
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
	h.eachNamespace(func(ctx context.Context, rec *check.Recorder) {
		for deadline := time.Now().Add(check.RestBound); time.Now().Before(deadline); time.Sleep(check.RestPoll) {
			if show := rec.Show(ctx, h.patient, check.Call{Expect: check.ExpectSuccess}); show.Code != check.CodeOK || !rec.StillCopies(show.Usage) {
				return
			}
		}
	})
}
