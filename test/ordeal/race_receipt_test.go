package ordeal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/storepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	// A file of this size is a pack by itself, whose shards are sent as soon as it ends, and small enough for a tap to see.
	ownPackBytes = 1 << 20
	// Each writer has several packs, so that some node has a shard of every writer's.
	packsPerWriter = 3
	stripeShards   = 9
)

func TestANodeIsMarkedDownBetweenReceiptAndCommit(t *testing.T) {
	t.Parallel()
	loseANodeBeforeTheCommit(t, func(s *scene, _ string) { s.AwaitMap() })
}

func TestANodeIsWipedAndRejoinsBetweenReceiptAndCommit(t *testing.T) {
	t.Parallel()
	loseANodeBeforeTheCommit(t, func(s *scene, victim string) { s.rejoinEmpty(s.t, victim) })
}

// Four writers have a receipt from one node, which then dies. `news` returns once every node knows its fate.
//
//   - early: the proposal is applied after the death and before the news, so repair must find the pack;
//   - staged: a transaction is committed right after the news, so its packs must be mended first;
//   - late: the proposal arrives once repair has been through the namespace, so the gate must refuse it;
//   - slow: the client ends its request then, so the gateway must store the packs anew.
func loseANodeBeforeTheCommit(t *testing.T, news func(s *scene, victim string)) {
	stage := newStage(t, "--repair-after", "4s")
	load := startLoad(t, stage.Cluster, 30*time.Second)
	force(t, func(t *testing.T) error {
		w := &writers{scene: stage.newScene(t, "erasure"), sent: map[string][]byte{}}
		missed := w.gatherReceipts()
		if missed == nil {
			missed = w.commitAround(news)
		}
		w.proposals.Drop()
		w.settle(noShard)
		stage.awaitSeated(t)
		stage.Restart(stage.Names(stage.Running()...)...)
		stage.AwaitMap()
		w.settle(noShard)
		return missed
	})
	load.finish()
	awaitHealed(t, stage.Cluster)
}

type writers struct {
	*scene
	// gateway has no replica of the namespace, so all that it proposes crosses a tap.
	gateway, victim string
	// disk is the victim's, which gave the receipts.
	disk transport.Peer
	// sent has the files of all four, by path.
	sent map[string][]byte

	proposals   *harness.Trap
	early, late *pb.Command
	staged      *client.Transaction
	slow        func() error
}

// gatherReceipts brings every writer to just before its commit, and picks the victim.
func (w *writers) gatherReceipts() (missed error) {
	replicas := w.show().Replicas
	w.gateway = w.Names(replicas...)[0]
	// Its leases must outlast the race, or the gate would refuse for that alone.
	w.Stop(w.gateway)
	w.RestartWith(w.gateway, "--lease-life", stretched(time.Minute).String())
	w.AwaitMap()
	w.c = w.Client(w.Names(w.gateway)...)
	w.proposals = w.Hold(w.t, harness.Requests, w.isHeldProposal)
	// The gateway gives up on these two, and cannot cancel them. Their proposals are then this test's to deliver.
	early, late, ended := w.upload("early/"), w.upload("late/"), make(chan error, 1)
	go func() { ended <- early() }()
	if late() == nil || <-ended == nil {
		w.forget("early/")
		w.forget("late/")
		return errors.New("a commit went where no trap saw it")
	}
	w.early, w.late = w.proposalOf("early/"), w.proposalOf("late/")
	if w.early == nil || w.late == nil {
		return errors.New("the gateway proposed nothing")
	}
	candidates := w.Names(append(replicas, w.gateway)...)
	for _, holders := range [][]string{w.holders(w.early), w.holders(w.late), w.beginStaged(), w.beginSlowly(), w.putMarkers()} {
		candidates = slices.DeleteFunc(candidates, func(node string) bool { return !slices.Contains(holders, node) })
	}
	if len(candidates) == 0 {
		return errors.New("no node has a shard of every writer's")
	}
	w.victim = candidates[0]
	w.disk = w.diskOf(w.t, w.victim)
	return nil
}

