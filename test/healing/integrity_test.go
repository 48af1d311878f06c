package healing

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/test/harness"
)

// vandal harms the logs and tables under the namespace "tiles", and knows what it must still hold.
type vandal struct {
	operator
	peer  *harness.Peer
	group uint64
	sizes map[string]int
}

// newVandal gives the nodes a log so small that the tables are flushed early and often.
func newVandal(t *testing.T, nodes int) *vandal {
	o := newOperator(t, nodes, client.Settings{Protection: "replicated"}, "--compare-every", "300ms", "--max-log-bytes", "1MiB")
	v := &vandal{operator: o, peer: o.Peer(), sizes: map[string]int{}}
	v.group = v.describe().ID
	v.publish(5)
	v.awaitSound()
	return v
}

func (v *vandal) describe() (ns client.Namespace) {
	v.t.Helper()
	harness.Eventually(v.t, "the namespace to answer", func() (err error) {
		ns, err = v.api.GetNamespace(v.t.Context(), "tiles")
		return err
	})
	return ns
}

func (v *vandal) freshMap() (m *cluster.Map) {
	v.t.Helper()
	harness.Eventually(v.t, "the root's map", func() (err error) {
		m, err = v.peer.Map(v.t.Context())
		return err
	})
	return m
}

func (v *vandal) publish(files int) {
	v.t.Helper()
	for range files {
		path := fmt.Sprint("file/", len(v.sizes))
		harness.Eventually(v.t, "a publish", func() error { return v.put(path, v.content(path, 100)) })
		v.sizes[path] = 100
	}
}

// victim returns a node that has the namespace's leader, or a follower, and the ID of that replica.
func (v *vandal) victim(leader bool) (name string, seat consensus.ReplicaID) {
	v.t.Helper()
	harness.Eventually(v.t, "a replica to harm", func() error {
		leads, m := v.describe().Leader, v.freshMap()
		for _, id := range m.NamespaceByID(v.group).Replicas {
			seat = consensus.ReplicaID(id)
			if name = m.Node(seat.Peer().Node).Name; (name == leads) == leader {
				return nil
			}
		}
		return fmt.Errorf("the map does not list %s", leads)
	})
	return name, seat
}

// awaitSound waits until the replicas that are named have left, every group is at rest with three voters or more, and
// nothing is kept aside. Then each of the namespace's replicas must have the head, and every file must read back.
func (v *vandal) awaitSound(gone ...consensus.ReplicaID) {
	v.t.Helper()
	harness.Eventually(v.t, "sound groups", func() error {
		m := v.freshMap()
		for group, seating := range m.ReplicaSets {
			unsound := func(seat *clusterpb.Replica) bool {
				return seat.Stage != cluster.Voter || seat.Lost || group == v.group && slices.Contains(gone, consensus.ReplicaID(seat.Id))
			}
			if len(seating.Replicas) < 3 || slices.ContainsFunc(seating.Replicas, unsound) {
				return fmt.Errorf("group %x has %v", group, seating)
			}
		}
		if kept, _ := filepath.Glob(filepath.Join(v.Dir(), "*", "meta", "damaged-*")); len(kept) > 0 {
			return fmt.Errorf("%v are kept", kept)
		}
		return nil
	})
	v.awaitProblem("", "")
	v.publish(1)
	head := v.describe().Head
	harness.Eventually(v.t, "every replica to have the head", func() error {
		m := v.freshMap()
		for _, id := range m.NamespaceByID(v.group).Replicas {
			query := &pb.Query{Ref: fmt.Sprint("v", head), Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "file/0", Length: 1}}}
			answer, err := v.peer.Ask(m.Node(consensus.ReplicaID(id).Peer().Node).Name, v.group, query)
			if err != nil || answer.Error != nil {
				return fmt.Errorf("replica %v says %v, %w", consensus.ReplicaID(id), answer.GetError(), err)
			}
		}
		return nil
	})
	v.wantFiles(v.sizes)
	for _, node := range v.freshMap().Nodes() {
		if node.Incarnation != 1 {
			v.t.Fatalf("%s has given up its shards with its replicas", node.Name)
		}
	}
}

// harm flips a bit in each of a node's files that match, or cuts each short, unless it is among those done.
func (v *vandal) harm(name, pattern string, cut bool, done map[string]bool) {
	v.t.Helper()
	const offset = 20
	paths, err := filepath.Glob(filepath.Join(v.Node(name).Dir, "meta", pattern))
	v.must(err)
	for _, path := range paths {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if os.IsNotExist(err) {
			continue
		}
		v.must(err)
		one := make([]byte, 1)
		if n, _ := f.ReadAt(one, offset); n == 1 && !done[path] {
			if done[path] = true; cut {
				err = f.Truncate(offset)
			} else {
				_, err = f.WriteAt([]byte{one[0] ^ 4}, offset)
			}
		}
		v.must(errors.Join(err, f.Close()))
	}
}

