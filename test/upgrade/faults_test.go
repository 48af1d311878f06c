package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/test/harness"
)

// The checker's jobs use every kind of write and read throughout, and it judges each answer against the promises.
func TestEveryAnswerIsRightWhileNodesFailInARollThereAndBackAndThereAgain(t *testing.T) {
	t.Parallel()
	r := startRoll(t, 7)
	r.roll(thisBuild, "n1", "n2", "n3")
	r.pause("n4")
	r.loseDisk("n5") // The last release is repaired by both builds.
	r.roll(thisBuild, "n4", "n5", "n6", "n7")
	r.crash("n1", "n6")
	r.roll(lastRelease, "n7", "n6", "n5", "n4")
	r.loseDisk("n2")
	r.roll(lastRelease, "n3", "n2", "n1")
	r.roll(thisBuild, r.Names()...)

	t.Log("A node dies during the finish, which is then repeated.")
	interrupted := r.commandsOf(thisBuild).commandLine([]string{"upgrade", "finish"})
	must(t, interrupted.Start())
	r.awaitRise()
	r.crash("n3")
	_ = interrupted.Wait() // It may have been in time.
	r.build = thisBuild
	r.finishUpgrade()
	r.crash(r.Names()...)

	record := r.load.Finish(t.Context())
	verdict := check.Check(record, check.FloorsOf(record))
	if err := verdict.Err(); err != nil {
		t.Fatal(err)
	}
	t.Log(r.load.Progress().Calls, "calls were checked")
}

// rollUnderLoad is a cluster whose nodes change their builds, and fail, while the checker's jobs work on it.
type rollUnderLoad struct {
	*site
	load *check.Run
}

func startRoll(t *testing.T, nodes int) rollUnderLoad {
	s := &site{t: t, build: lastRelease, gateway: "n1", http: harness.HTTP()}
	s.Cluster = harness.Start(t, harness.Options{Nodes: nodes, Binary: lastRelease.path(), ServeArgs: []string{
		"--compare-every=2s", "--down-after=2s", "--repair-after=4s", "--replace-after=4s", "--lease-life=5s", "--txn-ttl=10s", "--trash-for=1s", "--recode-after=3s",
	}})
	config := check.Config{Seed: 1, Credentials: s.Config(), Load: check.Tiny()}
	for i := range config.Load.Namespaces {
		config.Load.Namespaces[i].Rest = 50 * time.Millisecond
	}
	for _, node := range s.Nodes() {
		config.Gateways = append(config.Gateways, check.Gateway{Name: node.Name, URL: node.Endpoint})
	}
	load, err := check.Start(t.Context(), config)
	must(t, err)
	t.Cleanup(load.Close)
	return rollUnderLoad{s, load}
}

// suffer notes a fault, and returns once the cluster is over it and has acknowledged more commits.
func (r rollUnderLoad) suffer(kind string, nodes []string, fault func()) {
	r.t.Helper()
	r.wantNoMismatch() // A restart forgets the count.
	begun := r.load.Now()
	fault()
	r.load.Note(check.Fault{Kind: kind, Nodes: nodes, Begun: begun, Ended: r.load.Now()})
	r.AwaitRecovery()
	r.awaitCommits()
}

func (r rollUnderLoad) awaitCommits() {
	r.t.Helper()
	const commits = 20
	before := r.load.Progress().Commits
	harness.Eventually(r.t, "commits to go on", func() error {
		if made := r.load.Progress().Commits - before; made < commits {
			return fmt.Errorf("%d were acknowledged", made)
		}
		return nil
	})
}

// roll kills each node, so that the next build applies entries that the last has already answered.
func (r rollUnderLoad) roll(to build, nodes ...string) {
	r.t.Helper()
	for _, node := range nodes {
		r.Install(to.path(), node)
		r.crash(node)
	}
}

func (r rollUnderLoad) crash(nodes ...string) {
	r.t.Helper()
	r.suffer("kill", nodes, func() {
		r.Kill(nodes...)
		r.Restart(nodes...)
	})
}

func (r rollUnderLoad) pause(node string) {
	r.t.Helper()
	r.suffer("pause", []string{node}, func() {
		r.Pause(node)
		r.awaitCommits()
		r.Resume(node)
	})
}

func (r rollUnderLoad) loseDisk(node string) {
	r.t.Helper()
	r.suffer("empty-disk", []string{node}, func() {
		r.Kill(node)
		r.Wipe(node)
		r.Restart(node)
	})
	must(r.t, r.load.AwaitWhole(r.t.Context()))
}

func (r rollUnderLoad) awaitRise() {
	r.t.Helper()
	harness.Eventually(r.t, "the root to rise", func() error {
		if upgrade := r.call("GetUpgrade", object{}); upgrade["level"] != upgrade["newest_level"] {
			return fmt.Errorf("the upgrade is %v", upgrade)
		}
		return nil
	})
}

func (s *site) wantNoMismatch() {
	s.t.Helper()
	if s.Metric("varve_digest_mismatches_total") > 0 {
		s.t.Fatal("the replicas' digests differ")
	}
}
