package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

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
	// PromptShards are as many as a store can look at in a second or two, though it must seek for each.
	PromptShards = 64
)

// lacks reports whether a shard is gone from the disk. One in the trash still reads, and so is not lacking.
func (s *Store) lacks(q *verifier, name block.ShardName) (bool, error) {
	p, found, err := q.find(name)
	if err != nil {
		return false, err
	}
	if !found {
		p = place{kind: kindFile, size: unknownSize} // A large shard outlives the loss of its row.
	}
	present, err := s.sees(q, name, p)
	return err == nil && !present, err
}

// sees is has for those who will count on the shard, and so goes by the disk and not by memory. What it misses is a fault.
func (s *Store) sees(q *verifier, name block.ShardName, p place) (bool, error) {
	for {
		putting := s.claimed(name) // A large shard gets its row before its file.
		present, err := s.disk.holds(name, p)
		if present {
			present, err = s.glance(q, name, p)
		}
		if present || err != nil {
			return present, err
		}
		again, found, err := s.index.find(name)
		if !found || err != nil {
			return false, err
		}
		if again.at != p.at || again.size != p.size {
			p = again
			continue
		}
		// A segment that is missing was purged before the last start, or its loss is known.
		if !putting && again.trashed == 0 && (p.kind == kindFile || !s.disk.accounts.account(p.at.segment).missing) {
			s.noteUnsound(name, p)
		}
		return false, nil
	}
}

// glance reports whether a record has its whole length, its header and a sound first piece. That is one read, and finds
// a file that is gone, cut, zeros or older than the index. Rot further on is for scrubbing to find.
func (s *Store) glance(q *verifier, name block.ShardName, p place) (bool, error) {
	err := s.readFront(q, name, p)
	if errors.Is(err, fs.ErrNotExist) || errs.Is(err, errs.NotFound) || errs.Is(err, errs.Damaged) {
		return false, s.disk.checkMounted()
	}
	return err == nil, err
}

func (s *Store) readFront(q *verifier, name block.ShardName, p place) (err error) {
	if p.size == unknownSize {
		p.size, err = s.disk.sizeOfLarge(name)
		if err != nil {
			return err
		}
	}
	sh, err := q.files.open(name, p)
	if err != nil {
		return err
	}
	if p.kind == kindFile {
		p.at = position{}
	}
	start := headerBytes + sumsBytes(p.size)
	_, dataBytes := cover(0, max(q.wantedBytes, 1), p.size)
	front, err := q.front(&sh, p, start+dataBytes)
	if err != nil {
		return err
	}
	h, _ := parseHeader(front)
	c := newChecker(name, p.size, 0, front[headerBytes:start])
	if !hasHeader(front, p.at) || h.size != p.size || !c.check(front[start:]) {
		return errs.New(errs.Damaged, "shard %v is corrupt", name)
	}
	q.checkedBytes = dataBytes
	if dataBytes == p.size {
		return nil
	}
	info, err := sh.file.Stat()
	if err == nil && info.Size() < sh.offset+int64(start+p.size) {
		return errs.New(errs.Damaged, "the file of shard %v is cut short", name)
	}
	return err
}

// has is holds for a row that may be out of date, since its record may have moved after it was read.
func (s *Store) has(name block.ShardName, p place) (bool, error) {
	present, err := s.disk.holds(name, p)
	if errs.Code(err) == "" && unreadable(err) {
		return true, s.disk.checkMounted() // Its file is not known to be gone, and must not hide the others.
	}
	if err != nil || present || p.kind == kindFile {
		return present, err
	}
	again, found, err := s.lookUp(name)
	return found && again.at != p.at, err
}

func (s *Store) serveLacks(_ transport.Peer, request []byte, reply transport.Reply) {
	if reply != nil && isRollCall(request) {
		s.answerRollCall(reply)
		return
	}
	s.queueRead(reply, func() {
		var asked storepb.Lacks
		if asked.UnmarshalVTUnsafe(request) != nil || asked.Format != wireFormat ||
			len(asked.Names)%block.ShardNameBytes != 0 || len(asked.Names) > MaxAsked*block.ShardNameBytes {
			reply(nil, errs.New(errs.Invalid, "the store got a malformed list of names, or one of an unknown format"))
			return
		}
		if asked.Listed != nil {
			names := slices.Clone(asked.Names)
			s.withListing(asked.Listed, reply, func(l *listing) {
				answer, err := s.answerByListing(l, names)
				if err != nil {
					reply(nil, err)
					return
				}
				reply(answer, nil)
			})
			return
		}
		if err := s.enter(); err != nil {
			reply(nil, err)
			return
		}
		defer s.leave()
		q, slice := s.verifier(), background.Slice{}
		defer q.close()
		q.later = asked.Names
		answer, lacks := &storepb.Lacking{Format: wireFormat}, s.lacks
		began := time.Now()
		if asked.Sound && asked.Reading != nil {
			lacks = func(q *verifier, name block.ShardName) (bool, error) {
				return s.unsoundIn(asked.Reading, q, name, takeSpan(&asked))
			}
		} else if asked.Sound {
			lacks = func(q *verifier, name block.ShardName) (bool, error) { return s.unsound(q, name, takeSpan(&asked)) }
		}
		for encoded := range slices.Chunk(asked.Names, block.ShardNameBytes) {
			name, _ := block.ParseShardName(encoded)
			slice.GiveWay()
			q.later = q.later[block.ShardNameBytes:]
			lacking, err := lacks(q, name)
			if err != nil {
				reply(nil, coded(err))
				return
			}
			if lacking {
				answer.Names = append(answer.Names, encoded...)
			}
		}
		if rest := s.restAfter(asked.Reading, time.Since(began)); rest > 0 {
			time.AfterFunc(rest, func() { reply(answer, nil) })
			return
		}
		reply(answer, nil)
	})
}

// isRollCall reports whether a question names no shard. It asks only whether this incarnation still serves, and so waits behind no read.
func isRollCall(request []byte) bool {
	var asked storepb.Lacks
	return len(request) < block.ShardNameBytes && asked.UnmarshalVTUnsafe(request) == nil && asked.Format == wireFormat && len(asked.Names) == 0
}

func (s *Store) answerRollCall(reply transport.Reply) {
	if err := s.enter(); err != nil {
		reply(nil, err)
		return
	}
	defer s.leave()
	reply(&storepb.Lacking{Format: wireFormat}, nil)
}

// Lacks returns those of some names, encoded end to end, that a store has no shard for. It reads the start of each.
// An error says nothing of any.
func (c *Client) Lacks(ctx context.Context, on transport.Peer, names []byte) ([]byte, error) {
	return c.askLacks(ctx, on, &storepb.Lacks{Format: wireFormat, Names: names})
}

func (c *Client) askLacks(ctx context.Context, on transport.Peer, asked *storepb.Lacks) ([]byte, error) {
	answer, err := c.callLacks(ctx, on, asked)
	return answer.GetNames(), err
}

func (c *Client) callLacks(ctx context.Context, on transport.Peer, asked *storepb.Lacks) (*storepb.Lacking, error) {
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
	return &answer, nil
}
