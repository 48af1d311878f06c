package audit

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// pass is one reading of all of a namespace's rows.
type pass struct {
	report
	*ledger
	rows   *tables.Reader
	header *pb.Header
	// counted has the sums that the header should have.
	counted pb.Header
	// versions counts the rows of those that retention covers.
	versions uint64
	// rising counts the blocks that wait for the leader's pass.
	rising uint64
	// transactions are the leases of the open ones.
	transactions map[uint64]bool
	// stores is what the log has been told of nodes.
	stores map[uint32]*pb.Store
	// cleanups says, for a table and a lease, from which key on those rows are still to be let go.
	cleanups map[string][]byte
	// keptCleanups are those that will look at kept files again, or let noted deletions go.
	keptCleanups []*pb.Cleanup
	// pinned are the versions that have pins, in order, and bases those that a transaction may commit from.
	pinned, bases []uint64
	// folderPins has the versions at which each folder is pinned, in order.
	folderPins map[string][]uint64
	// layers are the ended leases whose intents are the files of a pinned folder.
	layers map[uint64]bool
	// thinning is what the header should say of that.
	thinning pb.Thinning
	// lastWay has the packs that a block's row led through last.
	lastWay []slicedPack
}

// Recount is the part of an audit that needs no disks. It returns the faults in words.
func Recount(ctx context.Context, rows *tables.Reader) []string {
	r := newReport()
	recount(ctx, rows, r)
	return r.Faults
}

// recount checks that the rows agree with each other.
func recount(ctx context.Context, rows *tables.Reader, r report) {
	header, l := &pb.Header{}, newLedger()
	if !rows.Get(keyOf(tableHeader), header) {
		r.fault("the namespace has no header")
		return
	}
	read := func(r report) {
		p := &pass{report: r, ledger: l, rows: rows, header: header, transactions: map[uint64]bool{}, cleanups: map[string][]byte{}}
		p.stores, p.layers = map[uint32]*pb.Store{}, map[uint64]bool{}
		p.run(ctx)
	}
	read(r)
	if l.needsSecondPass() {
		read(report{newReport().AuditResponse, r.standStill}) // All that it finds along the way has been said.
		l.settle(r)
	}
}

func (p *pass) run(ctx context.Context) {
	// Leases, layers and cleanups come first, since they are what other rows are accounted for by.
	p.scan(ctx, tableLeases, tableLeases+1, p.lease)
	p.scan(ctx, tableFolderPins, tableFolderPins+1, p.layer)
	p.scan(ctx, tableCleanups, tableCleanups+1, p.cleanup)
	// Keys that begin with a zero byte are Raft's.
	p.scan(ctx, 1, 0xff, p.row)
	p.checkSums()
	p.checkProgress()
	if p.rising > 0 {
		p.note("%d blocks are weaker than the settings ask, and are being re-coded", p.rising)
	}
}

// scan visits the rows of some tables. It passes over malformed keys, which the scan of all tables reports.
func (p *pass) scan(ctx context.Context, from, to byte, visit func([]byte, *tables.Cursor)) {
	cursor := p.rows.Scan(keyOf(from), keyOf(to))
	defer cursor.Close()
	for slice := new(background.Slice); cursor.Valid() && ctx.Err() == nil; cursor.Next() {
		slice.GiveWay()
		p.standStill()
		key := cursor.Key()
		switch least, most := keyBytes(key[0]); {
		case len(key) >= least && len(key) <= most:
			visit(key, cursor)
		case to == from+1:
		case most == 0:
			p.fault("the row %q is in an unknown table", key)
		default:
			p.fault("the row %q has a malformed key", key)
		}
	}
}

func (p *pass) row(key []byte, cursor *tables.Cursor) {
	switch key[0] {
	case tableFiles:
		p.livingFile(key, decode[pb.File](cursor))
	case tableDeadFiles:
		p.deadFile(key, decode[pb.File](cursor))
	case tableVersions:
		p.version(key, cursor)
	case tableTraces:
		p.trace(key)
	case tableSnapshots:
		p.snapshot(decode[pb.Snapshot](cursor))
	case tablePins:
		p.pin(key, decode[pb.Pin](cursor))
	case tableLeaseIndex:
		p.take(bookLeaseIndex, key, 1)
	case tableFolderPins:
		p.folderPin(key, decode[pb.Pin](cursor))
	case tableThinned:
		p.thinned(key, decode[pb.Thinned](cursor))
	case tableKept:
		p.kept(key, decode[pb.Changed](cursor))
	case tableDeletions:
		p.deletion(key)
	case tableForgotten:
		p.add(bookKept, append(keyOf(tableDeletions, decode[pb.Forgotten](cursor).Version), key[1:]...), 1)
	case tableBlocks:
		p.block(key, decode[pb.Block](cursor))
	case tablePacks:
		p.pack(key, decode[pb.Pack](cursor))
	case tableContents, tableRecodable:
		p.take(bookContents, key, 1)
	case tableSparse:
		p.take(bookSparse, key, 1)
	case tableReplacements:
		p.take(bookReplacements, slices.Concat(key, packKey(decode[blockpb.PackId](cursor))), 1)
	case tablePreviousCopies:
		p.previousCopies(key, cursor)
	case tableLayouts:
		p.layout(key, decode[pb.Layout](cursor))
	case tableMembers:
		p.take(bookMembers, key, 1)
	case tableTransactionOutcomes:
		p.outcome(key, decode[pb.TransactionOutcome](cursor))
	case tableIntents:
		p.intent(key, decode[pb.Intent](cursor))
	case tableHolds:
		p.hold(key)
	case tableClaims, tableChanges:
		p.checkOwned(key)
	case tableOutcomes:
		// These say nothing of blocks, but must be readable.
		if row := decode[pb.Outcomes](cursor); len(row.Requests) != requestBytes*len(row.Results) {
			p.fault("%s has not one outcome for each request", describe(key))
		}
	case tablePlaces:
		decode[pb.Places](cursor)
	case tableSlow:
		decode[pb.Result](cursor)
	case tableKeys, tableCalls:
		decode[pb.Key](cursor)
	case tableStores:
		// This table comes before that of the packs.
		p.stores[uint32(numberAt(key, 0))] = decode[pb.Store](cursor)
		p.take(bookHolders, key, uint64(p.stores[uint32(numberAt(key, 0))].Layouts))
	}
}

