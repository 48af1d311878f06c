package node_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
)

func (s *site) expectInit(p *process, code string) {
	s.t.Helper()
	if id, err := s.client(p).Init(s.t.Context(), client.InitOptions{}); errs.Code(err) != code {
		s.t.Fatalf("init on %s: got %q, %v, want code %q", p.Advertise, id, err, code)
	}
}

func (s *site) request(method string, p *process, path string) (status int, body string) {
	s.t.Helper()
	status, body, err := s.tryRequest(method, p, path)
	must(s.t, err)
	return status, body
}

// tryRequest is for a node that may be passing from one life to the next, which drops its connections.
func (s *site) tryRequest(method string, p *process, path string) (status int, body string, err error) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, "http://"+p.Advertise+path, strings.NewReader("{}"))
	must(s.t, err)
	response, err := s.transport().RoundTrip(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

func TestABlankNodeSaysWhatToDoAndIsFoundedOnce(t *testing.T) {
	s := newSite(t)
	p := s.start(blank("n1", "a"))
	if status, body := s.request("POST", p, "/v1/Status"); status != http.StatusServiceUnavailable || !strings.Contains(body, "varve init") {
		t.Fatalf("a blank node answers %d %s", status, body)
	}
	var err error
	s.id, err = s.client(p).Init(t.Context(), client.InitOptions{})
	must(t, err)
	_, err = s.client(p).CreateNamespace(t.Context(), "tiles", copiesOn(1))
	must(t, err)
	s.expectInit(p, errs.Conflict)
	_, metrics := s.request("GET", p, "/metrics")
	if line := "\nvarve_elections_total 2\n"; !strings.Contains(metrics, line) {
		t.Errorf("the metrics lack %q", line)
	}
	must(t, p.stop())
	p = s.start(p.Config)
	s.expectInit(p, errs.Conflict)
	s.await("the same cluster is back", func() bool { return s.mapAt(p).Namespace("tiles") != nil })
}

func TestInitNeedsTheMetaRole(t *testing.T) {
	s := newSite(t)
	config := blank("n1", "a")
	config.Roles = []string{"gateway", "store"}
	s.expectInit(s.start(config), errs.Invalid)
}

func TestInitOnTwoNodesAtOnceFoundsOneClusterAtMost(t *testing.T) {
	s := newSite(t)
	nodes := []*process{s.start(blank("n1", "a", "n1:1", "n2:1")), s.start(blank("n2", "b", "n1:1", "n2:1"))}
	clients := []*client.Client{s.client(nodes[0]), s.client(nodes[1])}
	var results [2]error
	var both sync.WaitGroup
	for i, c := range clients {
		both.Go(func() { _, results[i] = c.Init(t.Context(), client.InitOptions{}) })
	}
	both.Wait()
	// A refusal that follows an attempt without an answer is unknown.
	if !slices.ContainsFunc(results[:], func(err error) bool { return errs.Is(err, errs.Conflict) || errs.Is(err, errs.Unknown) }) {
		t.Fatalf("neither was refused: %v", results)
	}
	var ids [2]string
	for i, p := range nodes {
		s.await("it has ended its founding", func() bool {
			standing := s.greet(p, "")
			ids[i] = standing.GetClusterId()
			return standing != nil && !standing.Founding
		})
	}
	if ids[0] != "" && ids[1] != "" && ids[0] != ids[1] {
		t.Fatalf("there are two clusters, %v, after %v", ids, results)
	}
}

func TestAFounderThatCrashedBeforeItsRootExistedCarriesOn(t *testing.T) {
	s := newSite(t)
	first := s.found("a")[0]
	must(t, first.stop())
	identity, err := membership.LoadIdentity(first.FS, first.Dir)
	must(t, err)
	waiting := s.start(blank("n2", "b", "n1:1"))
	s.await("the node listens", func() bool { return s.greet(waiting, "") != nil })
	identity.HasRun, identity.FoundingDisks = false, []string{s.greet(waiting, "").GetDiskId()}
	config := blank("n1", "a", "n1:1", "n2:1")
	must(t, config.FS.MkdirAll(config.Dir, 0o700))
	must(t, membership.SaveIdentity(config.FS, config.Dir, identity))
	s.awaitSettled([]*process{s.start(config), waiting})
}

func TestAWipedFirstNodeFoundsNothingAndComesBackAsANewIncarnation(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	old := nodes[0]
	must(t, old.stop())
	s.awaitSettled(nodes[1:])
	// It is called, and cannot call back to join.
	s.partition(func(from, _ string) bool { return from == "n1:1" })
	alone := s.start(blank("n1", "a"))
	s.expectInit(alone, errs.Conflict)
	must(t, alone.stop())
	s.heal()

	nodes[0] = s.start(blank("n1", "a", "n1:1", "n2:1"))
	s.expectInit(nodes[0], errs.Conflict)
	s.awaitSettled(nodes)
	voters, _ := s.byRoot(nodes)
	if m := s.mapAt(nodes[0]); m.Node(1).Incarnation != 2 || len(m.Nodes()) != 3 || len(m.Root()) != 3 || len(voters) != 3 {
		t.Fatalf("the map is %v", m.Since(0))
	}

	old.Advertise = "attic:1"
	replaced := s.start(old.Config)
	s.expectEnd(replaced, "has been replaced")
	s.expectEnd(replaced, "keep /node as it is")
	// The root needs the new incarnation's vote now.
	must(t, nodes[1].stop())
	s.awaitSettled(without(nodes, nodes[1]))
}

func TestAnotherMachineCannotTakeTheNameOfALivingNode(t *testing.T) {
	s := newSite(t)
	nodes := s.found("ab")
	before := s.mapAt(nodes[0])
	impostor := blank("n2", "b", "n1:1")
	impostor.Advertise = "elsewhere:1"
	s.expectEnd(s.start(impostor), "choose another name")
	s.expectUntouched(before, nodes)
}

func TestADirectoryThatIsInUseChangedOrIncompleteDoesNotStart(t *testing.T) {
	s := newSite(t)
	first := s.found("a")[0]
	twin := first.Config
	twin.Advertise = "twin:1"
	s.expectEnd(s.start(twin), "is another node running")
	must(t, first.stop())

	rezoned, narrowed := first.Config, first.Config
	rezoned.Zone, narrowed.Roles = "b", []string{"meta"}
	s.expectEnd(s.start(rezoned), "cannot change")
	s.expectEnd(s.start(narrowed), "cannot change")
	for _, part := range []string{"store", "meta", "identity"} {
		config := first.Config
		config.FS = vfs.NewMem()
		_, err := vfs.Clone(first.FS, config.FS, first.Dir, config.Dir)
		must(t, err)
		must(t, config.FS.RemoveAll(config.FS.PathJoin(config.Dir, part)))
		must(t, config.FS.RemoveAll(config.FS.PathJoin(config.Dir, part+".spare")))
		s.expectEnd(s.start(config), "is gone")
	}
}

func TestAPartThatIsThereButBlankDoesNotStart(t *testing.T) {
	s := newSite(t)
	first := s.found("a")[0]
	must(t, first.stop())
	for _, c := range []struct {
		lost string
		left []string
	}{
		{"meta", []string{"meta/lost+found"}},
		{"meta", []string{"meta/log", "meta/tables"}},
		{"store", []string{"store/lost+found"}},
		{"store/segments", nil},
		{"store/segments", []string{"store/segments/lost+found"}},
		{"store/large", nil},
	} {
		config := first.Config
		config.FS = vfs.NewMem()
		_, err := vfs.Clone(first.FS, config.FS, first.Dir, config.Dir)
		must(t, err)
		must(t, config.FS.RemoveAll(config.FS.PathJoin(config.Dir, c.lost)))
		for _, part := range c.left {
			must(t, config.FS.MkdirAll(config.FS.PathJoin(config.Dir, part), 0o700))
		}
		// What a refused start leaves behind must not let the next one through.
		s.expectEnd(s.start(config), "is gone")
		s.expectEnd(s.start(config), "is gone")
	}
}

func TestAnEmptyDiskThatWouldCostANamespaceItsMajorityWaitsAndTheOldOneReturns(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abcde")
	ns, err := s.client(nodes[0]).CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
	must(t, err)
	// With two of its replicas down, the namespace can spare neither until the other is back. The root can.
	var held []int
	for i, p := range nodes {
		if i > 0 && len(held) < 2 && slices.Contains(ns.Replicas, p.Name) {
			held = append(held, i)
			must(t, p.stop())
		}
	}
	wiped, old := nodes[held[0]], nodes[held[1]]
	s.awaitSettled(without(nodes, wiped, old))
	nodes[held[0]] = s.start(blank(wiped.Name, wiped.Zone, "n1:1"))
	unmounted := s.start(blank(old.Name, old.Zone, "n1:1"))
	for _, p := range []*process{nodes[held[0]], unmounted} {
		s.await(p.Name+" says why it waits", func() bool {
			status, body := s.request("POST", p, "/v1/Status")
			return status == http.StatusServiceUnavailable && strings.Contains(body, "namespace tiles would lose its majority")
		})
	}
	must(t, unmounted.stop())
	nodes[held[1]] = s.start(old.Config)
	s.awaitSettled(nodes)
	if node := s.mapAt(nodes[0]).NodeNamed(old.Name); node.Incarnation != 1 {
		t.Fatalf("the old disk is disowned: %v", node)
	}
}

func TestInitWaitsForSilentAddressesUnlessItIsForced(t *testing.T) {
	s := newSite(t)
	p := s.start(blank("n1", "a", "n1:1", "n2:1", "n3:1"))
	if status, body := s.request("POST", p, "/v1/Init"); status != http.StatusServiceUnavailable || !strings.Contains(body, "from n2:1, n3:1,") {
		t.Fatalf("init answers %d %s", status, body)
	}
	_, err := s.client(p).Init(t.Context(), client.InitOptions{Force: true})
	must(t, err)
}

func TestInitWorksWhenEveryNodeNamesOnlyTheFirst(t *testing.T) {
	s := newSite(t)
	nodes := []*process{s.start(blank("n1", "a", "n1:1")), s.start(blank("n2", "b", "n1:1"))}
	var err error
	s.id, err = s.client(nodes[0]).Init(t.Context(), client.InitOptions{})
	must(t, err)
	s.awaitSettled(nodes)
}

func TestAWipedNodeWithNoMemberAmongItsAddressesJoinsThroughOneThatCallsIt(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	must(t, nodes[0].stop())
	s.awaitSettled(nodes[1:])
	nodes[0] = s.start(blank("n1", "a", "n1:1"))
	s.awaitSettled(nodes)
	if incarnation := s.mapAt(nodes[0]).Node(1).Incarnation; incarnation != 2 {
		t.Fatalf("it is at incarnation %d", incarnation)
	}
}
