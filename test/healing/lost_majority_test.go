package healing

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// newDrill has a snapshot of a file that outlasts three nodes, and a root that outlasts two.
func newDrill(t *testing.T, nodes int) (o operator, root, replicas []string) {
	o = newOperator(t, nodes, client.Settings{Protection: "replicated", Copies: 4})
	o.must(o.put("a", []byte("a")))
	o.Varve("snapshot", "create", "varve://tiles", "paper").OK(t)
	o.awaitProblem("", "")
	o.AwaitRecovery()
	ns, err := o.api.GetNamespace(t.Context(), "tiles")
	o.must(err)
	return o, o.rootVoters(), ns.Replicas
}

// drill runs the commands under a heading of the operator's guide, as they are written, and returns what they print.
func (o operator) drill(heading string, env ...string) string {
	o.t.Helper()
	guide, err := os.ReadFile("../../docs/troubleshooting.md")
	o.must(err)
	block := regexp.MustCompile("\n### " + heading + "\n(?s).*?```sh\n(.*?)```").FindSubmatch(guide)
	if block == nil {
		o.t.Fatalf("the guide has no commands under %q", heading)
	}
	shell := exec.CommandContext(o.t.Context(), "sh", "-exc", string(block[1]))
	shell.Dir = o.Dir()
	shell.Env = append(env, "VARVE_CONFIG="+o.ConfigFile(), "PATH="+filepath.Dir(harness.Binary("varve"))+":"+os.Getenv("PATH"))
	output, err := shell.CombinedOutput()
	if o.t.Logf("%s", output); err != nil {
		o.t.Fatal(err)
	}
	return string(output)
}

func (o operator) destroy(names ...string) {
	o.Kill(names...)
	o.Wipe(names...)
}

// destroyBackups leaves a recovery only the replicas.
func (o operator) destroyBackups() {
	for _, name := range o.Running() {
		o.must(os.RemoveAll(filepath.Join(o.Node(name).Dir, "store", "backup")))
	}
}

// expectRoutineWork does what a namespace without a majority stands in the way of.
func (o operator) expectRoutineWork() {
	store := o.Running()[0]
	o.awaitOkToStop(store)
	o.Varve("node", "drain", store).OK(o.t)
}

func TestTheDrillForANamespaceWhoseMajorityIsGone(t *testing.T) {
	o, _, replicas := newDrill(t, 9)
	o.Varve("ns", "recover", "tiles").Fails(t, "invalid")
	o.Varve("ns", "recover", "tiles", "--yes").Fails(t, "conflict")
	o.destroy(replicas[:2]...)

	o.wantWords(o.drill("A namespace whose majority is gone"), "on "+replicas[2], "all up to version 1,", "cannot be read: 0 files")
	o.must(o.check("paper", "a", []byte("a")))
	o.wantWords(o.Varve("snapshot", "ls", "tiles").OK(t).Stdout, "paper")
	o.wantWords(o.Varve("ls", "varve://tiles@v2/").Fails(t, "damaged"), "version 2, if it was ever made, is lost")
	o.must(o.put("b", []byte("b")))
	o.expectRoutineWork()
	o.Varve("snapshot", "rm", "tiles", "paper", "--yes").OK(t)
	o.Varve("ns", "rm", "tiles", "--yes").OK(t)
}

func TestARecoveryFromAStaleReplicaNamesTheFilesWhoseShardsHaveGone(t *testing.T) {
	o := newOperator(t, 9, client.Settings{Protection: "replicated", Copies: 4, KeepVersions: new(uint64(1))}, "--replace-after", "1h", "--repair-after", "1h")
	ns, err := o.api.GetNamespace(t.Context(), "tiles")
	o.must(err)
	stale := ns.Replicas[2]
	// A copy on the node that is away would outlast the rest.
	harness.Eventually(t, "a file that "+stale+" has no copy of", func() error {
		if o.must(o.put("erased", o.content(time.Now().String(), 1000))); slices.Contains(o.holders("erased"), stale) {
			return errors.New("it has")
		}
		return nil
	})
	o.must(o.put("kept", []byte("kept")))
	awaitCollection := func() {
		harness.Eventually(t, "collection", func() error {
			audit, err := o.api.Audit(t.Context(), "tiles")
			if err == nil && (audit.GarbageShards > 0 || audit.Packs > audit.Files) {
				err = fmt.Errorf("%+v", audit)
			}
			return err
		})
	}
	awaitCollection()
	o.AwaitRecovery()
	root := o.rootVoters()
	o.leaveOut(stale)
	o.Varve("rm", "varve://tiles/erased").OK(t)
	awaitCollection()
	o.destroy(ns.Replicas[:2]...)
	o.destroyBackups()
	o.Restart(stale)
	if len(scene.Without(ns.Replicas, root...)) == 0 {
		o.recoverRootThatWaits(ns.Replicas[:2]...)
	}

	var report struct {
		client.Recovery
		LostFiles []client.LostFile `json:"lost_files"`
	}
	o.wantWords(o.Varve("ns", "recover", "tiles", "--yes", "--retry-for", "1m").Fails(t, "conflict"), "is gone from there")
	o.Varve("ns", "recover", "tiles", "--yes", "--force", "--retry-for", "1m").JSON(t, &report)
	if report.Complete || report.MissingEntries == 0 || len(report.LostFiles) != 1 || report.LostFiles[0].Path != "erased" {
		t.Fatalf("the report is %+v", report)
	}
	o.must(o.check("", "kept", []byte("kept")))
}

