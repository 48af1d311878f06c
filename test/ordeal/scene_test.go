package ordeal

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
)

// maxSetUps bounds the attempts to bring a race about.
const maxSetUps = 4

// errOtherDraw is a miss in which the nodes did their work, and only their own random choice was not the one that the race
// needs. Like a layout that does not suit, it is drawn again, up to maxDraws times, and is not one of the set-ups.
var errOtherDraw = errors.New("the worker drew other sources")

const maxDraws = 12

// stage is a tapped cluster, on which races are forced.
type stage struct {
	*harness.Cluster
	peer *harness.Peer
}

// newStage has short timers, so that a race and its consequences take seconds.
func newStage(t *testing.T, flags ...string) *stage {
	t.Helper()
	hasty := []string{"--lease-life", "4s", "--trash-for", "500ms", "--recode-after", "3s", "--repair-after", "2s"}
	cluster := harness.Start(t, harness.Options{ServeArgs: append(hasty, flags...)})
	cluster.Tap()
	return &stage{Cluster: cluster, peer: cluster.Peer()}
}

// force runs a race, which returns an error if it did not come about: a leader may move, or give its work to itself,
// where no trap sees it. Only then is it set up again. What a race finds wrong fails the test at once, in any set-up.
func force(t *testing.T, race func(t *testing.T) (missed error)) {
	t.Helper()
	for i, draws := 0, 0; i-draws < maxSetUps; i++ {
		var missed error
		if !t.Run(fmt.Sprint("set-up ", i+1), func(t *testing.T) { missed = race(t) }) || missed == nil {
			return
		}
		t.Logf("the race did not come about: %v", missed)
		if errors.Is(missed, errOtherDraw) && draws < maxDraws {
			draws++
		}
	}
	t.Errorf("the race did not come about in %d set-ups", maxSetUps)
}

// awaitSeated waits until every group's replicas are voters, on the present disks of running nodes. Names alone cannot
// tell a wiped node's replica from its successor.
func (s *stage) awaitSeated(t *testing.T) {
	t.Helper()
	await(t, "every group to be seated", func() error {
		m, err := s.peer.Map(t.Context())
		m.ReplicaSets(func(group uint64, seating *clusterpb.ReplicaSet) bool {
			voters := 0
			for _, seat := range seating.Replicas {
				node := m.Current(consensus.ReplicaID(seat.Id).Peer())
				if node == nil || seat.Lost || !slices.Contains(s.Running(), node.Name) {
					err = fmt.Errorf("group %x has a replica that is gone: %v", group, seating)
				} else if seat.Stage == clusterpb.Stage_STAGE_VOTER {
					voters++
				}
			}
			if voters < int(seating.Size) {
				err = fmt.Errorf("group %x has %d voters: %v", group, voters, seating)
			}
			return err == nil
		})
		return err
	})
}

func (s *stage) diskOf(t *testing.T, name string) (disk transport.Peer) {
	t.Helper()
	await(t, "the map", func() error {
		m, err := s.peer.Map(t.Context())
		disk = transport.Peer{Node: m.NodeNamed(name).GetId(), Incarnation: m.NodeNamed(name).GetIncarnation()}
		return err
	})
	return disk
}

// rejoinEmpty gives a dead node an empty disk, and returns once every node knows of that.
func (s *stage) rejoinEmpty(t *testing.T, name string) {
	t.Helper()
	old := s.diskOf(t, name).Incarnation
	s.Wipe(name)
	s.Restart(name)
	for _, gateway := range s.Running() {
		c := s.Client(gateway)
		await(t, gateway+" to know the new disk of "+name, func() error {
			nodes, err := c.ListNodes(t.Context())
			known := slices.ContainsFunc(nodes, func(n client.Node) bool { return n.Name == name && n.Up && n.Incarnation > old })
			return unless(known, "it lists %+v (%v)", nodes, err)
		})
		c.Close()
	}
}

// scene is a namespace that keeps one version, with a record of what it must hold.
type scene struct {
	*stage
	t  *testing.T
	c  *client.Client
	ns client.Namespace
	// files has nil for a path that must be absent.
	files map[string][]byte
}

func (s *stage) newScene(t *testing.T, protection string) *scene {
	t.Helper()
	c, settings := s.Client(), client.Settings{Protection: protection, KeepVersions: new(uint64(1))}
	ns, err := c.CreateNamespace(t.Context(), "race-"+strings.ToLower(rand.Text()[:8]), client.CreateOptions{Settings: settings})
	must(t, err)
	s.peer.Namespace(ns.ID)
	return &scene{stage: s, t: t, c: c, ns: ns, files: map[string][]byte{}}
}

func (s *scene) at(path string) client.Address {
	return client.Address{Namespace: s.ns.Name, Path: path}
}

func (s *scene) show() (ns client.Namespace) {
	s.t.Helper()
	await(s.t, "a leader", func() (err error) {
		ns, err = s.c.GetNamespace(s.t.Context(), s.ns.Name)
		return err
	})
	return ns
}

// commit has a key, so that a busy cluster's refusals and doubts cost only time.
func (s *scene) commit(options client.PublishOptions, changes ...client.Change) {
	s.t.Helper()
	options.Key = rand.Text()
	await(s.t, "a commit", func() error {
		_, err := s.c.Publish(s.t.Context(), s.ns.Name, changes, options)
		if err != nil && !costsOnlyTime(err) {
			s.t.Fatal(err)
		}
		return err
	})
}

func costsOnlyTime(err error) bool {
	return slices.Contains([]string{client.Unavailable, client.Overloaded, client.Unknown}, client.Code(err))
}

