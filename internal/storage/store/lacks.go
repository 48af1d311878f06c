package store

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

const (
	kindLacks = transport.KindStore + 8
	// MaxAsked bounds the names of one call of Lacks.
	MaxAsked = 4096
)

// lacks reports whether a Get would find no shard. One in the trash still reads, and so is not lacking.
// It reads none of the shard's bytes: that is scrubbing's work.
func (s *Store) lacks(f *finder, name block.ShardName) (bool, error) {
	p, found, err := f.find(name)
	if err != nil {
		return false, err
	}
	if !found {
		p = place{kind: kindFile} // A large shard outlives the loss of its row.
	}
	present, err := s.has(name, p)
	return err == nil && !present, err
}

// has is holds for a row that may be out of date, since its record may have moved after it was read.
func (s *Store) has(name block.ShardName, p place) (bool, error) {
	present, err := s.disk.holds(name, p)
	if err != nil || present || p.kind == kindFile {
		return present, err
	}
	again, found, err := s.lookUp(name)
	return found && again.at != p.at, err
}

func (s *Store) serveLacks(_ transport.Peer, request []byte, reply transport.Reply) {
	s.queueRead(reply, func() {
		var asked storepb.Lacks
		if asked.UnmarshalVT(request) != nil || asked.Format != wireFormat ||
			len(asked.Names)%block.ShardNameBytes != 0 || len(asked.Names) > MaxAsked*block.ShardNameBytes {
			reply(nil, errs.New(errs.Invalid, "the store got a malformed list of names, or one of an unknown format"))
			return
		}
		if err := s.enter(); err != nil {
			reply(nil, err)
			return
		}
		defer s.leave()
		f, slice := s.index.finder(), background.Slice{}
		defer f.close()
		answer := &storepb.Lacking{Format: wireFormat}
		for encoded := range slices.Chunk(asked.Names, block.ShardNameBytes) {
			name, _ := block.ParseShardName(encoded)
			slice.GiveWay()
			lacking, err := s.lacks(&f, name)
			if span := takeSpan(&asked); err == nil && !lacking && asked.Sound {
				lacking, err = s.corrupt(name, span)
			}
			if err != nil {
				reply(nil, coded(err))
				return
			}
			if lacking {
				answer.Names = append(answer.Names, encoded...)
			}
		}
		reply(answer, nil)
	})
}

// Lacks returns those of some names, encoded end to end, that a store has no shard for. An error says nothing of any.
func (c *Client) Lacks(ctx context.Context, on transport.Peer, names []byte) ([]byte, error) {
	return c.askLacks(ctx, on, &storepb.Lacks{Format: wireFormat, Names: names})
}

func (c *Client) askLacks(ctx context.Context, on transport.Peer, asked *storepb.Lacks) ([]byte, error) {
	response, err := c.net.Call(ctx, on, transport.Calls, kindLacks, asked)
	if err != nil {
		return nil, err
	}
	var answer storepb.Lacking
	if err := parseAnswer(response, &answer); err != nil {
		return nil, err
	}
	if len(answer.Names)%block.ShardNameBytes != 0 {
		return nil, errors.New("a store has listed a malformed name")
	}
	return answer.Names, nil
}
