package consensus

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// An era ends only as far as the fence reaches. Replicas beyond it stop if they cannot find enough holders there, and for that
// a recovery must know their set, even if no replica is left to tell it. A new set needs the former's notes, so notes carry the sets.

// encodeSets returns nothing at level 1.
func encodeSets(sets [][]uint64) []byte {
	if !slices.ContainsFunc(sets, quorum.IsStrict) {
		return nil
	}
	all := &consensuspb.Sets{}
	for _, set := range sets {
		all.Sets = append(all.Sets, &consensuspb.Naming{Notaries: set})
	}
	encoded, _ := all.MarshalVT() // It cannot fail.
	return encoded
}

// FenceWouldHold reports whether a group could decide nothing more if these nodes were fenced, even if two of them forgot that.
// `known` are the sets that its replicas among them go by.
func FenceWouldHold(ctx context.Context, net *transport.Net, group uint64, nodes []transport.Peer, known []quorum.Notaries) bool {
	notes := tellNotaries(ctx, net, nodes, &consensuspb.Note{Group: group, AsksSets: true})
	var newest noted
	for _, note := range notes {
		if note != nil && note.LastTerm != cannotTell {
			newest = newest.with(note)
		}
	}
	told := &consensuspb.Sets{}
	if told.UnmarshalVT([]byte(newest.sets)) != nil {
		return false
	}
	for _, set := range told.Sets {
		known = append(known, quorum.NotariesFromWire(set.Notaries))
	}
	fenced := func(peer transport.Peer) bool { i := slices.Index(nodes, peer); return i >= 0 && notes[i] != nil }
	return quorum.FenceHolds(known, fenced)
}

// tellNotaries returns their answers, with nil for each that has given none in time.
func tellNotaries(ctx context.Context, net *transport.Net, notaries []transport.Peer, note *consensuspb.Note) []*consensuspb.Note {
	ctx, cancel := context.WithTimeout(ctx, fencePatience)
	defer cancel()
	answers := make([]*consensuspb.Note, len(notaries))
	for notary, answer := range askEach(ctx, net, notaries, note) {
		answers[slices.Index(notaries, notary)] = answer
	}
	return answers
}

// askEach yields the answers as they come, until ctx ends. A notary that fails has none.
func askEach(ctx context.Context, net *transport.Net, notaries []transport.Peer, note *consensuspb.Note) iter.Seq2[transport.Peer, *consensuspb.Note] {
	type reply struct {
		from   transport.Peer
		answer *consensuspb.Note
	}
	return func(yield func(transport.Peer, *consensuspb.Note) bool) {
		replies := make(chan reply, len(notaries))
		for _, notary := range notaries {
			go func() {
				answer, _ := tellNotary(ctx, net, notary, note)
				replies <- reply{notary, answer}
			}()
		}
		for range notaries {
			r := <-replies
			if r.answer != nil && !yield(r.from, r.answer) {
				return
			}
		}
	}
}
