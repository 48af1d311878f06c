package consensus

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A lone host has a replica of targetGroup, whose fellows the fuzzer plays, and all of bystanderGroup.
const targetGroup, bystanderGroup = 7, 8

type loneHost struct {
	*Host
	t   *testing.T
	fs  vfs.FS
	net *transport.Net
	// recovery says that the next start is one.
	recovery bool
}

func newLoneHost(t *testing.T) *loneHost {
	l := &loneHost{t: t, fs: vfs.NewMem()}
	l.open()
	t.Cleanup(l.close)
	seed := func(b *tables.Batch) { b.Put([]byte(seedKey), &consensuspb.Entry{}) }
	must(t, l.Found(targetGroup, []ReplicaID{id(2), id(1), id(3)}, seed))
	must(t, l.Found(bystanderGroup, []ReplicaID{id(1)}, seed))
	return l
}

func (l *loneHost) open() {
	l.net = transport.New(transport.Config{Self: id(1).Peer(), Address: func(uint32) (string, bool) { return "", false }})
	var err error
	l.Host, err = Open(Config{
		FS: l.fs, Dir: "/meta", Net: l.net, Log: slog.New(slog.DiscardHandler), MaxLogBytes: leastMaxLogBytes, Tick: testTick,
		Recovering: l.recovery,
		Open: func(uint64, *tables.Reader) (Machine, error) {
			return &tally{poison: new(atomic.Uint64), effort: new(atomic.Int64), sum: new(atomic.Uint64)}, nil
		},
	})
	must(l.t, err)
}

func (l *loneHost) close() {
	if l.net.Close(); l.Host != nil {
		must(l.t, l.Close())
	}
}

// checkBystander commits to the other group, which shares the loop, the log and the tables.
func (l *loneHost) checkBystander() {
	l.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Microsecond) {
		done := make(chan error, 1)
		l.Propose(bystanderGroup, []byte("bystander"), func(_ any, err error) { done <- err })
		if err := <-done; err == nil {
			return
		} else if l.stopped() != nil || time.Now().After(deadline) {
			l.t.Fatalf("another group has suffered: %v", err)
		}
	}
}

func (l *loneHost) checkRestart() {
	l.checkBystander()
	l.close()
	l.open()
	l.checkBystander()
}

// raftSample is a message that makes sense to the target as it stands.
func (l *loneHost) raftSample(kind byte) *consensuspb.Message {
	status, _ := l.Status(targetGroup)
	entries := l.log.Reader(targetGroup)
	last, _ := entries.LastIndex()
	lastTerm, _ := entries.Term(last)
	m := &consensuspb.Message{Group: targetGroup, From: uint64(id(2 + int(kind/16%2))), To: uint64(id(1)), Term: status.Term, Index: last, LogTerm: lastTerm}
	members := &consensuspb.Members{Index: 1, Voters: []uint64{uint64(id(1)), uint64(id(2)), uint64(id(3))}}
	types := []raftpb.MessageType{
		raftpb.MsgApp, raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow, raftpb.MsgVoteResp, raftpb.MsgAppResp,
		raftpb.MsgHeartbeatResp, raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgPreVoteResp,
	}
	if int(kind%16) < len(types) {
		m.Type = int32(types[kind%16])
	}
	switch kind % 16 {
	case 0:
		m.Term, m.Commit = m.Term+1, last+1
		m.Entries = []*consensuspb.Entry{{Term: m.Term, Data: []byte("command 1")}, {Term: m.Term, Data: []byte("command 2")}}
	case 1: // It removes a member.
		change := binary.AppendUvarint([]byte{2 << 3, byte(raftpb.ConfChangeRemoveNode), 3 << 3}, uint64(id(3)))
		m.Commit, m.Entries = last+1, []*consensuspb.Entry{{Term: m.Term, Type: int32(raftpb.EntryConfChange), Data: change}}
	case 2:
		m.Commit, m.Idle = last, true
	case 7, 8, 9:
		m.Term++
	case 10:
		m.Nudge = true
	case 11, 12:
		m.Probe = &consensuspb.Probe{Nonce: 1, Plea: kind%16 == 12, Members: members}
	case 13, 14:
		m.Answer = &consensuspb.Answer{Nonce: l.nonce(), Term: m.Term, LastTerm: lastTerm, LastIndex: last, Vouches: kind%16 == 14, Members: members}
	}
	return m
}

// nonce returns that of the target's probes, if it makes any.
func (l *loneHost) nonce() uint64 {
	nonce := make(chan uint64)
	l.inbox.post(func() {
		if q := l.replica(targetGroup).inquiry; q != nil {
			nonce <- q.nonce + q.round
		}
		close(nonce)
	})
	return <-nonce
}

