package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A group's backup is its rows at some entry, and the commands that follow. This file reads both out, and makes an heir of them.

// maxUnheardBytes of commands are applied by one machine. It is never told that they are Applied, and so may pile up what it has to tell.
const maxUnheardBytes = 32 << 20

// Position names an entry.
type Position struct{ Index, Term uint64 }

// Command is an entry that is for the Machine.
type Command struct {
	Index uint64
	Data  []byte
}

// Row has its value as tables.Batch.PutValue takes it.
type Row struct{ Key, Value []byte }

// Export is a machine's rows at one entry. Each visits them in no order, and what it gives is good only for the call.
type Export struct {
	Position
	Each  func(visit func(key, value []byte) error) error
	Close func()
}

// Backup gives back an Export, and then the commands after it, and the last entry that they cover.
type Backup interface {
	Open(ctx context.Context) error
	Rows(ctx context.Context, put func([]Row) error) error
	Commands(ctx context.Context, apply func([]Command) error) (last uint64, err error)
}

// Export is refused while the rows are in dispute.
func (h *Host) Export(group uint64) (Export, error) {
	r, err := h.running(group)
	if err == nil {
		err = r.mayBeSource()
	}
	if err != nil {
		return Export{}, err
	}
	rows, err := h.View(group)
	if err != nil {
		return Export{}, err
	}
	return exportOf(rows), nil
}

// ExportFrozen is Export for rows that take long to read. It may wait some seconds, and then keeps nothing in memory.
func (h *Host) ExportFrozen(ctx context.Context, group uint64) (Export, error) {
	r, err := h.running(group)
	if err == nil {
		err = r.mayBeSource()
	}
	if err != nil {
		return Export{}, err
	}
	frozen, err := h.Freeze(ctx, group)
	if err != nil {
		return Export{}, err
	}
	export := exportOf(frozen.View())
	export.Close() // It has served to find the entry.
	export.Each = func(visit func(key, value []byte) error) error {
		lower, upper := machineKeys()
		return frozen.Each(lower, upper, func(key, raw []byte) error { return visit(key, raw[min(len(raw), 1):]) })
	}
	export.Close = frozen.Close
	if err := r.mayBeSource(); err != nil || export.Index == 0 {
		frozen.Close()
		return Export{}, cmp.Or(err, errors.New("the rows name no entry"))
	}
	return export, nil
}

func exportOf(rows *tables.Reader) Export {
	applied := &consensuspb.Applied{}
	if !rows.Get([]byte(appliedKey), applied) {
		rows.Fail(errors.New("the rows name no entry"))
	}
	each := func(visit func(key, value []byte) error) error {
		for key, raw := range rows.Unsorted(1) {
			if err := visit(key, raw[1:]); err != nil { // The first byte is the tables' own.
				return err
			}
		}
		return rows.Err()
	}
	return Export{Position{applied.Index, applied.Term}, each, rows.Close}
}

// ReadApplied visits the commands after one entry and up to another, or the first maxBytes or so of them, and returns the last entry
// that it has passed. It fails if the log no longer has them, or they are not applied.
func (h *Host) ReadApplied(group, after, upTo uint64, maxBytes int, visit func(Command)) (last Position, err error) {
	r, err := h.running(group)
	if err != nil || upTo > r.applied.Load() {
		return last, errors.Join(err, fmt.Errorf("entry %d is not applied", upTo))
	}
	for last.Index = after; last.Index < upTo && maxBytes > 0; {
		// The log is locked meanwhile, so each read is short.
		entries, err := r.entries.Entries(last.Index+1, upTo+1, maxApplyBytes)
		if err != nil {
			return last, err
		}
		for _, e := range entries {
			if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
				visit(Command{e.GetIndex(), e.GetData()})
			}
			last, maxBytes = Position{e.GetIndex(), e.GetTerm()}, maxBytes-len(e.GetData())
		}
	}
	return last, r.stopped() // Only then can the log have become another replica's.
}

