package store

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

const (
	kindGetMany = transport.KindStore + 5
	maxGets     = 1024
	// To read and send a gap of joinedGapBytes costs about as much as another read does.
	joinedGapBytes = 2 << 10
)

// Range is a part of a shard, of at most SmallBytes, and where it goes.
type Range struct {
	Name   block.ShardName
	Offset int
	Into   []byte
	// Bare has StartGet fetch no sums, and so check nothing. It is for a caller that knows the hash.
	Bare bool
	// Filled is set by GetMany if the store has given every byte.
	Filled bool
}

// GetMany fills what it can of many small ranges, in few calls, each of which gets that timeout. It checks
// nothing, and does not say why one failed: it is for a caller that knows the hashes, and has Get to fall back on.
// Ranges that follow each other in one shard are fetched as one.
func (c *Client) GetMany(ctx context.Context, from transport.Peer, ranges []Range, timeout time.Duration) {
	for len(ranges) > 0 {
		request, getOf := planGets(ranges)
		asking, cancel := context.WithTimeout(ctx, timeout)
		response, err := c.net.Call(asking, from, transport.Calls, kindGetMany, request)
		cancel()
		var answer storepb.ManyPieces
		if err != nil || answer.UnmarshalVTUnsafe(response) != nil || answer.Format != wireFormat || len(answer.Pieces) != len(request.Gets) {
			return
		}
		for i, g := range getOf {
			data := answer.Pieces[g].Data
			given := copy(ranges[i].Into, data[min(len(data), ranges[i].Offset-int(request.Gets[g].Offset)):])
			ranges[i].Filled = given == len(ranges[i].Into)
		}
		recycle.Put(response)
		ranges = ranges[len(getOf):]
	}
}

// planGets fits the first ranges into one call, and says which of its Gets holds each.
func planGets(ranges []Range) (request *storepb.GetMany, getOf []int) {
	request = &storepb.GetMany{Format: wireFormat}
	bytes, end := 0, 0
	var gets arena.Slab[storepb.Get]
	var names []byte
	for i, r := range ranges {
		joins := i > 0 && r.Name == ranges[i-1].Name && r.Offset >= end && r.Offset-end < joinedGapBytes
		if !joins {
			end = r.Offset
		}
		more := r.Offset + len(r.Into) - end
		bytes += more
		if i > 0 && (bytes > SmallBytes || len(request.Gets) == maxGets) {
			break
		}
		if !joins {
			get := gets.New()
			names = r.Name.Append(names)
			get.Name, get.Offset, request.Gets = names[len(names)-block.ShardNameBytes:], uint32(r.Offset), append(request.Gets, get)
		}
		request.Gets[len(request.Gets)-1].Length += uint32(more)
		getOf, end = append(getOf, len(request.Gets)-1), end+more
	}
	return request, getOf
}

func (s *Store) serveGetMany(_ transport.Peer, request []byte, reply transport.Reply) {
	s.queueRead(reply, func() {
		var asked storepb.GetMany
		err, bytes := asked.UnmarshalVTUnsafe(request), 0
		for _, get := range asked.Gets {
			bytes += int(get.Length)
		}
		if err != nil || asked.Format != wireFormat || len(asked.Gets) > maxGets || bytes > SmallBytes {
			reply(nil, errs.New(errs.Invalid, "the store got a malformed list of ranges, or one of an unknown format"))
			return
		}
		if err := s.enter(); err != nil {
			reply(nil, err)
			return
		}
		defer s.leave()
		buffer := recycle.Get(bytes)
		defer recycle.Put(buffer) // reply has encoded it by then
		reply(s.getMany(asked.Gets, buffer), nil)
	})
}

// getMany leaves out what it cannot read.
func (s *Store) getMany(gets []*storepb.Get, buffer []byte) *storepb.ManyPieces {
	f := s.index.finder()
	defer f.close()
	answer, memory := &storepb.ManyPieces{Format: wireFormat, Pieces: make([]*storepb.Pieces, len(gets))}, make([]storepb.Pieces, len(gets))
	names := make([]block.ShardName, len(gets))
	for i, get := range gets {
		names[i], _ = block.ParseShardName(get.Name)
	}
	for i, name := range names {
		if i%fetchedAtOnce == 0 {
			s.index.recent.expect(names[i:min(i+fetchedAtOnce, len(names))])
		}
		get := gets[i]
		answer.Pieces[i] = &memory[i]
		p, found, err := f.find(name)
		if err != nil || !found || int(get.Offset)+int(get.Length) > p.size {
			continue
		}
		if sh, err := s.disk.openAt(name, p); err == nil {
			if sh.readData(buffer[:get.Length], int(get.Offset)) == nil {
				answer.Pieces[i].Data, buffer = buffer[:get.Length], buffer[get.Length:]
			}
			sh.close()
		}
	}
	return answer
}
