package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
)

// Progress is what a leader needs to know of the state to prepare its next entries.
type Progress struct {
	LoggedMs, NodesEpoch, Head uint64
	// Level is that of the rules by which the last entry was applied.
	Level uint32
	// No lease falls idle before logged time LeasesDueMs.
	LeasesDueMs uint64
	// Applied is the last entry, and Clock the one that stamped it. OtherClockIndex is the last that another stamped.
	Applied, Clock, OtherClockIndex uint64
	// StoredBytes of PackBytes are live.
	StoredBytes, PackBytes uint64
	// RawBytes are the shards of all packs.
	RawBytes uint64
	// Urgent says that a client waits for Advance. Collection has nothing to do before logged time DueMs, and until
	// AdvanceMs it may wait for some entry to do it on the side.
	Urgent           bool
	DueMs, AdvanceMs uint64
	// Mending says that a commit waits for the packs that a Survey names to be rewritten, and gives up after some Advances.
	Mending bool
	// Asking says that a commit waits for verification, and VerifyRequests finds it.
	Asking bool
	// Paused says that a job waits for an Advance that is not short of room.
	Paused bool

	// Packs may be in need, which Inspect finds, while TroubleIndex is above MendedIndex or there are FaultyPacks.
	TroubleIndex, MendedIndex, FaultyPacks uint64
	// CrashIndex is the entry that told of the newest crash of a store that is up and has not been Checked, or 0.
	CrashIndex uint64
	// RecodableBytes wait to be re-coded, and a Survey finds them. They lie in RecodablePackBytes. Both are 0 while
	// the settings or the zones rule that out.
	RecodableBytes, RecodablePackBytes uint64
	// Raising says that blocks may be weaker than the settings ask, and a Survey finds them.
	Raising bool
	// ReleasingCopies says that there are previous copies, which a Survey finds.
	ReleasingCopies bool
	// SealIndex and HadSnapshot are what the root's tombstone cites, once the namespace is sealed.
	SealIndex   uint64
	HadSnapshot bool
	// IsMirror says that it has not been finished or promoted.
	IsMirror bool
	Backup   Backup
}

// TidyShare says how tightly a quiet namespace is packed: no more than one part in so many stays dead.
const TidyShare = 64

// NeedsUpkeep reports whether upkeep or repair has any reason to look at the namespace.
func (p Progress) NeedsUpkeep() bool {
	return p.Mending || p.Raising || p.ReleasingCopies || p.RecodableBytes > 0 || p.PackBytes-p.StoredBytes > p.PackBytes/TidyShare ||
		p.TroubleIndex > p.MendedIndex || p.FaultyPacks > 0 || p.CrashIndex != 0
}

// AwaitsRise reports whether the namespace needs an entry only to reach a level, whose rules may mend what it has stored.
func (p Progress) AwaitsRise(to uint32) bool {
	return p.Level < to && p.Applied != 0 && p.SealIndex == 0
}

// Progress must not be called during Apply.
func (m *Machine) Progress() Progress {
	h := m.header
	p := Progress{
		LoggedMs: h.LoggedMs, NodesEpoch: h.NodesEpoch, Head: h.Head, Level: h.Level,
		StoredBytes: h.StoredBytes, PackBytes: h.PackBytes, DueMs: schema.Never, AdvanceMs: schema.Never, LeasesDueMs: schema.Never,
		Applied: h.Applied, Clock: h.Clock, OtherClockIndex: h.OtherClockIndex, Backup: backupOf(h),
	}
	p.SealIndex, p.HadSnapshot, p.IsMirror = h.SealIndex, h.HadSnapshot, h.Mirror != nil
	p.RawBytes = h.RawBytes
	if h.SealIndex == 0 {
		p.LeasesDueMs = m.leases.DueMs()
		p.Mending = len(h.StagedCommit.GetMend()) > 0
		p.DueMs, p.AdvanceMs = collectionTimes(h)
		p.Asking = awaitsVerification(h.StagedCommit) || slices.ContainsFunc(h.Committing, m.unread)
		p.Paused = slices.ContainsFunc(h.Working, m.paused)
		p.Urgent = m.anyGoesOn(h.Working) || len(h.StagedCommit.GetStale()) > 0 || !p.Mending && m.commitCanAdvance()
		p.Raising, p.ReleasingCopies = blocks.MayBeWeak(h) || m.leftWeak, h.PreviousCopies > 0
		p.TroubleIndex, p.MendedIndex, p.FaultyPacks, p.CrashIndex = h.TroubleIndex, h.MendedIndex, h.FaultyPacks, m.stores.CrashIndex
		if h.RecodableBytes > 0 && m.stores.Policy(h).RecodesNow() {
			p.RecodableBytes, p.RecodablePackBytes = h.RecodableBytes, h.RecodablePackBytes
		}
	}
	return p
}

// Trouble returns what repair is started by, as of the last entry.
func (m *Machine) Trouble() [3]uint64 {
	return [...]uint64{m.header.TroubleIndex, m.header.MendedIndex, m.header.FaultyPacks}
}