// FuzzRaftMessages plays a replica's fellows. Raft trusts them, so their lies may stop that replica. But its term must
// never go back, and the node's other groups, and the log that they share, must come to no harm.
func FuzzRaftMessages(f *testing.F) {
	f.Add([]byte{0, 2, 1, 0, 7, 8, 10, 11, 13}, []byte{}, []byte{})
	f.Add([]byte{0, 15, 2, 18, 13, 29, 0, 15, 2, 14, 2}, []byte{}, []byte{})
	f.Add([]byte{0, 3, 4}, []byte{}, []byte{1})
	f.Add([]byte{0, 3, 4, 5, 21, 6, 12, 5, 0}, fuzztest.Encode(&consensuspb.Batch{Format: wireFormat, Ping: true}), []byte{})
	f.Add([]byte{0}, fuzztest.Encode(&consensuspb.DigestQuery{Format: wireFormat, Group: targetGroup, Replica: uint64(id(1)), Index: 2}), []byte{})
	f.Fuzz(func(t *testing.T, script, raw, seed []byte) {
		l, term := newLoneHost(t), uint64(0)
		for s := fuzztest.NewScript(slices.Concat(script, fuzztest.Noise(seed, 40)), 100); s.More(); {
			kind := s.Byte()
			if kind%16 == 15 {
				l.recovery = true
				l.checkRestart()
				continue
			}
			m := l.raftSample(kind)
			from := ReplicaID(m.From).Peer()
			for range max(0, int(kind/32)-4) {
				fuzztest.Edit(s, m)
			}
			t.Log(m)
			l.receive(from, fuzztest.Encode(&consensuspb.Batch{Format: wireFormat, Messages: []*consensuspb.Message{m}}), nil)
			l.checkBystander()
			was := term
			if term = l.log.State(targetGroup).Term; term < was {
				t.Fatalf("the term went from %d to %d", was, term)
			}
		}
		answered := make(chan struct{}, 1)
		l.receive(id(2).Peer(), raw, nil)
		l.answerDigest(id(2).Peer(), raw, func(transport.Message, error) { answered <- struct{}{} })
		<-answered
		l.checkRestart()
	})
}

func framedChunk(chunk *consensuspb.SnapshotChunk) []byte {
	payload := fuzztest.Encode(chunk)
	return append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), checksum(payload)), payload...)
}

func (l *loneHost) targetRows() (all *consensuspb.SnapshotChunk) {
	rows := l.db.View(targetGroup)
	defer rows.Close()
	all, cursor := &consensuspb.SnapshotChunk{}, rows.Scan([]byte{1}, []byte{0xff})
	defer cursor.Close()
	for ; cursor.Valid(); cursor.Next() {
		all.Keys, all.Values = append(all.Keys, bytes.Clone(cursor.Key())), append(all.Values, bytes.Clone(cursor.Raw()))
	}
	must(l.t, rows.Err())
	return all
}

// FuzzSnapshotStreams sends a snapshot that is edited before its checksum, or damaged after it. The rows must end as all
// the old or all that were sent, and the node's other groups must come to no harm.
func FuzzSnapshotStreams(f *testing.F) {
	f.Add([]byte{}, []byte{}, []byte{})
	f.Add([]byte{}, []byte{0, 4, 0}, []byte{})
	f.Add([]byte{5, 1, 0}, []byte{}, []byte{0, 200, 0, 1})
	f.Fuzz(func(t *testing.T, headerEdits, chunkEdits, damage []byte) {
		l := newLoneHost(t)
		applied := &consensuspb.Applied{Replica: uint64(id(1)), Index: 50, Term: 3, Voters: []uint64{uint64(id(1)), uint64(id(2)), uint64(id(3))}}
		header := fuzztest.Edited(fuzztest.NewScript(headerEdits, 12), &consensuspb.SnapshotHeader{
			Format: wireFormat, Group: targetGroup, From: uint64(id(2)), Applied: applied,
		})
		if header.Group == bystanderGroup {
			return
		}
		chunk := fuzztest.Edited(fuzztest.NewScript(chunkEdits, 30), &consensuspb.SnapshotChunk{
			Keys: [][]byte{[]byte("a"), []byte("b"), []byte("c")}, Values: [][]byte{{1}, {1, 8, 1}, {1, 8, 2}},
		})
		body := framedChunk(chunk)
		if len(damage) > 0 {
			if body = fuzztest.Damage(fuzztest.NewScript(damage, fuzztest.DamageBytes), body); !slices.ContainsFunc(body, func(b byte) bool { return b != 0 }) {
				return // Nothing at all, and zeros, are sound ways to send no rows.
			}
		}
		body = append(body, framedChunk(&consensuspb.SnapshotChunk{Last: true})...)
		old := l.targetRows()
		var err error
		fuzztest.Bounded(t, maxChunkBytes+32<<20, func() {
			err = l.receiveSnapshot(t.Context(), id(2).Peer(), fuzztest.Encode(header), bytes.NewReader(body), nil)
		})
		got, sent := l.targetRows(), &consensuspb.SnapshotChunk{}
		for i, key := range chunk.Keys {
			if i < len(chunk.Values) && len(key) > 0 && key[0] > 0 {
				sent.Keys, sent.Values = append(sent.Keys, key), append(sent.Values, chunk.Values[i])
			}
		}
		same := func(a, b *consensuspb.SnapshotChunk) bool { return bytes.Equal(fuzztest.Encode(a), fuzztest.Encode(b)) }
		if mayKeep := len(headerEdits) > 0 || err != nil; !same(got, sent) && !(mayKeep && same(got, old)) {
			t.Fatalf("%v was sent, the answer was %v, and the rows are %v", sent, err, got)
		}
		l.checkRestart()
	})
}
