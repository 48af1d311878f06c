package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/backuppb"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
	"github.com/tidewater-imaging/varve/proto/storepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
	"github.com/tidewater-imaging/varve/proto/witnesspb"
)

func crc32c(sum uint32, data []byte) uint32 {
	return crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), data)
}

// record is how a greeting and a small file are framed.
func record(format byte, encoded []byte) []byte {
	framed := append([]byte{format}, encoded...)
	return binary.BigEndian.AppendUint32(framed, crc32c(0, framed))
}

// reach says what a request may do to a node, however it has been edited.
type reach int

const (
	reads   reach = iota // nothing
	writes               // it adds to what the node has, and takes nothing away
	governs              // peers are trusted with it: it may stop a replica, erase a shard or change the map
)

// peerRequest is a sound request of one kind. A stream has a body, and one with a path goes by plain HTTP.
type peerRequest struct {
	kind    transport.Kind
	reach   reach
	message fuzztest.Message
	body    []byte
	path    string
}

// stranger is a peer that has learnt enough of a yard to make requests that mean something.
type stranger struct {
	net   *transport.Net
	m     *cluster.Map
	ns    *clusterpb.Namespace
	place *blockpb.Place
}

func (y *yard) stranger(t *testing.T) *stranger {
	maps := cluster.NewCache()
	s := &stranger{net: transport.New(transport.Config{
		ClusterID: y.id, Self: transport.Peer{Node: 9, Incarnation: 1}, Dial: y.dial,
		Address: func(node uint32) (string, bool) { return maps.Map().Node(node).GetAddress(), true },
	})}
	t.Cleanup(s.net.Close)
	maps.Merge(membership.NewGreeter(y.dial).GreetAll(t.Context(), []string{"n1:1"}, &membershippb.Greeting{ClusterId: y.id})[0].GetDelta())
	s.m, s.ns = maps.Map(), maps.Map().Namespace("tiles")
	answer, _, err := route.NewClient(s.net, maps).Query(t.Context(), s.ns, &pb.Query{Op: &pb.Query_Locate{Locate: &pb.Locate{Path: "a", Length: 1}}})
	check(t, err)
	s.place = answer.Located.Places[0]
	check(t, s.ask(t.Context(), peerRequest{kind: transport.KindBackup}, fuzztest.Encode(backedUpEntry())))
	return s
}

func (s *stranger) storeRequests() []peerRequest {
	const kind = transport.KindStore
	pack, id := s.place.Pack.CloneVT(), &blockpb.PackId{Lease: s.place.Pack.Id.Lease, Writer: 9}
	pack.Blocks = []*blockpb.Block{s.place.Block}
	name, fresh := block.NameOf(s.ns.Id, pack, pack.Shards[0]).Append(nil), block.NameShard(s.ns.Id, id, 0).Append(nil)
	data := []byte("a shard")
	sums, get := binary.LittleEndian.AppendUint32(nil, crc32c(crc32c(0, fresh), data)), &storepb.Get{Format: 2, Name: name, Offset: 5, Length: 100}
	header := slices.Concat([]byte("\xd6VRV\x01\x01\x07\x00\x00\x00"), fresh)
	records := slices.Concat(binary.LittleEndian.AppendUint32(header, crc32c(0, header)), sums, data, make([]byte, len(header)+4))
	job := &repairpb.Job{Pack: pack, Places: []uint32{0}, Shards: []*blockpb.Shard{{Node: 1, Incarnation: 1, Replacement: id}}}
	load := &upkeeppb.Move_Load{Namespace: s.ns.Id, Id: id, Scheme: pack.Scheme, Places: []*blockpb.Place{s.place, s.place.CloneVT()}}
	return []peerRequest{
		{kind: kind, reach: writes, message: &storepb.Put{Format: 2, Name: fresh, Records: records}},
		{kind: kind + 1, message: get},
		{kind: kind + 2, reach: writes, message: &storepb.Put{Format: 2, Name: fresh, Size: 7}, body: slices.Concat(sums, data)},
		{kind: kind + 3, message: get, body: []byte{}},
		{kind: kind + 4, message: &storepb.List{Format: 2, Name: name, Limit: 5}},
		{kind: kind + 5, message: &storepb.GetMany{Format: 2, Gets: []*storepb.Get{get, get}}},
		{kind: kind + 8, message: &storepb.Lacks{Format: 2, Names: slices.Concat(name, fresh)}},
		{kind: kind + 12, message: &storepb.Lacks{Format: 2, Names: slices.Concat(name, fresh)}},
		{kind: transport.KindUpkeep, reach: governs, message: &upkeeppb.EraseOrder{Format: 1, Names: fresh}},
		{kind: transport.KindUpkeep + 1, reach: writes, message: &upkeeppb.Move{Format: 2, Loads: []*upkeeppb.Move_Load{load}}},
		{kind: transport.KindRepair, reach: writes, message: &repairpb.Batch{Format: 1, Namespace: s.ns.Id, Jobs: []*repairpb.Job{job}}},
	}
}

