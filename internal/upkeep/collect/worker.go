package collect

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

const (
	kindMove   = transport.KindUpkeep + 1
	moveFormat = 2

	// MemoryBytes bounds the blocks on their way to new packs. A pack that needs more has it all, alone.
	MemoryBytes = 128 << 20
	maxMoves    = 64

	// A move may take this long, and the time that its bytes need on a very crowded link.
	moveTimeout        = 20 * time.Second
	slowBytesPerSecond = 2 << 20
)

// worker is a store's side of rule 6: it reads the blocks that a leader names, checks their hashes, and writes
// them as new packs. It decides nothing, and what it writes for a leader that has gone is garbage like any other.
type worker struct {
	packs *packs.Packs
	moves chan call
	// memory is counted and not pooled, so that a node with nothing to move holds none.
	memory *semaphore.Weighted
	arenas poison.Pool
	// These count what it has done, for Worked.
	bytes, batches, shards atomic.Uint64
}

type call struct {
	request []byte
	reply   transport.Reply
}

func newWorker(c Config, p *packs.Packs) *worker {
	w := &worker{packs: p, moves: make(chan call, maxMoves), memory: semaphore.NewWeighted(MemoryBytes)}
	w.arenas.New = func() any { return new(arena.Arena) }
	c.Net.Handle(kindMove, func(_ transport.Peer, request []byte, reply transport.Reply) {
		if reply == nil {
			return
		}
		select {
		case w.moves <- call{request, reply}:
		default:
			reply(nil, errs.New(errs.Overloaded, "the store has too many blocks to move"))
		}
	})
	return w
}

func (w *worker) run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	running := make(chan struct{}, maxMoves)
	for {
		select {
		case <-ctx.Done():
			return
		case t := <-w.moves:
			running <- struct{}{}
			work.Go(func() {
				defer func() { <-running }()
				if moved, err := w.carry(ctx, t.request); err != nil {
					t.reply(nil, errs.From(err, errs.Unavailable))
				} else {
					t.reply(moved, nil)
				}
			})
		}
	}
}

func timeoutFor(move *upkeeppb.Move) time.Duration {
	timeout := moveTimeout
	for _, l := range move.Loads {
		timeout += time.Duration(bytesOf(l.Places)) * time.Second / slowBytesPerSecond
	}
	return timeout
}

// parseMove also returns the memory that the move needs.
func parseMove(memory *arena.Arena, request []byte) (move *upkeeppb.Move, bytes int, err error) {
	move = &upkeeppb.Move{}
	sound, blockBytes := memory.Unmarshal(move, request) == nil && move.Format == moveFormat, uint64(0)
	for _, l := range move.Loads {
		blockBytes += bytesOf(l.Places)
		sound = sound && block.ValidScheme(l.Scheme) && blockBytes <= block.MaxBytes
		if sound {
			bytes += block.CodedBytes(l.Scheme, int(bytesOf(l.Places)))
		}
	}
	if !sound {
		return nil, 0, errs.New(errs.Invalid, "the store got a malformed move, or one of an unknown format")
	}
	return move, bytes, nil
}

func (w *worker) carry(ctx context.Context, request []byte) (*upkeeppb.Moved, error) {
	messages := w.arenas.Get().(*arena.Arena)
	defer w.arenas.Put(messages)
	defer messages.Reset()
	move, bytes, err := parseMove(messages, request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeoutFor(move))
	defer cancel()
	weight := min(int64(bytes), MemoryBytes)
	if err := w.memory.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer w.memory.Release(weight)

	blocks := 0
	for _, l := range move.Loads {
		blocks += len(l.Places)
	}
	wanted := make([]packs.Wanted, 0, blocks)
	buffers := make([][]byte, len(move.Loads))
	for i, l := range move.Loads {
		buffers[i] = recycle.Get(block.CodedBytes(l.Scheme, int(bytesOf(l.Places))))[:0]
		defer recycle.Put(buffers[i])
		rest := buffers[i][:bytesOf(l.Places)]
		w.bytes.Add(uint64(len(rest) + cap(rest)))
		w.shards.Add(uint64(len(l.Places) + block.Width(l.Scheme)))
		for _, place := range l.Places {
			size := place.Block.GetSize()
			wanted, rest = append(wanted, packs.Wanted{Namespace: l.Namespace, Place: place, Into: rest[:size:size]}), rest[size:]
		}
	}
	w.batches.Add(1)
	w.packs.ReadMany(ctx, wanted)
	return w.write(ctx, move, wanted, buffers), nil
}

// written is the memory that one load needs.
type written struct {
	unwritten packs.Unwritten
	pack      blockpb.Pack
	outcome   upkeeppb.Moved_Load
}

// write stores the blocks that were read, which lie in the capacity of their loads' buffers.
func (w *worker) write(ctx context.Context, move *upkeeppb.Move, read []packs.Wanted, buffers [][]byte) *upkeeppb.Moved {
	moved := &upkeeppb.Moved{Format: moveFormat, Loads: make([]*upkeeppb.Moved_Load, len(move.Loads))}
	unwritten := make([]*packs.Unwritten, len(move.Loads))
	room, blocks := make([]written, len(move.Loads)), make([]*blockpb.Block, len(read))
	for i, l := range move.Loads {
		u, pack := &room[i].unwritten, &room[i].pack
		pack.Id, pack.Scheme, pack.Blocks, blocks = l.Id, l.Scheme, blocks[:0], blocks[len(l.Places):]
		*u = packs.Unwritten{Namespace: l.Namespace, Pack: pack, Data: buffers[i], MakesRoom: l.MakesRoom}
		unwritten[i], moved.Loads[i] = u, &room[i].outcome
		for j, r := range read[:len(l.Places)] {
			switch {
			case r.Err != nil:
				moved.Loads[i].Unread = append(moved.Loads[i].Unread, uint32(j))
			case len(moved.Loads[i].Unread) == 0: // It was read into its place.
				u.Data, u.Pack.Blocks = u.Data[:len(u.Data)+len(r.Into)], append(u.Pack.Blocks, r.Place.Block)
			default:
				u.Data, u.Pack.Blocks = append(u.Data, r.Into...), append(u.Pack.Blocks, r.Place.Block)
			}
		}
		u.Enduring, read = !slices.ContainsFunc(pack.Blocks, (*blockpb.Block).GetOverwrites), read[len(l.Places):]
	}
	// Each pack has its own error.
	_ = w.packs.WriteAll(ctx, slices.DeleteFunc(slices.Clone(unwritten), func(u *packs.Unwritten) bool { return len(u.Data) == 0 }))
	for i, u := range unwritten {
		l := moved.Loads[i]
		l.Shards, l.PassedOver, l.Error = u.Pack.Shards, u.Pack.PassedOver, errs.From(u.Err, errs.Unavailable)
	}
	return moved
}