func (w *writers) commitAround(news func(s *scene, victim string)) (missed error) {
	w.Pause(w.victim)
	result := w.peer.Propose(w.ns.ID, w.early)
	w.Kill(w.victim)
	if result.Error == nil {
		w.expect("early/")
	} else {
		missed = fmt.Errorf("the early proposal was not early enough: %v", result.Error)
	}
	news(w.scene, w.victim)

	await(w.t, "the transaction's commit", func() error {
		_, err := w.staged.Commit(w.t.Context(), client.PublishOptions{})
		return err
	})
	w.expect("staged/")
	w.wantWholeAtOnce("staged/")
	await(w.t, "repair to have been through the namespace", func() error {
		_, err := w.allWhole()
		return err
	})

	if result = w.peer.Propose(w.ns.ID, w.late); result.Error == nil {
		w.t.Fatalf("the gate let in a receipt of %s: %v", w.victim, result)
	}
	pack := w.late.GetCommit().Packs[0]
	open := w.leaseIsOpen(w.peer.ShardOf(w.ns.ID, pack, pack.Shards[0]))
	missed = cmp.Or(missed, unless(open && len(result.Refusals) > 0, "the late proposal failed for another reason: %v", result))

	if err := w.slow(); errors.Is(err, errNoAnswerYet) {
		w.forget("slow/")
		return err
	} else if err != nil {
		w.t.Fatalf("the slow publish: %v", err)
	}
	w.expect("slow/")
	w.wantWholeAtOnce("slow/")
	return missed
}

// expect records that the files under a folder are published. Until then they must be absent.
func (w *writers) expect(folder string) {
	for path, data := range w.sent {
		if strings.HasPrefix(path, folder) {
			w.files[path] = data
		}
	}
}

// forget is for files of which it is not known whether they were published.
func (w *writers) forget(folder string) {
	maps.DeleteFunc(w.files, func(path string, _ []byte) bool { return strings.HasPrefix(path, folder) })
}

// wantWholeAtOnce follows an acknowledgement that came after the news, and gives repair no time:
// it reads all the rows before it asks any store, so that no row can be mended while a store answers.
func (w *writers) wantWholeAtOnce(folder string) {
	w.t.Helper()
	var packs [packsPerWriter]*blockpb.Pack
	for i := range packs {
		packs[i] = w.packNow(fmt.Sprint(folder, i))
	}
	for i, pack := range packs {
		path := fmt.Sprint(folder, i)
		for _, shard := range pack.Shards {
			if shard.Node == w.disk.Node && shard.Incarnation == w.disk.Incarnation {
				w.t.Errorf("%s was published with a shard on the lost disk of %s: %v", path, w.victim, pack)
			} else if !w.heldOrMoved(path, pack, shard) {
				w.t.Errorf("%s names %v, which is not on its disk", path, w.peer.ShardOf(w.ns.ID, pack, shard))
			}
		}
	}
}

func (w *writers) packNow(path string) *blockpb.Pack {
	w.t.Helper()
	var places []*blockpb.Place
	await(w.t, "a file's places", func() (err error) {
		places, err = w.peer.Places(w.t.Context(), w.ns.ID, path)
		return err
	})
	return places[0].Pack
}

// heldOrMoved excuses a shard that is gone only if its row has let go of it, as when a new disk is given its share.
func (w *writers) heldOrMoved(path string, pack *blockpb.Pack, shard *blockpb.Shard) (held bool) {
	w.t.Helper()
	await(w.t, "a store to answer", func() (err error) {
		held, err = w.peer.Holds(w.t.Context(), w.ns.ID, pack, shard)
		return err
	})
	if held {
		return true
	}
	gone, now := w.peer.ShardOf(w.ns.ID, pack, shard), w.packNow(path)
	return !slices.ContainsFunc(now.Shards, func(s *blockpb.Shard) bool { return w.peer.ShardOf(w.ns.ID, now, s) == gone })
}

func (w *writers) newFiles(folder string) (paths []string) {
	for i := range packsPerWriter {
		path := fmt.Sprint(folder, i)
		paths, w.sent[path], w.files[path] = append(paths, path), randomBytes(ownPackBytes), nil
	}
	return paths
}

// putMarkers commits files whose repair shows that the namespace has been gone through, and returns their stores.
func (w *writers) putMarkers() (holders []string) {
	for _, path := range w.newFiles("marker/") {
		w.put("", map[string][]byte{path: w.sent[path]})
		holders = append(holders, nodesOf(w.layout(path))...)
	}
	return holders
}