// Holds reports whether the node's replica has an entry that is known to be committed, and so all before it, or has gone further.
func (h *Host) Holds(group uint64, committed Position) bool {
	r := h.replica(group)
	if r == nil || h.log.State(group) == nil {
		return false
	}
	term, err := h.log.Reader(group).Term(committed.Index)
	return r.applied.Load() >= committed.Index || err == nil && term == committed.Term
}

// restore makes the heir's rows from a backup.
func (h *Host) restore(ctx context.Context, group uint64, next Refounding) error {
	if err := next.Backup.Open(ctx); err != nil {
		return err
	}
	if _, found := h.remains(group); found {
		return h.restoreBeside(ctx, group, next)
	}
	err := h.clearForHeir(group, next.Heir)
	h.mu.Lock()
	delete(h.replicas, group)
	h.mu.Unlock()
	if err != nil {
		return err
	}
	machine, err := h.readBack(ctx, h.db, group, next)
	if err != nil {
		return errors.Join(err, h.db.Erase(group))
	}
	return h.beginEra(group, machine, next, Loss{})
}

// restoreBeside builds the heir's rows in tables of their own, and puts them in the place of the survivor's in one step.
// The backup may be lost before it has been read, and the survivor is then all that is left.
func (h *Host) restoreBeside(ctx context.Context, group uint64, next Refounding) error {
	scratch, discard, err := h.db.OpenScratch(tables.Options{FS: h.config.FS, Log: h.config.Log, Parts: h.config.Parts, Unordered: h.config.Unordered}, group)
	if err != nil {
		return err
	}
	defer discard()
	machine, err := h.readBack(ctx, scratch, group, next)
	if err != nil {
		return err
	}
	if err := applyFirstEntry(scratch, group, machine, next, Loss{}); err != nil {
		return err
	}
	rows, heirs := scratch.View(group), h.db.Import(group)
	defer rows.Close()
	defer heirs.Close()
	cursor := rows.Scan([]byte{0}, []byte{0xff})
	defer cursor.Close()
	for ; cursor.Valid() && err == nil; cursor.Next() {
		err = heirs.PutRaw(cursor.Key(), cursor.Raw())
	}
	if err := errors.Join(err, rows.Err()); err != nil {
		return err
	}
	if err := h.nameHeir(group, next.Heir); err != nil {
		return err
	}
	return heirs.Commit(ctx)
}

// readBack writes all that a backup has into empty rows, and returns their machine.
func (h *Host) readBack(ctx context.Context, db *tables.DB, group uint64, next Refounding) (Machine, error) {
	err := next.Backup.Rows(ctx, func(rows []Row) error {
		return inBatch(db, group, func(batch *tables.Batch) {
			batch.Put([]byte(appliedKey), &consensuspb.Applied{Replica: uint64(next.Heir - 1), Index: seedIndex}) // A start then erases them.
			for _, row := range rows {
				batch.PutValue(row.Key, row.Value)
			}
		})
	})
	if err == nil {
		err = h.applyBackup(ctx, db, group, next)
	}
	if err != nil {
		return nil, err
	}
	return h.openMachine(db, group)
}

func (h *Host) applyBackup(ctx context.Context, db *tables.DB, group uint64, next Refounding) error {
	var machine Machine
	unheardBytes := maxUnheardBytes
	last, err := next.Backup.Commands(ctx, func(commands []Command) (err error) {
		if unheardBytes >= maxUnheardBytes {
			unheardBytes = 0
			machine, err = h.openMachine(db, group)
		}
		for len(commands) > 0 && err == nil {
			err = inBatch(db, group, func(batch *tables.Batch) {
				for ; len(commands) > 0 && batch.Err() == nil && batch.Bytes() < maxWrittenBytes; commands = commands[1:] {
					machine.Apply(batch, commands[0].Index, commands[0].Data)
					unheardBytes += len(commands[0].Data)
				}
				machine.Finish(batch)
			})
		}
		return err
	})
	if err == nil && last < next.Committed.Index {
		return fmt.Errorf("the backup ends at entry %d, and had reached %d", last, next.Committed.Index)
	}
	return err
}
