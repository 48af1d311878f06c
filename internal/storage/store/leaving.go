package store

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

// A shard that has been moved away stays until its lease has ended and the backup has the move. If the store went on counting it as held,
// more would be moved away than should, and then back. So the mover says which shards are leaving. That changes only what the store
// reports, and erases nothing (rule 5).

const (
	kindLeaving = transport.KindStore + 12
	// Any more than this count as held until they are collected, and so do all after a restart.
	maxLeaving = 128 << 10
)

// TellLeaving takes at most MaxAsked names, end to end. It is for level 3, and may be lost.
func (c *Client) TellLeaving(to transport.Peer, names []byte) {
	c.net.Send(to, transport.Calls, kindLeaving, &storepb.Lacks{Format: wireFormat, Names: names})
}

func (s *Store) serveLeaving(_ transport.Peer, request []byte, reply transport.Reply) {
	var told storepb.Lacks
	sound := told.UnmarshalVT(request) == nil && told.Format == wireFormat &&
		len(told.Names)%block.ShardNameBytes == 0 && len(told.Names) <= MaxAsked*block.ShardNameBytes
	if reply != nil {
		reply(transport.Raw(nil), nil)
	}
	if sound {
		s.queueRead(func(transport.Message, error) {}, func() { s.noteLeaving(told.Names) })
	}
}

func (s *Store) noteLeaving(names []byte) {
	if s.enter() != nil {
		return
	}
	defer s.leave()
	h := &s.disk.holdings
	// An index that cannot be read shows in Err.
	_ = s.index.edit(func(e *edit) error {
		for encoded := range slices.Chunk(names, block.ShardNameBytes) {
			name, _ := block.ParseShardName(encoded)
			p, found, err := e.findUnchanged(name)
			if err != nil {
				return err
			}
			if found && p.trashed == 0 && !h.leaving[name] && len(h.leaving) < maxLeaving {
				h.leaving[name] = true
				h.leavingBytes.Add(int64(p.size))
			}
		}
		return nil
	})
}

// noteLeft follows each change of a shard's row, within its edit.
func (h *holdings) noteLeft(name block.ShardName, before, after place) {
	if len(h.leaving) > 0 && (after.trashed != 0 || after == place{}) && h.leaving[name] {
		delete(h.leaving, name)
		h.leavingBytes.Add(-int64(before.size))
	}
}