func (o operator) rootVoters() []string {
	status, err := o.api.Status(o.t.Context())
	o.must(err)
	return status.RootReplicas
}

// leaveOut stops a node, and waits until the groups' notaries are the other machines.
func (o operator) leaveOut(name string) {
	o.Stop(name)
	o.AwaitMap()
	o.AwaitNotaries()
}

// recoverRootThatWaits is the guide's way out for a root that has its majority, and waits for nodes that are gone.
func (o operator) recoverRootThatWaits(gone ...string) {
	for _, words := range append([]string{"(root) for "}, gone...) {
		o.awaitProblem("GROUP_WAITING", words)
	}
	o.wantWords(o.Varve("root", "recover", "--yes").Fails(o.t, "conflict"), "If it waits for")
	o.Varve("root", "recover", "--yes", "--force").OK(o.t)
}

// Eight machines bear one that is silent at a restart. These two could have made a commit with two others that have since gone back to old images.
func TestARootWhoseThirdVoterRestartsBesideTwoLostOnesWaitsForItsOperator(t *testing.T) {
	o, root, _ := newDrill(t, 9)
	o.leaveOut(root[0])
	o.destroy(root[1:3]...)
	o.Restart(root[0])
	o.recoverRootThatWaits(root[1:3]...)
	o.Varve("ns", "create", "later", "--protection", "replicated").OK(t)
}

// recoverRootIfLost follows the loss of nodes on which the root may have had its majority, or a voter and its notaries. The latter may need force,
// and under ten machines so does the former.
func (o operator) recoverRootIfLost() {
	result := o.Varve("root", "recover", "--yes")
	if _, message := result.Failure(); strings.Contains(message, "If it waits for") || len(o.Names()) < 10 && strings.Contains(message, "may only be cut off") {
		result = o.Varve("root", "recover", "--yes", "--force")
	}
	if result.Exit != 0 {
		result.Fails(o.t, "conflict")
	}
}

func TestTheDrillForANamespaceWithNoReplicaLeft(t *testing.T) {
	o, _, replicas := newDrill(t, 10) // Fewer need --force, which would hide any other refusal.
	o.wantWords(o.Varve("status").OK(t).Stdout, "backup_lag_seconds")
	o.must(o.put("b", []byte("b")))
	o.Varve("snapshot", "create", "varve://tiles", "erratum").OK(t)
	o.destroy(replicas...)
	o.recoverRootIfLost()

	o.wantWords(o.drill("A namespace with no replica left"), "from its backup on ", "all up to version 2,", "cannot be read: 0 files", "paper", "erratum")
	o.must(o.check("paper", "a", []byte("a")))
	o.must(o.check("erratum", "b", []byte("b")))
	o.Restart(replicas...)
	o.awaitProblem("", "")
	o.must(o.put("c", []byte("c")))
	o.Varve("audit", "tiles").OK(t)
}

func TestTheDrillForANamespaceWithNoBackupEither(t *testing.T) {
	o, _, replicas := newDrill(t, 9)
	o.destroy(replicas...)
	o.destroyBackups()
	o.recoverRootIfLost()
	o.wantWords(o.Varve("ns", "recover", "tiles", "--yes").Fails(t, "damaged"), "varve ns rm tiles --yes")
	o.Varve("ns", "rm", "tiles", "--yes", "--retry-for", "1s").Fails(t, "unavailable")

	o.drill("A namespace with no backup either", "GONE="+strings.Join(replicas, " "))
	o.wantWords(o.Varve("ns", "create", "tiles", "--reuse", "--copies", "3", "--protection", "replicated").Fails(t, "conflict"), "retired")
	o.expectRoutineWork()
}

func TestTheDrillForARootWhoseMajorityIsGone(t *testing.T) {
	o, root, replicas := newDrill(t, 10) // Fewer need --force.
	o.Varve("root", "recover", "--yes").Fails(t, "conflict")
	o.Run(harness.Command{Args: []string{"--json", "root", "recover", "--yes"}, Env: []string{"VARVE_TOKEN="}}).Fails(t, "denied")
	slices.SortStableFunc(root, func(a, b string) int { return slices.Index(replicas, a) - slices.Index(replicas, b) })
	o.destroy(root[:3]...)

	output := o.drill("A root whose majority is gone")
	o.wantWords(output, "kept: 1 namespace and 1 access key")
	if strings.Contains(output, "need `varve ns recover`") {
		o.drill("A namespace whose majority is gone")
	}
	o.Restart(root[:3]...)
	o.awaitProblem("", "")
	o.Varve("ns", "create", "later").OK(t)
	o.must(o.check("paper", "a", []byte("a")))
	o.must(o.put("b", []byte("b")))
}
