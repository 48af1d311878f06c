package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// kindShort is one byte, which is 1 while the sender is short of room. It needs no answer.
	kindShort = transport.KindMeta + 8

	// Three quarters of the reserve, up to maxKeptBytes, are kept from commits that add files.
	maxKeptBytes = 768 << 20
	measureEvery = 50 * time.Millisecond
	// An idle node measures too, since something else may fill its disk.
	idleMeasureEvery = time.Second
	// A node says so often that it is short, and is believed for so long.
	tellEvery, toldLife = 500 * time.Millisecond, 3 * time.Second
)

// room keeps the end of the disk for the entries that make room. Once the log or the tables have none at all,
// every entry is refused, and so nothing could be deleted.
type room struct {
	usage     func() (vfs.DiskUsage, error)
	owed      func() uint64
	keptBytes uint64
	tell      func(short bool)
	closed    <-chan struct{}
	// ballastBytes may be nil.
	ballastBytes func() uint64

	short, measuring, measured atomic.Bool
	// lastAvailable is what the last measure found, or 0 if it failed.
	lastAvailable atomic.Uint64
	// others has, for each node that says it is short, its last word. anyOther is set once one has.
	others   sync.Map // uint32 → shortWord
	anyOther atomic.Bool
	// warned have been told that this node is short. It belongs to whoever is measuring.
	warned []transport.Peer

	// deleting has what it would write to delete all of each group's files, and allDeleting their sum.
	deleting    sync.Map // uint64 → *atomic.Uint64
	allDeleting atomic.Uint64
}

// shortWord is believed for a while, and only of the process that sent it. The next would not take it back, since it never said it.
type shortWord struct {
	until time.Time
	from  transport.Peer
	start uint64
}

// admitToRoom refuses a command that adds files while room is short.
func (s *Server) admitToRoom(group uint64, body []byte) error {
	s.room.watch()
	if !s.shortOfRoom(group) {
		return nil
	}
	if command := new(pb.Command); command.UnmarshalVT(body) == nil && addsFiles(command) {
		return namespace.ErrShortOfRoom()
	}
	return nil
}

// shortOfRoom reports whether a voter is that the group cannot commit without. One that it can is gone round, and so is this
// node, which hands over if it stays short.
func (s *Server) shortOfRoom(group uint64) bool {
	if s.outgrewMeasure(group) {
		return true
	}
	if !s.room.short.Load() && !s.room.anyOther.Load() {
		return false
	}
	status, _ := s.host.Status(group)
	short, roomy := 0, 0
	for _, voter := range status.Voters {
		node := voter.Peer().Node
		if s.LowOnRoom(node) {
			short++
		} else if voter == status.Self || !s.net.Suspect(node) {
			roomy++
		}
	}
	return short > 0 && !quorum.IsMajority(roomy, len(status.Voters))
}

// LowOnRoom reports whether a node has only the room that is kept for deleting. It knows of this node, and of those that share a group with it.
func (s *Server) LowOnRoom(node uint32) bool {
	if node == s.net.Self().Node {
		return s.room.short.Load()
	}
	return s.room.saysShort(node, s.host.StartOf)
}

func (r *room) saysShort(node uint32, startOf func(transport.Peer) uint64) bool {
	said, _ := r.others.Load(node)
	word, told := said.(shortWord)
	return told && time.Now().Before(word.until) && startOf(word.from) == word.start
}

// outgrewMeasure reports whether a group has come to owe too much since the disk was measured. A check may end before the next measure.
func (s *Server) outgrewMeasure(group uint64) bool {
	bytes, owes := s.owing.Load(group)
	available := s.room.lastAvailable.Load()
	return owes && available != 0 && available < s.room.keptBytes+s.room.beyondKept()+bytes.(uint64)
}

// OwedBytes is about how much large commits have yet to write to this node's tables, and how much the reserve lacks for deleting
// every file. Whoever measures the disk is to count it as used.
func (s *Server) OwedBytes() (sum uint64) {
	if !s.opened.Load() {
		return 0
	}
	for group, bytes := range s.owing.Range {
		if s.replica(group.(uint64)) == nil {
			s.owing.Delete(group)
		} else if status, hosted := s.host.Status(group.(uint64)); hosted && status.Stopped == nil {
			sum += bytes.(uint64)
		}
	}
	return sum + s.room.beyondKept()
}