func (s *stranger) requests() []peerRequest {
	group, replica, from := s.ns.Id, s.ns.Replicas[0], uint64(9<<40|1<<24|1)
	heartbeat := &consensuspb.Message{Group: group, From: from, To: replica, Type: 8, Term: 1, Probe: &consensuspb.Probe{Nonce: 1}}
	snapshot := &consensuspb.SnapshotHeader{Format: 1, Group: group, From: from, Applied: &consensuspb.Applied{Replica: replica, Index: 1}}
	note := &consensuspb.Note{Group: group, Term: 2, LastTerm: 2, LastIndex: 3, Starts: []*consensuspb.Start{{Node: 9, Incarnation: 1, Number: 5}}}
	delta, doubt := s.m.Since(0).CloneVT(), &membershippb.Doubt{Node: 1, Incarnation: 1}
	delta.Epoch++
	newcomer := &clusterpb.Node{Name: "n2", Zone: "z", Address: "n2:1", DiskId: "d", Store: true}
	advance, describe := &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}}
	return append(s.storeRequests(), []peerRequest{
		{kind: transport.KindConsensus, reach: governs, message: &consensuspb.Batch{Format: 1, Messages: []*consensuspb.Message{heartbeat}}},
		{kind: transport.KindConsensus + 1, reach: governs, message: snapshot, body: []byte{}},
		{kind: transport.KindConsensus + 8, message: &consensuspb.DigestQuery{Format: 1, Group: group, Replica: replica, Index: 2}},
		{kind: transport.KindMeta, reach: governs, message: &metapb.Request{Group: group, Body: fuzztest.Encode(advance)}},
		{kind: transport.KindMeta + 1, message: &metapb.Request{Group: group, Body: fuzztest.Encode(describe)}},
		{kind: transport.KindMeta + 1, message: &metapb.Request{Group: cluster.RootGroup, Body: fuzztest.Encode(&metapb.MapQuery{Since: 1})}},
		{kind: transport.KindFleet + 1, message: &metapb.Request{}},
		{kind: transport.KindMembership, reach: governs, message: &membershippb.Ping{Epoch: delta.Epoch, Delta: delta}},
		{kind: transport.KindMembership + 1, message: &membershippb.Ping{Epoch: 1}},
		{kind: transport.KindMembership + 2, reach: writes, message: doubt},
		{kind: transport.KindMembership + 3, message: doubt},
		{kind: transport.KindAudit, message: &metapb.Request{Group: group}, body: []byte{}},
		{kind: transport.KindWitness, reach: writes, message: &witnesspb.Visit{Mark: &witnesspb.Mark{Run: 5, Count: 1}}},
		{kind: transport.KindWitness + 1, reach: governs, message: &witnesspb.GiveUp{Node: 1}},
		{kind: transport.KindWitness + 2, message: &witnesspb.Absent{Nodes: []uint32{1}}},
		{kind: transport.KindReplicas, message: &clusterpb.LoadReport{Surge: true, Rates: []*clusterpb.Rate{{Namespace: s.ns.Id, PerSecond: 5000}}}},
		{kind: transport.KindFleet, message: &metapb.Request{}},
		{path: membership.GreetPath, reach: governs, message: &membershippb.Greeting{ClusterId: s.m.ClusterID(), Caller: &membershippb.Whereabouts{Node: 2}}},
		{path: membership.JoinPath, reach: governs, message: &membershippb.Application{ClusterId: s.m.ClusterID(), Formats: node.Formats(), Join: &clusterpb.Join{Node: newcomer}}},
		{kind: transport.KindMeta + 2, message: &metapb.Request{Group: group}},
		{kind: transport.KindMeta + 3, message: &metapb.Request{}},
		{kind: transport.KindMeta + 8, message: &metapb.Request{}},
		{kind: transport.KindMeta + 4, reach: governs, message: &metapb.Request{Group: group, Body: fuzztest.Encode(&metapb.Withdrawal{Replica: replica, Snapshot: "gone"})}},
		{kind: transport.KindMeta + 5, message: &metapb.Motion{Group: group, Replica: replica, Index: 2, Query: fuzztest.Encode(describe), DueWork: 1}},
		{kind: transport.KindConsensus + 2, reach: governs, message: &consensuspb.Notes{Notes: []*consensuspb.Note{note}}},
		{kind: transport.KindMeta + 14, message: &metapb.Request{Group: group}},
		{kind: transport.KindMembership + 5, message: &membershippb.Ping{}},
		{kind: transport.KindMembership + 4, message: &membershippb.Ping{Epoch: 1}},
		{kind: transport.KindSalvage, reach: governs, message: &fleetpb.Survey{Group: cluster.RootGroup, Era: 2, Epoch: 1}},
		{kind: transport.KindSalvage + 1, reach: governs, message: &clusterpb.BeginEra{Map: s.m.Since(0), Replica: replica, Era: 2}},
		{kind: transport.KindLimp, message: &fleetpb.Pace{Worried: true}},
		{kind: transport.KindFleet + 2, message: &fleetpb.Reach{Disks: []uint32{1<<16 | 1}}},
		{kind: transport.KindFleet + 15, message: &fleetpb.LevelQuery{Require: 1}},
		{kind: transport.KindBackup, reach: writes, message: backedUpEntry()},
		{kind: transport.KindBackup + 1, message: &backuppb.Fetch{Group: backedUpGroup, File: 1}},
		{kind: transport.KindBackup + 2, reach: governs, message: &backuppb.Marks{Marks: []*backuppb.Mark{{Group: group}, {Group: group, Index: 2}}}},
		{kind: transport.KindConsensus + 3, reach: governs, message: &consensuspb.Notes{Notes: []*consensuspb.Note{note}}},
		{kind: transport.KindReplicas + 1, message: &fleetpb.Sizes{Sizes: []*fleetpb.Size{{Namespace: s.ns.Id, Bytes: 1 << 30}}}},
		{kind: transport.KindConsensus + 9, message: &consensuspb.Urge{Group: group}},
		{kind: transport.KindConsensus + 10, reach: governs, message: &consensuspb.CopyStep{Header: snapshot, Pieces: 1}, body: []byte{}},
		{kind: transport.KindMeta + 13, message: &metapb.Elections{Elections: []*metapb.Election{{Group: group, Leader: from, Former: replica}}}},
	}...)
}

