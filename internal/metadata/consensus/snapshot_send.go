package consensus

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	// maxSnapshots may be on their way out of a node at once, and as many on their way in.
	maxSnapshots = 4
	// A stream is a series of chunks: length 4 | CRC 4 | SnapshotChunk.
	chunkHeaderBytes = 8
	chunkBytes       = 64 << 10
	// maxChunkBytes leaves room for a row as large as any command could make.
	maxChunkBytes = 64 << 20
	// stallWait without a chunk ends a stream.
	stallWait       = 30 * time.Second
	maxBackoffTicks = 8 * electionTicks
	// While requests wait for a node, its snapshots together take one part in sendShare of its cores.
	sendShare = 5
	// longestFill is the most that one chunk counts for. More than that was a pause, and no work.
	longestFill = 20 * time.Millisecond
)

// outgoingSnapshot is the state of sending to one follower.
type outgoingSnapshot struct {
	cancel       context.CancelFunc // nil unless a stream is under way
	backoffTicks uint64
	notBefore    uint64 // a tick of the loop
	queuedUntil  uint64 // another: until then it counts as waiting for a slot at either end
	failures     int
	firstWanted  uint64 // the index that was applied when the first was asked for
	// delivered says that one has arrived since the follower last kept pace. dear says that it has needed another,
	// or that this one is larger than the log.
	delivered, dear bool
	pace            pace
	// large says that the last one was larger than the log. Its receiver is settling in until the tick settlesUntil.
	large        bool
	settlesUntil uint64
}

func (s *outgoingSnapshot) stop() {
	if s.cancel != nil {
		s.cancel()
	}
}

func (r *replica) cancelSnapshots() {
	for _, f := range r.followers {
		f.snapshot.stop()
	}
}

// sendSnapshot streams the rows in place of Raft's message. If it cannot just now, Raft asks again after a heartbeat.
func (r *replica) sendSnapshot(m *raftpb.Message) {
	h, l, to, term := r.host, &r.host.loop, ReplicaID(m.GetTo()), m.GetTerm()
	if !r.leads() {
		return
	}
	s := &r.follower(to).snapshot
	if s.cancel != nil {
		return
	}
	if l.sending >= maxSnapshots || l.ticks < s.notBefore {
		if l.ticks >= s.notBefore {
			s.queuedUntil = l.ticks + electionTicks
		}
		r.raft.ReportSnapshot(uint64(to), raft.SnapshotFailure)
		return
	}
	if index := m.GetSnapshot().GetMetadata().GetIndex(); r.wanted.Load() == 0 {
		r.wanted.Store(index)
	}
	ctx, cancel := context.WithCancel(h.ctx)
	s.cancel, s.dear, s.large = cancel, s.delivered, false
	s.pace.snapshotBegins(l.ticks, h.config.MaxLogBytes)
	s.firstWanted = cmp.Or(s.firstWanted, r.applied.Load())
	firstWanted := s.firstWanted
	l.sending++
	go func() {
		var index uint64
		var err error
		status, _ := h.Status(r.group)
		learner := !slices.Contains(status.Voters, to)
		// A voter cannot wait for a checkpoint, which may not commit without it.
		if learner {
			err = r.compareAfter(ctx, firstWanted)
		}
		if err == nil && r.isSentInPieces() {
			index, err = r.sendPieces(ctx, to, r.origin())
		} else if err == nil {
			index, err = r.streamSnapshot(ctx, to, r.origin())
		}
		// The rows may have gone wrong since they were compared, so only a later checkpoint makes the copy a witness.
		if err == nil && learner && h.config.CompareEvery > 0 {
			r.proposeRoutineCheckpoint(func(any, error) {}) // If it is refused, the period brings another.
		}
		if err != nil && ctx.Err() == nil && !errs.Is(err, errs.Overloaded) {
			h.config.Log.Warn("a snapshot was not delivered", "group", r.group, "to", to, "error", err)
		}
		cancel()
		h.inbox.post(func() {
			l.sending--
			s.cancel = nil
			r.do(func() { r.snapshotEnded(s, to, term, index, err) })
		})
	}()
}

func (r *replica) snapshotEnded(s *outgoingSnapshot, to ReplicaID, term, index uint64, err error) {
	if r.term != term || !r.leads() {
		return
	}
	r.rouse()
	if err != nil {
		s.pace.snapshotFails(err)
		s.backoffTicks = min(2*s.backoffTicks+1, maxBackoffTicks)
		if errs.Is(err, errs.Overloaded) {
			s.backoffTicks, s.queuedUntil = heartbeatTicks, r.host.loop.ticks+electionTicks
		} else {
			s.failures++
		}
		s.notBefore = r.host.loop.ticks + s.backoffTicks
		r.raft.ReportSnapshot(uint64(to), raft.SnapshotFailure)
		return
	}
	s.backoffTicks, s.delivered, s.pace.stretched = 0, true, s.dear
	s.beginSettling(r.host.loop.ticks)
	r.follower(to).silentTicks = 0
	// The end of the stream says what the follower's own response would: it durably has all up to index.
	r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(to)), To: new(uint64(r.id)), Term: &term, Index: &index})
	r.raft.ReportSnapshot(uint64(to), raft.SnapshotFinish)
}

