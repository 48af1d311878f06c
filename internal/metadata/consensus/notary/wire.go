package notary

import (
	"math"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

const (
	// KindNotes has Notes, and its reply has an answer for each.
	KindNotes = transport.KindConsensus + 2
	// KindReadCheck is the same, but the notary keeps nothing of them, and so waits for no disk.
	KindReadCheck = transport.KindConsensus + 3

	// CallTimeout outlasts three of the syncs under which a group still commits: one that is under way, and the note's two.
	CallTimeout = 20 * time.Second

	// CannotTell is the last term in the answer of a notary that may have had a note of the group, and has none now.
	CannotTell = math.MaxUint64
	// NoGroup is the group of a notary's note about itself. It has one only once it has lost its notes, and answers CannotTell of it then.
	NoGroup = 0

	// FirstStart is that of a host that has never recovered. A build that numbers no starts sends 0.
	FirstStart = 1
	// MaxStarts is far more than the incarnations that a node shares groups with.
	MaxStarts = 1 << 16
)

// Noted is what a notary has of one group, or what several have told of it. All of it only ever rises.
type Noted struct {
	Term uint64
	// Last is the newest entry that a leader has noted, and sets are those in force at it, as in a Note.
	Last quorum.Position
	sets string
	// removed is an entry after which no recorded removal lies.
	removed uint64
}

// With returns the newest of each part.
func (n Noted) With(note *consensuspb.Note) Noted {
	last := quorum.Position{Term: note.LastTerm, Index: note.LastIndex}
	if n.Last.Before(last) {
		n.Last = last
		if len(note.Sets) > 0 && n.sets != string(note.Sets) {
			n.sets = string(note.Sets)
		}
	}
	n.Term, n.removed = max(n.Term, note.Term), max(n.removed, note.Removed)
	return n
}

func (n Noted) into(note *consensuspb.Note, group uint64) *consensuspb.Note {
	note.Group, note.Term, note.LastTerm, note.LastIndex = group, n.Term, n.Last.Term, n.Last.Index
	note.Removed = n.removed
	return note
}

// PeerOf returns whose start it is.
func PeerOf(start *consensuspb.Start) transport.Peer {
	return transport.Peer{Node: start.GetNode(), Incarnation: start.GetIncarnation()}
}

// StartToWire undoes PeerOf.
func StartToWire(peer transport.Peer, number uint64) *consensuspb.Start {
	return &consensuspb.Start{Node: peer.Node, Incarnation: peer.Incarnation, Number: number}
}
