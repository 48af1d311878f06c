package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// leaseIndexLevel is the first at which leases have an index.
const leaseIndexLevel = 3

func (p *pass) lease(key []byte, cursor *tables.Cursor) {
	lease := decode[pb.Lease](cursor)
	if lease.Id != numberAt(key, 0) || lease.Id > p.header.Applied || lease.PublishedBytes > lease.BudgetBytes {
		p.fault("%s is not as an entry can have left it", describe(key))
	}
	if p.header.Level >= leaseIndexLevel {
		p.add(bookLeaseIndex, leaseIndexKey(lease), 1)
	}
	t := lease.Transaction
	if t == nil {
		return
	}
	p.transactions[lease.Id] = true
	p.add(bookTransactionOutcomes, append(bytes.Clone(key), t.Ref...), 1)
	p.take(bookIntents, key, t.Intents)
	for _, pin := range t.PinnedFolders {
		p.add(bookPins, pinKey(pin.Version, pin.Folder), 1)
	}
	holdsFolder := t.Kind == pb.Transaction_KIND_READ_ONLY && len(t.PinnedFolders) > 0 && t.PinnedFolders[0].Version == t.Base
	if t.Upload == nil && !holdsFolder && (len(t.Pinned) == 0 || t.Pinned[0] != t.Base) {
		p.fault("%s does not pin its base", describe(key))
	}
	for _, version := range t.Pinned {
		p.add(bookPins, keyOf(tablePins, version), 1)
	}
	if t.Kind != pb.Transaction_KIND_READ_ONLY && t.Upload == nil {
		p.add(bookBases, keyOf(tablePins, t.Base), 1)
	}
	if t.Branch && (lease.BudgetBytes > 0 || lease.LifeMs != math.MaxUint64) {
		p.fault("the branch %q has staged bytes, or could expire", t.Ref)
	}
	if len(t.Jobs) > 0 {
		p.add(bookWorking, key, 1)
	}
	if t.Commit != nil {
		p.add(bookCommitting, key, 1)
	}
}

func leaseIndexKey(lease *pb.Lease) []byte {
	t := lease.Transaction
	author := sha256.Sum256([]byte(t.GetAuthor()))
	kind := "a" + string(author[:8])
	switch {
	case t == nil:
		kind = "w"
	case t.Upload != nil:
		kind = "u"
	case t.Branch:
		kind = "b"
	}
	return binary.BigEndian.AppendUint64(inTable(tableLeaseIndex, []byte(kind)), lease.Id)
}

func (p *pass) outcome(key []byte, outcome *pb.TransactionOutcome) {
	if p.rows.Get(inTable(tableSnapshots, key[1:]), &pb.Snapshot{}) {
		p.fault("the name %q was given to both a branch and a snapshot", key[1:])
	}
	if outcome.Lease != 0 {
		p.take(bookTransactionOutcomes, append(keyOf(tableLeases, outcome.Lease), key[1:]...), 1)
	}
}

func (p *pass) intent(key []byte, intent *pb.Intent) {
	p.references(key, intent.File)
	lease, path := numberAt(key, 0), key[afterNumber:]
	if p.layers[lease] {
		return
	}
	if p.transactions[lease] {
		p.add(bookIntents, keyOf(tableLeases, lease), 1)
	}
	if l := p.header.StagedCommit; l.GetVersion() == 0 || l.Lease != lease || string(path) < l.From {
		p.checkOwned(key)
		return
	}
	if intent.Yields {
		return // Its commit left the path as it was.
	}
	// It has committed, and the header counts it in place of what the table of files still has.
	if file := (&pb.File{}); p.rows.Get(inTable(tableFiles, path), file) {
		p.counted.Files--
		p.counted.Bytes -= file.Size
	}
	if intent.File != nil {
		p.counted.Files++
		p.counted.Bytes += intent.File.Size
	}
}

func (p *pass) hold(key []byte) {
	hash, row := key[afterNumber:], &pb.Block{}
	p.rows.Get(inTable(tableBlocks, hash), row)
	p.add(bookReferences, sizedKey(hash, row.Size), 1)
	p.checkOwned(key)
}

// checkOwned is for an intent, a claim, an implicit transaction's change or a hold.
func (p *pass) checkOwned(key []byte) {
	if !p.transactions[numberAt(key, 0)] && !p.leftToCleanup(key) {
		p.fault("%s has outlived its transaction, and no cleanup will let it go", describe(key))
	}
}

func (p *pass) leftToCleanup(key []byte) bool {
	from, found := p.cleanups[string(key[:afterNumber])]
	return found && bytes.Compare(key, from) >= 0
}

func (p *pass) cleanup(key []byte, cursor *tables.Cursor) {
	cleanup, number := decode[pb.Cleanup](cursor), numberAt(key, 0)
	p.counted.CleanupsMade++
	switch {
	case number < p.header.CleanupsDone || number >= p.header.CleanupsMade:
		p.fault("cleanup %d is not in the queue", number)
	case len(cleanup.From) < afterNumber || cleanup.From[0] == 0xff || bytes.Compare(cleanup.From, cleanup.To) >= 0:
		p.fault("cleanup %d is malformed", number)
	case cleanup.From[0] == cleanup.To[0] && (cleanup.To[0] == tableKept || cleanup.To[0] == tableDeletions):
		p.keptCleanups = append(p.keptCleanups, cleanup)
	case !bytes.Equal(cleanup.To, tables.After(cleanup.From[:afterNumber])) || !p.ownerIsGone(cleanup.From[0], numberAt(cleanup.From, 0)):
		p.fault("cleanup %d would let go of the rows from %q on, which are still needed", number, cleanup.From)
	default:
		p.cleanups[string(cleanup.From[:afterNumber])] = cleanup.From
	}
}

func (p *pass) ownerIsGone(table byte, owner uint64) bool {
	switch table {
	case tableIntents:
		return !p.transactions[owner] && !p.layers[owner] && owner != p.header.StagedCommit.GetLease()
	case tableClaims, tableChanges, tableHolds:
		return !p.transactions[owner]
	}
	return false
}