func (r *replica) snapshotIsLarge(to ReplicaID) {
	if f := r.followers[to]; f != nil {
		f.snapshot.dear, f.snapshot.large = true, true
	}
}

// streamSnapshot returns the index that the follower has reached.
func (r *replica) streamSnapshot(ctx context.Context, to ReplicaID, origin uint64) (uint64, error) {
	if err := r.mayBeSource(); err != nil {
		return 0, err
	}
	rows, err := r.host.View(r.group)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	header, err := r.snapshotHeader(rows, to, origin)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body := &chunker{rows: rows, cursor: rows.Scan([]byte{1}, []byte{0xff}), stall: time.AfterFunc(stallWait, cancel)}
	body.rest = func(worked time.Duration) error { return r.host.restFromSending(ctx, worked) }
	body.smallBytes, body.large = r.host.config.MaxLogBytes, sync.OnceFunc(func() { r.host.inbox.post(func() { r.snapshotIsLarge(to) }) })
	defer body.cursor.Close()
	defer body.stall.Stop()
	response, err := r.host.config.Net.Stream(ctx, to.Peer(), kindSnapshot, header, body)
	if err != nil {
		return 0, err
	}
	_, err = io.Copy(io.Discard, response)
	return header.Applied.Index, errors.Join(err, response.Close())
}

func (r *replica) snapshotHeader(rows *tables.Reader, to ReplicaID, origin uint64) (*consensuspb.SnapshotHeader, error) {
	applied := &consensuspb.Applied{}
	if !rows.Get([]byte(appliedKey), applied) || applied.Replica != uint64(r.id) {
		return nil, errors.Join(rows.Err(), errors.New("the rows are no longer this replica's"))
	}
	applied.Replica = uint64(to)
	return &consensuspb.SnapshotHeader{
		Format: wireFormat, Group: r.group, From: uint64(r.id), Applied: applied, Starts: r.host.startsOf(applied), Origin: origin,
	}, nil
}

// restFromSending keeps a move from spoiling the commits of a small machine (journal 68).
func (h *Host) restFromSending(ctx context.Context, worked time.Duration) error {
	if h.inFlight.requests.Load() == 0 || runtime.NumCPU() >= sendShare {
		return nil
	}
	return h.restFromMoving(ctx, worked)
}

func (h *Host) restFromMoving(ctx context.Context, worked time.Duration) error {
	return h.sendPacer.book(ctx, min(worked, longestFill)*sendShare/time.Duration(runtime.NumCPU()))
}

// chunker reads rows as a stream of chunks, holding one at a time.
type chunker struct {
	rows   *tables.Reader
	cursor *tables.Cursor
	stall  *time.Timer
	rest   func(worked time.Duration) error
	unread []byte
	ended  bool
	// large is called when smallBytes have been used up.
	smallBytes int64
	large      func()
	// These are used again for each chunk.
	chunk          consensuspb.SnapshotChunk
	arena, encoded []byte
}

func (c *chunker) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.ended {
			return 0, io.EOF
		}
		began := time.Now()
		if err := c.fill(); err != nil {
			return 0, err
		}
		if err := c.rest(time.Since(began)); err != nil {
			return 0, err
		}
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *chunker) fill() error {
	c.stall.Reset(stallWait)
	chunk := &c.chunk
	chunk.Keys, chunk.Values, c.arena = chunk.Keys[:0], chunk.Values[:0], c.arena[:0]
	for ; c.cursor.Valid() && len(c.arena) < chunkBytes; c.cursor.Next() {
		chunk.Keys, chunk.Values = append(chunk.Keys, c.keep(c.cursor.Key())), append(chunk.Values, c.keep(c.cursor.Raw()))
	}
	if c.smallBytes -= int64(len(c.arena)); c.smallBytes < 0 {
		c.large()
	}
	chunk.Last = !c.cursor.Valid()
	if err := c.rows.Err(); err != nil {
		return err
	}
	size := chunkHeaderBytes + chunk.SizeVT()
	c.encoded = slices.Grow(c.encoded[:0], size)
	encoded := c.encoded[:size]
	payload := encoded[chunkHeaderBytes:]
	if _, err := chunk.MarshalToSizedBufferVT(payload); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(encoded, uint32(len(payload)))
	binary.LittleEndian.PutUint32(encoded[4:], checksum(payload))
	c.unread, c.ended = encoded, chunk.Last
	return nil
}

func (c *chunker) keep(b []byte) []byte {
	c.arena = append(c.arena, b...)
	return c.arena[len(c.arena)-len(b):]
}

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }
