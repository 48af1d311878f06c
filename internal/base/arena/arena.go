// Package arena decodes the messages of a commit's path into memory that is used again, so that they cost no allocation.
//
// A message that an arena has made, and each list of messages in it, lives until Reset. Clone what must last longer.
// Unless it is Brief, strings and bytes stay valid for ever: they point into a copy of the encoding, which is left to the garbage collector.
// The result is always what the generated decoder would give, since that takes every field which is not named here.
package arena

import (
	"bytes"

	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Small encodings are copied into chunks of this size.
const chunkBytes = 8 << 10

// An arena uses at most so many Bytes again.
const mostBriefBytes = 256 << 10

// Message is one that has generated code.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Arena is for one goroutine at a time. Its zero value is ready, and a nil one decodes as the generated code does.
type Arena struct {
	// Brief has the strings and bytes of entries and files end with Reset too.
	Brief bool

	// Its user may make these too.
	Files    Slab[pb.File]
	Versions Lists[pb.Version]
	Changed  Lists[pb.Changed]
	Strings  Slab[string]
	Places   Lists[blockpb.Place]

	commands Lists[pb.Command]
	requests Slab[varvepb.RequestId]
	batches  Slab[batchOp]
	commits  Slab[commitOp]
	swaps    Slab[swapOp]
	options  Slab[varvepb.CommitOptions]
	logged   Lists[pb.Change]
	changes  Slab[varvepb.Change]
	puts     Slab[putOp]
	numbers  Slab[uint64]
	packs    Lists[blockpb.Pack]
	packIDs  Lists[blockpb.PackId]
	schemes  Slab[varvepb.Scheme]
	shards   Lists[blockpb.Shard]
	blocks   Lists[blockpb.Block]
	parts    parts

	loads      Lists[upkeeppb.Move_Load]
	movedLoads Lists[upkeeppb.Moved_Load]

	maps  smallMaps
	chunk []byte
	brief []byte
	into  into
}

// Reset ends the life of every message that the arena has made.
func (a *Arena) Reset() {
	a.Files.Reset()
	a.Versions.Reset()
	a.Changed.Reset()
	a.Strings.Reset()
	a.maps.reset()
	a.commands.Reset()
	a.requests.Reset()
	a.batches.Reset()
	a.commits.Reset()
	a.swaps.Reset()
	a.options.Reset()
	a.logged.Reset()
	a.changes.Reset()
	a.puts.Reset()
	a.numbers.Reset()
	a.packs.Reset()
	a.packIDs.Reset()
	a.schemes.Reset()
	a.shards.Reset()
	a.blocks.Reset()
	a.Places.Reset()
	a.loads.Reset()
	a.movedLoads.Reset()
	a.parts.reset()
	poison.Fill(a.brief)
	a.into, a.brief = into{}, a.brief[:0]
}

// Unmarshal is m.UnmarshalVT, with the parts of m in the arena.
func (a *Arena) Unmarshal(m Message, data []byte) error {
	if a == nil {
		return m.UnmarshalVT(data)
	}
	switch m := m.(type) {
	case *pb.Entry:
		return entry(m, a.keepBriefly(data))
	case *pb.Command:
		return a.command(m, a.keep(data))
	case *varvepb.PublishPart:
		return a.part(m, a.keep(data))
	case *pb.Contents:
		return a.contents(m, a.keep(data))
	case *upkeeppb.Move:
		return a.move(m, a.keep(data))
	case *upkeeppb.Moved:
		return a.moved(m, data)
	case *pb.File:
		return a.file(m, a.keepBriefly(data))
	case *pb.Changed:
		return ChangedInPlace(m, a.keepBriefly(data))
	}
	return m.UnmarshalVT(data)
}

// UnmarshalCommand decodes that of an entry whose bytes will not change, and spares them a copy.
func (a *Arena) UnmarshalCommand(m *pb.Command, of *pb.Entry) error { return a.command(m, of.Command) }

// Into returns m for a caller of UnmarshalVT, such as the tables, which then decodes as Unmarshal does. It serves until the next call.
func (a *Arena) Into(m Message) Message {
	if a == nil {
		return m
	}
	a.into = into{m, a}
	return &a.into
}

type into struct {
	Message
	arena *Arena
}

func (i *into) UnmarshalVT(data []byte) error { return i.arena.Unmarshal(i.Message, data) }

// Bytes returns so many, of arbitrary content, that live until Reset.
func (a *Arena) Bytes(n int) []byte {
	if n > mostBriefBytes {
		return make([]byte, n)
	}
	if n > cap(a.brief)-len(a.brief) {
		a.brief = make([]byte, 0, min(max(2*cap(a.brief), n, chunkBytes), mostBriefBytes))
	}
	used := len(a.brief)
	a.brief = a.brief[:used+n]
	return a.brief[used : used+n : used+n]
}

func (a *Arena) keepBriefly(data []byte) []byte {
	if a.Brief {
		return append(a.Bytes(len(data))[:0], data...)
	}
	return a.keep(data)
}

// keep returns a copy that is never written again.
func (a *Arena) keep(data []byte) []byte {
	if len(data) > cap(a.chunk)-len(a.chunk) {
		if len(data) > chunkBytes/4 {
			return bytes.Clone(data)
		}
		a.chunk = make([]byte, 0, chunkBytes)
	}
	a.chunk = append(a.chunk, data...)
	return a.chunk[len(a.chunk)-len(data):]
}