func (w *writers) beginStaged() (holders []string) {
	var err error
	w.staged, err = w.c.Begin(w.t.Context(), w.ns.Name, client.BeginOptions{TTL: time.Hour})
	must(w.t, err)
	for _, path := range w.newFiles("staged/") {
		_, err := w.staged.Publish(w.t.Context(), []client.Change{client.Put(path, client.Bytes(w.sent[path]))}, client.PublishOptions{})
		must(w.t, err)
		holders = append(holders, nodesOf(w.peer.Layout(w.ns.ID, w.staged.Ref, path))...)
	}
	return holders
}

// beginSlowly returns the stores whose receipts have been seen on their way to the gateway.
func (w *writers) beginSlowly() (holders []string) {
	namespace := binary.BigEndian.AppendUint64(nil, w.ns.ID)
	receipts := w.Watch(w.t, harness.Answers, func(m harness.Message) bool {
		var put storepb.Put
		return m.From == w.gateway && m.Kind == kindPut && put.UnmarshalVT(m.Request) == nil && bytes.HasPrefix(put.Name, namespace)
	})
	defer receipts.Release()
	w.slow = w.upload("slow/")
	await(w.t, "the slow publish's receipts", func() error {
		holders = nil
		for _, receipt := range receipts.Caught() {
			if !receipt.Failed {
				holders = append(holders, receipt.To)
			}
		}
		// One shard of each pack may have stayed on the gateway's own node.
		return unless(len(holders) >= packsPerWriter*(stripeShards-1), "%d have come", len(holders))
	})
	return holders
}

func (w *writers) commandOf(m harness.Message) *pb.Command {
	request, command := new(metapb.Request), new(pb.Command)
	if m.From != w.gateway || m.Kind != kindPropose || request.UnmarshalVT(m.Request) != nil || request.Group != w.ns.ID || command.UnmarshalVT(request.Body) != nil {
		return nil
	}
	return command
}

func firstPath(command *pb.Command) string {
	if changes := command.GetCommit().GetChanges(); len(changes) > 0 {
		return changes[0].Change.Path
	}
	return ""
}

func (w *writers) isHeldProposal(m harness.Message) bool {
	command := w.commandOf(m)
	return command.GetSettle() != nil || command.GetEndLease() != nil || firstPath(command) == "early/0" || firstPath(command) == "late/0"
}

func (w *writers) proposalOf(folder string) *pb.Command {
	for _, m := range w.proposals.Caught() {
		if command := w.commandOf(m); strings.HasPrefix(firstPath(command), folder) {
			return command
		}
	}
	return nil
}

func (w *writers) holders(command *pb.Command) (nodes []string) {
	for _, pack := range command.GetCommit().Packs {
		for _, shard := range pack.Shards {
			nodes = append(nodes, w.peer.ShardOf(w.ns.ID, pack, shard).Node)
		}
	}
	return nodes
}

// upload sends new files to the gateway in plain HTTP. What it returns sends the commit, and waits for the answer.
func (w *writers) upload(folder string) (commit func() error) {
	var files []byte
	for _, path := range w.newFiles(folder) {
		data := w.sent[path]
		change := &varvepb.Change{Path: path, Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}
		files = appendPart(files, &varvepb.PublishPart{Part: &varvepb.PublishPart_Change{Change: change}})
		files = append(appendPart(files, &varvepb.PublishPart{Part: &varvepb.PublishPart_DataBytes{DataBytes: uint64(len(data))}}), data...)
		sum := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
		files = appendPart(files, &varvepb.PublishPart{Part: &varvepb.PublishPart_EndCrc32C{EndCrc32C: sum}})
	}
	rest, last := io.Pipe()
	w.t.Cleanup(func() { _ = last.Close() })
	answer := make(chan error, 1)
	go func() {
		_, err := w.send(http.MethodPost, w.gateway, "publish/"+w.ns.Name, io.MultiReader(bytes.NewReader(files), rest))
		answer <- err
		_ = rest.Close()
	}()
	return func() error {
		// If this fails, the gateway has answered already.
		_, _ = last.Write(appendPart(nil, &varvepb.PublishPart{Part: &varvepb.PublishPart_Commit{Commit: &varvepb.CommitOptions{}}}))
		_ = last.Close()
		return <-answer
	}
}

func appendPart(body []byte, part *varvepb.PublishPart) []byte {
	encoded, _ := part.MarshalVT() // It fails only for a message that changes meanwhile.
	return append(binary.AppendUvarint(body, uint64(len(encoded))), encoded...)
}