const peerRequests, backedUpGroup = 52, 5

// backedUpEntry has a record with one empty entry, for a namespace that the yard lacks.
func backedUpEntry() *backuppb.Parcel {
	body := []byte{1, 0}
	for _, number := range []uint64{backedUpGroup, 1, 2, 1} {
		body = binary.LittleEndian.AppendUint64(body, number)
	}
	body = append(body, 0)
	frame := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(8+len(body))), crc32c(0, body))
	return &backuppb.Parcel{Items: []*backuppb.Item{{Group: backedUpGroup, Record: append(frame, body...)}}, Verify: true}
}

func (s *stranger) ask(ctx context.Context, r peerRequest, encoded []byte) error {
	to := transport.Peer{Node: 1}
	if r.body == nil {
		_, err := s.net.Call(ctx, to, transport.Calls, r.kind, transport.Raw(encoded))
		return err
	}
	stream, err := s.net.Stream(ctx, to, r.kind, transport.Raw(encoded), bytes.NewReader(r.body))
	if err == nil {
		_, err = io.Copy(io.Discard, stream)
		err = errors.Join(err, stream.Close())
	}
	return err
}

// endsSoon keeps within the ten seconds that the engine gives an input.
func (p *process) endsSoon() bool {
	select {
	case <-p.ended:
		return true
	case <-time.After(8 * time.Second):
		return false
	}
}

