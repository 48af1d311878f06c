package notary

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// Once the notaries hold a term of a later era they back nothing more: an old majority that still runs can neither commit nor read.
//
// An era ends only as far as the fence reaches. Replicas beyond it stop if they cannot find enough holders there, and for that
// a recovery must know their set, even if no replica is left to tell it. A new set needs the former's notes, so notes carry the sets.

// EncodeSets returns nothing at level 1.
func EncodeSets(sets [][]uint64) []byte {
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

// Fence has a node back no more of a group's eras before `next`, durably. It returns what the node had noted.
func Fence(ctx context.Context, net *transport.Net, notary transport.Peer, group uint64, next uint32) (*consensuspb.Note, error) {
	return tell(ctx, net, notary, fenceFor(group, next))
}

// FenceAll is Fence for several, and has nil for each that has not answered in time.
func FenceAll(ctx context.Context, net *transport.Net, notaries []transport.Peer, group uint64, next uint32) []*consensuspb.Note {
	return tellAll(ctx, net, notaries, fenceFor(group, next))
}

func fenceFor(group uint64, next uint32) *consensuspb.Note {
	return &consensuspb.Note{Group: group, Term: era.FirstTerm(next)}
}

// FenceWouldHold reports whether a group could decide nothing more if these nodes were fenced, even if two of them forgot that.
// `known` are the sets that its replicas among them go by.
func FenceWouldHold(ctx context.Context, net *transport.Net, group uint64, nodes []transport.Peer, known []quorum.Notaries) bool {
	notes := tellAll(ctx, net, nodes, &consensuspb.Note{Group: group, AsksSets: true})
	var newest Noted
	for _, note := range notes {
		if note != nil && note.LastTerm != CannotTell {
			newest = newest.With(note)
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
