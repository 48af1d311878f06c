package store

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

// Unsound is Lacks, and also returns the shards that the store knows to be corrupt. With spans, which are one for each name,
// the store first reads those parts of the shards and checks their sums.
func (c *Client) Unsound(ctx context.Context, on transport.Peer, names []byte, spans []*storepb.Span) ([]byte, error) {
	return c.askLacks(ctx, on, askSound(names, spans))
}

// StartUnsound is Unsound for a caller that does not wait. done is called once, and must not block.
func (c *Client) StartUnsound(on transport.Peer, names []byte, spans []*storepb.Span, timeout time.Duration, done func([]byte, error)) {
	c.net.Go(on, transport.Calls, kindLacks, askSound(names, spans), timeout, func(response []byte, err error) {
		var answer storepb.Lacking
		if err == nil {
			err = parseAnswer(response, &answer)
		}
		done(answer.Names, err)
	})
}

func askSound(names []byte, spans []*storepb.Span) *storepb.Lacks {
	asked := &storepb.Lacks{Format: wireFormat, Names: names, Sound: true, Spans: make([]uint32, 0, 2*len(spans))}
	for _, span := range spans {
		asked.Spans = append(asked.Spans, span.GetOffset(), span.GetLength())
	}
	return asked
}

func takeSpan(asked *storepb.Lacks) (span *storepb.Span) {
	if len(asked.Spans) >= 2 {
		span, asked.Spans = &storepb.Span{Offset: asked.Spans[0], Length: asked.Spans[1]}, asked.Spans[2:]
	}
	return span
}

// unsound reports whether a shard is lacking, has been found corrupt, or proves so in a span, which may be nil. A fault is
// remembered for as long as no row names its shard, so this covers an upload that is still under way.
func (s *Store) unsound(q *verifier, name block.ShardName, span *storepb.Span) (bool, error) {
	end := int(span.GetOffset()) + int(span.GetLength())
	q.wantedBytes, q.checkedBytes = 0, 0
	if span.GetOffset() < 2*pieceBytes && end <= chunkBytes/2 {
		q.wantedBytes = end
	}
	if lacking, err := s.lacks(q, name); lacking || err != nil {
		return lacking, err
	}
	if known := s.disk.faults.has(name); known || span.GetLength() == 0 || end <= q.checkedBytes {
		return known, nil
	}
	err := s.checkSpan(name, int(span.Offset), int(span.Length))
	if errs.Is(err, errs.Damaged) || errs.Is(err, errs.NotFound) {
		s.scrub(name) // The asker may tell nobody, and then nothing would mend it before the next pass.
		return true, nil
	}
	return false, err
}

func (s *Store) checkSpan(name block.ShardName, offset, length int) error {
	sh, err := s.openShard(name)
	if err != nil {
		return err
	}
	defer sh.close()
	sums, start, end, err := sh.readSums(offset, length)
	if err != nil {
		return err
	}
	chunk, _ := s.chunks.Get().(*[chunkBytes]byte)
	defer s.chunks.Put(chunk)
	c := newChecker(name, sh.size, start, sums)
	for at := start; at < end; at += chunkBytes {
		data := chunk[:min(chunkBytes, end-at)]
		if err := sh.readData(data, at); err != nil {
			return err
		}
		if !c.check(data) {
			return errs.New(errs.Damaged, "shard %v is corrupt", name)
		}
	}
	return nil
}

func (f *faults) has(name block.ShardName) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, known := f.shards[name]
	return known
}