func decode[T any, Row interface {
	*T
	tables.Row
}](cursor *tables.Cursor) *T {
	row := new(T)
	cursor.Read(Row(row))
	return row
}

func (p *pass) checkSums() {
	h, c := p.header, &p.counted
	p.Head, p.Files = h.Head, c.Files
	for _, sum := range []struct {
		what          string
		said, counted uint64
	}{
		{"files", h.Files, c.Files},
		{"bytes of files", h.Bytes, c.Bytes},
		{"bytes of dead files", h.HistoricalBytes, c.HistoricalBytes},
		{"live bytes in packs", h.StoredBytes, c.StoredBytes},
		{"bytes of packs", h.PackBytes, c.PackBytes},
		{"bytes of shards", h.RawBytes, c.RawBytes},
		{"packs that survive no loss", h.UnprotectedPacks, c.UnprotectedPacks},
		{"packs with a faulty shard", h.FaultyPacks, c.FaultyPacks},
		{"bytes to re-code", h.RecodableBytes, c.RecodableBytes},
		{"bytes of packs to re-code", h.RecodablePackBytes, c.RecodablePackBytes},
		{"as its oldest pin, plus 1", h.OldestPin, c.OldestPin},
		{"fallbacks", h.PreviousCopies, c.PreviousCopies},
		{"lists of moved blocks", h.Moves, c.Moves},
		{"rows of packs without blocks", h.VacantPacks, c.VacantPacks},
		{"noted deletions", h.NotedDeletions, c.NotedDeletions},
		{"thinned versions", h.Thinning.GetCount(), p.thinning.Count},
		{"as its oldest hour's version", h.Thinning.GetFirstHourly().GetKept().GetVersion(), p.thinning.FirstHourly.GetKept().GetVersion()},
		{"as its oldest day's version", h.Thinning.GetFirstDaily().GetKept().GetVersion(), p.thinning.FirstDaily.GetKept().GetVersion()},
		{"snapshots", h.Snapshots, c.Snapshots},
		{"cleanups", h.CleanupsMade - h.CleanupsDone, c.CleanupsMade},
		{"retained versions", retainedVersions(h), p.versions},
	} {
		if sum.said != sum.counted {
			p.fault("the header has %d %s, and the rows have %d", sum.said, sum.what, sum.counted)
		}
	}
}

// retainedVersions leaves out those that recoveries have stepped over. Only the gap at a mirror's end may still lie ahead.
func retainedVersions(h *pb.Header) uint64 {
	count := h.Head + 1 - max(h.Oldest, h.Origin+1)
	for _, gap := range h.Gaps {
		r := gap.GetRecovery()
		if ahead := r.GetMirrored() && r.GetLastVersion() == h.Head; r.GetLastVersion() >= h.Oldest && !ahead {
			count -= r.GetResumedVersion() - r.GetLastVersion() - 1
		}
	}
	return count
}

// checkProgress looks at the header's account of the work that is under way.
func (p *pass) checkProgress() {
	h := p.header
	if h.Oldest < h.Origin {
		p.fault("version %d is retained, and the namespace began at %d", h.Oldest, h.Origin)
	}
	if h.Oldest > h.Head || bytes.Compare(h.DisposedTo, keyOf(tableVersions, h.Oldest+1)) > 0 {
		p.fault("expiry has gone beyond version %d, which is retained", min(h.Oldest, h.Head))
	}
	if bytes.Compare(h.ForgottenTo, h.DisposedTo) > 0 {
		p.fault("changes have been forgotten before their dead files were disposed of")
	}
	for _, lease := range h.Working {
		p.take(bookWorking, keyOf(tableLeases, lease), 1)
	}
	for _, lease := range h.Committing {
		p.take(bookCommitting, keyOf(tableLeases, lease), 1)
	}
	switch l := h.StagedCommit; {
	case l == nil:
	case p.transactions[l.Lease] != (l.Version == 0):
		p.fault("lease %d has the staged commit, and must be open just until it has its version", l.Lease)
	case l.Version != 0 && (l.Version < h.Oldest || l.Version == h.Oldest && h.Mirror == nil || l.Version > h.Head):
		p.fault("version %d is being folded, and is not among those after %d up to %d", l.Version, h.Oldest, h.Head)
	}
}