// beyondKept leaves half of the kept room to the log, to compactions of the tables and to expiry, when every file has been deleted.
func (r *room) beyondKept() uint64 {
	all, covered := r.allDeleting.Load(), r.keptBytes/2
	if r.ballastBytes != nil {
		covered += r.ballastBytes()
	}
	return all - min(all, covered)
}

// DeletionBytes is about how much this node's tables would write if every file were deleted.
func (s *Server) DeletionBytes() uint64 { return s.room.allDeleting.Load() }

func (r *room) deletingOf(group uint64) *atomic.Uint64 {
	kept, _ := r.deleting.LoadOrStore(group, new(atomic.Uint64))
	return kept.(*atomic.Uint64)
}

func (r *room) keepForDeleting(kept *atomic.Uint64, bytes uint64) {
	r.allDeleting.Add(bytes - kept.Swap(bytes))
}

func (s *Server) noteOwed(group, bytes uint64) {
	if bytes > 0 {
		s.owing.Store(group, bytes)
	} else if _, listed := s.owing.Load(group); listed {
		s.owing.Delete(group)
	}
}

// tellShort tells all who may lead a group of this node's. A node that has room sends nothing.
func (s *Server) tellShort(short bool) {
	word := transport.Raw{0}
	if short {
		word[0] = 1
	}
	for _, peer := range s.room.whomToTell(short, route.Fellows(s.maps.Map(), s.net.Self())) {
		s.net.Send(peer, transport.Control, kindShort, word)
	}
}

// whomToTell takes a warning back from those too that share no group with this node just now. They may again while they believe it.
func (r *room) whomToTell(short bool, fellows []transport.Peer) []transport.Peer {
	for _, peer := range fellows {
		if !slices.Contains(r.warned, peer) {
			r.warned = append(r.warned, peer)
		}
	}
	if !short {
		fellows, r.warned = r.warned, nil
	}
	return fellows
}

func (s *Server) handleShort(from transport.Peer, word []byte, reply transport.Reply) {
	if slices.Equal(word, []byte{1}) {
		s.room.others.Store(from.Node, shortWord{time.Now().Add(toldLife), from, s.host.StartOf(from)})
		s.room.anyOther.Store(true)
	} else {
		s.room.others.Delete(from.Node)
	}
	if reply != nil {
		reply(transport.Raw(nil), nil)
	}
}

// watch has the disk measured soon. It never waits for the disk, which may hang.
func (r *room) watch() {
	if r.keptBytes > 0 && !r.measuring.Load() && !r.measuring.Swap(true) {
		go r.measure()
	}
}

func (r *room) keepWatch() {
	ticker := pulse.NewTicker(idleMeasureEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			r.watch()
		case <-r.closed:
			return
		}
	}
}

// measure goes on for as long as room is short, so that no commit is refused for an old measure.
func (r *room) measure() {
	defer r.measuring.Store(false)
	var told time.Time
	for short := true; short; {
		usage, err := r.usage()
		short = err == nil && usage.AvailBytes < r.keptBytes+r.owed()
		r.lastAvailable.Store(usage.AvailBytes)
		r.measured.Store(err == nil)
		if r.short.Swap(short) != short || short && time.Since(told) >= tellEvery {
			r.tell(short)
			told = time.Now()
		}
		select {
		case <-time.After(measureEvery):
		case <-r.closed:
			return
		}
	}
}

func addsFiles(command *pb.Command) bool {
	imported := command.GetImport().GetRequest()
	return imported.GetVersions() != nil || imported.GetPart() != nil || slices.ContainsFunc(command.GetBatch().GetCommands(), addsFiles) ||
		slices.ContainsFunc(command.GetCommit().GetChanges(), func(c *pb.Change) bool { return c.GetChange().GetDelete() == nil })
}