// errNoAnswerYet is what costsOnlyTime means, for plain HTTP.
var errNoAnswerYet = errors.New("refused for now, or in doubt")

// send makes one request of a gateway, which nothing repeats.
func (s *scene) send(method, gateway, route string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.Node(gateway).Endpoint+"/v1/"+route, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", varvepb.ContentType)
	request.Close = true
	response, err := harness.HTTP().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch response.StatusCode {
	case http.StatusOK:
		return answer, err
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return nil, fmt.Errorf("%w: %q", errNoAnswerYet, answer)
	}
	return nil, fmt.Errorf("%s: %q", response.Status, answer)
}

// put sends every byte. The files share a pack.
func (s *scene) put(protection string, files map[string][]byte) {
	s.t.Helper()
	var changes []client.Change
	for _, path := range slices.Sorted(maps.Keys(files)) {
		changes = append(changes, client.Put(path, client.Bytes(files[path])))
	}
	s.commit(client.PublishOptions{Protection: protection}, changes...)
	maps.Copy(s.files, files)
}

func (s *scene) remove(paths ...string) {
	s.t.Helper()
	var changes []client.Change
	for _, path := range paths {
		changes, s.files[path] = append(changes, client.Delete(path)), nil
	}
	s.commit(client.PublishOptions{}, changes...)
}

func (s *scene) layout(path string) []harness.Shard {
	s.t.Helper()
	return s.peer.Layout(s.ns.ID, "", path)
}

func nodesOf(shards []harness.Shard) (nodes []string) {
	for _, shard := range shards {
		nodes = append(nodes, shard.Node)
	}
	return nodes
}

// whole says why a file is not a stripe whose every shard lies where its row says: on a running node, on the disk that
// gave the receipt, and outside the trash. It returns the shards too.
func (s *scene) whole(path string) (shards []harness.Shard, err error) {
	ctx := s.t.Context()
	stat, err := s.c.Stat(ctx, s.at(path))
	if err != nil {
		return nil, err
	}
	if err := protected(stat, runningZones(s.t, s.Cluster), true); err != nil {
		return nil, err
	}
	places, err := s.peer.Places(ctx, s.ns.ID, path)
	for _, place := range places {
		if place.Pack.Scheme.Parity < 3 {
			return nil, fmt.Errorf("%s has not been re-coded", path)
		}
		for _, shard := range place.Pack.Shards {
			shards = append(shards, s.peer.ShardOf(s.ns.ID, place.Pack, shard))
			if held, err := s.peer.Holds(ctx, s.ns.ID, place.Pack, shard); !held || shard.Faulty {
				return nil, fmt.Errorf("%s names %v; on its disk: %v, faulty: %v (%v)", path, shards[len(shards)-1], held, shard.Faulty, err)
			}
		}
	}
	return shards, err
}

func (s *scene) allWhole() (shards []harness.Shard, err error) {
	for path, data := range s.files {
		if data != nil {
			more, failure := s.whole(path)
			shards, err = append(shards, more...), errors.Join(err, failure)
		}
	}
	return shards, err
}

// wantFiles allows a read to cost time, but no wrong answer.
func (s *scene) wantFiles() {
	s.t.Helper()
	for path, data := range s.files {
		await(s.t, "an answer about "+path, func() error {
			err := reads(s.t.Context(), s.c, s.at(path), data)
			switch {
			case costsOnlyTime(err):
				return err
			case data == nil && client.Code(err) != client.NotFound:
				s.t.Fatalf("%s must be absent, but: %v", path, err)
			case data != nil && err != nil:
				s.t.Fatal(err)
			}
			return nil
		})
	}
}

// settle is the judgement after every race. With no help, every file must come to full protection, and those of the
// shards that `doomed` picks which no row names must go. The collector has then had its chance to take too much.
func (s *scene) settle(doomed func(harness.Shard) bool) {
	s.t.Helper()
	s.wantFiles()
	await(s.t, "full protection, and garbage to go", func() error {
		named, err := s.allWhole()
		if err != nil {
			return err
		}
		for shard := range s.peer.Shards(s.ns.ID) {
			if doomed(shard) && !slices.Contains(named, shard) {
				return fmt.Errorf("no row names %v, and it is still there", shard)
			}
		}
		return audit(s.t, s.c, s.ns.Name)
	})
	s.wantFiles()
}

func anyShard(harness.Shard) bool { return true }

func noShard(harness.Shard) bool { return false }

// awaitPurged waits until shards have left their disks, and the trash too.
func (s *scene) awaitPurged(shards []harness.Shard) {
	s.t.Helper()
	await(s.t, "shards to be purged", func() error {
		now := s.peer.Shards(s.ns.ID, nodesOf(shards)...)
		left := slices.DeleteFunc(slices.Clone(shards), func(shard harness.Shard) bool { _, there := now[shard]; return !there })
		return unless(len(left) == 0, "%v are left", left)
	})
}

// leaseIsOpen asks about the lease that a shard was written under.
func (s *scene) leaseIsOpen(shard harness.Shard) bool {
	s.t.Helper()
	// A shard that a row names is kept whatever its lease, so the question is about a name that none has.
	shard.Name.Writer++
	var answer *pb.Answer
	await(s.t, "a verdict", func() (err error) {
		answer, err = s.peer.Query(s.t.Context(), s.ns.ID, &pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: shard.Name.Append(nil)}}})
		return err
	})
	return answer.Verdicts[0] == pb.Verdict_VERDICT_WAIT
}
