package audit

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/tables"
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
	// transactions are the leases of the open ones.
	transactions map[uint64]bool
	// stores is what the log has been told of nodes.
	stores map[uint32]*pb.Store
	// chores says, for a table and a number, from which key on those rows are still to be let go.
	chores map[string][]byte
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
		p := &pass{report: r, ledger: l, rows: rows, header: header, transactions: map[uint64]bool{}, chores: map[string][]byte{}}
		p.stores = map[uint32]*pb.Store{}
		p.run(ctx)
	}
	read(r)
	if l.needsSecondPass() {
		read(newReport()) // All that it finds along the way has been said.
		l.settle(r)
	}
}

func (p *pass) run(ctx context.Context) {
	// Leases and chores come first, since they are what other rows are accounted for by.
	p.scan(ctx, tableLeases, tableLeases+1, p.lease)
	p.scan(ctx, tableChores, tableChores+1, p.chore)
	// Keys that begin with a zero byte are Raft's.
	p.scan(ctx, 1, 0xff, p.row)
	p.checkSums()
	p.checkProgress()
}

// scan visits the rows of some tables. It passes over malformed keys, which the scan of all tables reports.
func (p *pass) scan(ctx context.Context, from, to byte, visit func([]byte, *tables.Cursor)) {
	cursor := p.rows.Scan(keyOf(from), keyOf(to))
	defer cursor.Close()
	for ; cursor.Valid() && ctx.Err() == nil; cursor.Next() {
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
	case tableBequests, tableGhosts:
		p.bequest(key)
	case tableBlocks:
		p.block(key, decode[pb.Block](cursor))
	case tablePacks:
		p.pack(key, decode[pb.Pack](cursor))
	case tableContents:
		p.contents(key)
	case tableSparse:
		p.take(bookSparse, key, 1)
	case tableGrafts:
		p.take(bookGrafts, slices.Concat(key, packKey(decode[blockpb.PackId](cursor))), 1)
	case tableFaulty:
		p.take(bookFaulty, key, 1)
	case tableRecodable:
		p.take(bookRecodable, key, 1)
	case tableFates:
		p.fate(key, decode[pb.Fate](cursor))
	case tableIntents:
		p.intent(key, decode[pb.Intent](cursor))
	case tableHolds:
		p.hold(key)
	case tableClaims:
		p.checkOwned(key)
	case tableOutcomes, tableSlow:
		// These say nothing of blocks, but must be readable.
		decode[pb.Result](cursor)
	case tableKeys:
		decode[pb.Key](cursor)
	case tableStores:
		// This table comes before that of the packs.
		p.stores[uint32(numberAt(key, 0))] = decode[pb.Store](cursor)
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
		{"packs with a faulty shard", h.FaultyPacks, c.FaultyPacks},
		{"bytes to re-code", h.RecodableBytes, c.RecodableBytes},
		{"bytes of packs to re-code", h.RecodablePackBytes, c.RecodablePackBytes},
		{"as its oldest pin, plus 1", h.OldestPin, c.OldestPin},
		{"snapshots", h.Snapshots, c.Snapshots},
		{"chores", h.ChoresMade - h.ChoresDone, c.ChoresMade},
		{"retained versions", h.Head + 1 - max(h.Oldest, 1), p.versions},
	} {
		if sum.said != sum.counted {
			p.fault("the header has %d %s, and the rows have %d", sum.said, sum.what, sum.counted)
		}
	}
}

// checkProgress looks at the header's account of the work that is under way.
func (p *pass) checkProgress() {
	h := p.header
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
	switch l := h.Landing; {
	case l == nil:
	case p.transactions[l.Lease] != (l.Version == 0):
		p.fault("lease %d is landing, and must be open just until it has its version", l.Lease)
	case l.Version != 0 && (l.Version <= h.Oldest || l.Version > h.Head):
		p.fault("version %d is landing, and is not among those after %d up to %d", l.Version, h.Oldest, h.Head)
	}
}