func TestEveryKindOfPeerRequestIsFuzzed(t *testing.T) {
	y := &yard{}
	defer y.close()
	s := y.build(t, client.Stripe{}, "n1").stranger(t)
	requests := s.requests()
	if len(requests) != peerRequests {
		t.Fatalf("there are %d requests", len(requests))
	}
	for kind := range 256 {
		for _, body := range [][]byte{nil, {}} {
			served := !errors.Is(s.ask(t.Context(), peerRequest{kind: transport.Kind(kind), body: body}, []byte{0xff}), transport.ErrNotSent)
			fuzzed := slices.ContainsFunc(requests, func(r peerRequest) bool { return r.path == "" && int(r.kind) == kind && r.body == nil == (body == nil) })
			if served != fuzzed {
				t.Errorf("kind %d, as a stream %v: served is %v, and fuzzed is %v", kind, body != nil, served, fuzzed)
			}
		}
	}
}

// FuzzPeerRequests gives every handler of a whole node edited requests. No read may then give a wrong byte. Each must be
// answered, and reads must still work. But a kind that peers are trusted with may stop reads, or end the node before it answers.
func FuzzPeerRequests(f *testing.F) {
	for which := range uint8(peerRequests) {
		f.Add(which, []byte{}, []byte{})
		f.Add(which, []byte{which, 6, 3}, []byte{})
	}
	lend := fuzzYard(f)
	f.Fuzz(func(t *testing.T, which uint8, edits, suffix []byte) {
		lend(t, func(y *yard) bool {
			s := y.stranger(t)
			r := s.requests()[which%peerRequests]
			message := fuzztest.Edited(fuzztest.NewScript(edits, 18), r.message)
			t.Log(r.kind, r.path, message)
			encoded, err := append(fuzztest.Encode(message), suffix...), error(nil)
			if r.path == "" && len(edits) > 0 { // A handler must also bear a message that wants no answer.
				s.net.Send(transport.Peer{Node: 1}, transport.Calls, r.kind, transport.Raw(encoded))
			}
			if r.path != "" {
				post, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+y.ports["n1:1"]+r.path, bytes.NewReader(record(1, encoded)))
				response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(post)
				y.checkCalm(t)
				check(t, err)
				check(t, response.Body.Close())
			} else if err = s.ask(t.Context(), r, encoded); err != nil {
				y.checkCalm(t)
				unanswered, sound := errs.Code(err) == "", len(edits)+len(suffix) == 0
				if r.reach == governs && unanswered && !y.nodes[0].endsSoon() || r.reach != governs && (unanswered || sound) {
					t.Fatalf("the answer is %v", err)
				}
			}
			if r.reach != governs {
				check(t, y.read(t.Context(), t, ""))
			} else {
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				_ = y.read(ctx, t, "s")
			}
			return r.reach == reads || errs.Is(err, errs.Invalid)
		})
	})
}
