package mirror

import (
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// Bounds on a batch, which only a single file may exceed.
const (
	batchChanges      = 1000
	batchBlocks       = 2000
	batchEncodedBytes = 2 << 20
	// The stores read the files of whole versions while their request waits. Those of a part wait for its commit.
	wholeFileBytes, partFileBytes = 64 << 20, 256 << 20
)

// batch is what one request imports: some small versions, or one part of any other.
type batch struct {
	whole []*pb.FeedVersion
	part  *pb.FeedVersion
}

type weight struct {
	changes, blocks, encodedBytes int
	fileBytes                     uint64
}

func (w weight) plusChange(c *pb.FeedChange) weight {
	return weight{w.changes + 1, w.blocks + len(c.File.GetBlocks()), w.encodedBytes + c.SizeVT(), w.fileBytes + c.File.GetSize()}
}

func (w weight) plusVersion(v *pb.FeedVersion) weight {
	if w.encodedBytes += v.Entry.SizeVT(); len(v.Changes) == 0 {
		w.changes++
	}
	for _, c := range v.Changes {
		w = w.plusChange(c)
	}
	return w
}

func (w weight) fits(fileBytes uint64) bool {
	return w.changes <= batchChanges && w.blocks <= batchBlocks && w.encodedBytes <= batchEncodedBytes && w.fileBytes <= fileBytes
}

// batcher joins and cuts a feed's parts, whose pages end anywhere.
type batcher struct {
	emit func(batch) error
	// onlyParts is for a branch or a folder's snapshot.
	onlyParts bool

	whole  []*pb.FeedVersion
	weight weight
	// open is a part whose version goes on.
	open *pb.FeedVersion
}

func (b *batcher) add(part *pb.FeedVersion) error {
	if b.open != nil {
		part.From, part.Changes, b.open = b.open.From, append(b.open.Changes, part.Changes...), nil
	}
	plain := part.From == "" && part.Next == "" && part.Entry.GetVersion() == part.After+1 && !b.onlyParts
	if !plain || !(weight{}).plusVersion(part).fits(wholeFileBytes) {
		return b.cut(part)
	}
	if b.weight = b.weight.plusVersion(part); !b.weight.fits(wholeFileBytes) {
		if err := b.flush(); err != nil {
			return err
		}
		b.weight = b.weight.plusVersion(part)
	}
	b.whole = append(b.whole, part)
	return nil
}

// cut emits full batches of a part. It keeps the rest, unless that ends the version.
func (b *batcher) cut(part *pb.FeedVersion) error {
	for {
		n := 0
		for w := (weight{}); n < len(part.Changes); n++ {
			if w = w.plusChange(part.Changes[n]); n > 0 && !w.fits(partFileBytes) {
				break
			}
		}
		first := part
		if n < len(part.Changes) {
			next := part.Changes[n].File.GetPath()
			first = &pb.FeedVersion{Entry: part.Entry, After: part.After, Gaps: part.Gaps, From: part.From, Next: next, Changes: part.Changes[:n:n]}
			part.From, part.Changes = next, part.Changes[n:]
		} else if part.Next != "" {
			b.open = part
			return nil
		}
		if err := b.flush(); err != nil {
			return err
		}
		if err := b.emit(batch{part: first}); err != nil || first == part {
			return err
		}
	}
}

func (b *batcher) flush() error {
	whole := b.whole
	if b.whole, b.weight = nil, (weight{}); len(whole) == 0 {
		return nil
	}
	return b.emit(batch{whole: whole})
}