// harmRunning returns once the node has acted on the damage. Its own work may do away with a harmed file before
// anything reads it, so its successors are harmed too.
func (v *vandal) harmRunning(name, pattern string, cut bool) {
	v.t.Helper()
	logged, done := len(v.Log(name)), map[string]bool{}
	acted := regexp.MustCompile("the damaged part of the Raft log has been retired|damaged replicas are given up")
	harness.Eventually(v.t, name+" to act on the damage", func() error {
		if strings.HasSuffix(pattern, ".sst") && !strings.Contains(v.Log(name)[logged:], "damaged") || len(done) == 0 {
			v.harm(name, pattern, cut, done)
		}
		if err := v.check("", "file/0", v.content("file/0", 100)); err != nil && client.Code(err) != client.Unavailable {
			v.t.Fatalf("a wrong answer: %v", err)
		}
		if !acted.MatchString(v.Log(name)[logged:]) {
			return errors.New("it has not")
		}
		return nil
	})
}

// Each kind of file meets both harms, both roles and both states of its node, in four rounds on one cluster.
func TestDamagedLogsAndTablesAreMendedAndGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for kind, files := range map[string]struct {
		pattern string
		nodes   int // with three, the replica can only be rebuilt where it was
	}{"log": {"log/*.log", 3}, "tables": {"tables/*.sst", 4}, "manifest": {"tables/MANIFEST-*", 3}} {
		t.Run(kind, func(t *testing.T) {
			v := newVandal(t, files.nodes)
			for _, round := range []struct{ leader, running, cut bool }{
				{false, true, false}, {true, true, true}, {false, false, true}, {true, false, false},
			} {
				t.Logf("%+v", round)
				name, seat := v.victim(round.leader)
				if round.running {
					v.harmRunning(name, files.pattern, round.cut)
				} else {
					v.Stop(name)
					v.harm(name, files.pattern, round.cut, map[string]bool{})
					v.Restart(name)
				}
				v.publish(3)
				v.wantFiles(v.sizes)
				if kind == "log" && round.running {
					v.awaitSound()
				} else {
					v.awaitSound(seat)
				}
			}
			if mismatches := v.Metric("varve_digest_mismatches_total"); mismatches != 0 {
				t.Errorf("damage spread: %v mismatches", mismatches)
			}
		})
	}
}

// tamper stops a node, plants a file in its rows, and starts it again.
func (v *vandal) tamper(name string) {
	v.t.Helper()
	v.Stop(name)
	db, err := tables.Open(tables.Options{Dir: filepath.Join(v.Node(name).Dir, "meta", "tables")})
	v.must(err)
	batch := db.Batch(v.group)
	batch.Put([]byte("ffile/tampered"), &pb.File{Birth: 1})
	v.must(batch.Commit())
	batch.Close()
	v.must(db.Flush(v.t.Context()))
	v.must(db.Close())
	v.Restart(name)
}

func TestAReplicaThatDiffersIsReplacedButOnlyOnAMajoritysWord(t *testing.T) {
	v := newVandal(t, 3)
	v.Tap()
	v.api, v.peer = v.Client(), v.Peer()
	v.awaitSound()
	odd, seat := v.victim(true)
	v.tamper(odd)
	v.awaitSound(seat)
	if v.NodeMetric(odd, "varve_digest_mismatches_total") == 0 {
		t.Error("the mismatch was not counted")
	}

	odd, seat = v.victim(false)
	away := v.Names(odd)[0]
	// The third voter must be there for the odd one to recover, but it has no say in a comparison before it goes.
	digests := v.Hold(t, harness.Requests, func(m harness.Message) bool {
		return m.Kind == transport.KindConsensus+8 && (m.To == away || m.From == away)
	})
	v.tamper(odd)
	v.AwaitMap()
	harness.Eventually(t, "the odd one to recover", func() error {
		if left := v.NodeMetric(odd, "varve_replicas_recovering"); left > 0 {
			return fmt.Errorf("%v replicas have not", left)
		}
		return nil
	})
	v.Stop(away)
	digests.Drop()
	v.awaitProblem("REPLICAS_DIFFER", "tiles on "+odd)
	harness.Eventually(t, "a commit, which needs no third store", func() error { return v.put("empty", nil) })
	v.sizes["empty"] = 0
	v.Restart(away)
	v.awaitSound(seat)
	if files := v.describe().Files; files != uint64(len(v.sizes)) {
		t.Errorf("the head has %d files, not %d", files, len(v.sizes))
	}
	if _, err := v.api.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "file/tampered"}); err == nil {
		t.Error("the row that was planted has survived")
	}
}

func TestADamagedNodeMakesNoReplicaUntilTheRootAnswers(t *testing.T) {
	v := newVandal(t, 3)
	name, seat := v.victim(true)
	others := v.Names(name)
	v.Stop(name)
	v.Stop(others...)
	v.harm(name, "log/*.log", false, map[string]bool{})
	v.Restart(name)
	alone := v.operator
	alone.api = v.Client(name)
	alone.awaitProblem("META_DAMAGED", name)
	if held := v.NodeMetric(name, "varve_replicas"); held != 0 {
		t.Errorf("it has made %v replicas by its own map", held)
	}
	v.Restart(others...)
	v.awaitSound(seat)
}
