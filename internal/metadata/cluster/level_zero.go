package cluster

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// At level 0 names did not rest, and every namespace began at version 0. This file is a migration: it applies the entries that were
// logged then, and brings their rows to level 1.

// versionsPerEntry is more than an entry could make, since each commit of a batch used up some of the entry's bounded work.
const versionsPerEntry = 100_000

// leaveLevelZero runs once, and its work grows with the deletions so far. Their tombstones do not say how far the versions
// had come, but do say how far the log had. Their names have rested, for all that is known.
func (m *Machine) leaveLevelZero(batch *tables.Batch) {
	for _, ns := range slices.Concat(m.state.namespaces, readTable[clusterpb.Namespace](&batch.Reader, archiveTable)) {
		if ns.Tombstone != nil {
			free(batch, ns.Name, ns.Tombstone.SealIndex*versionsPerEntry-1, 0)
		}
	}
	for _, table := range []byte{callTable, retriedTable} {
		batch.DeleteRange([]byte{table}, []byte{table + 1})
	}
}

// inheritAtZero completes the delta that creates a namespace, and the namespace's record.
func (m *Machine) inheritAtZero(batch *tables.Batch, create *clusterpb.CreateNamespace, ns *clusterpb.Namespace, delta *clusterpb.Delta) {
	ns.Successor, ns.Retried = create.MarkSuccessor && m.state.mayHaveGiven(ns.Name), takeRetried(batch, ns.Name)
	if len(ns.Retried) > 0 {
		delta.Namespaces = append(delta.Namespaces, m.state.dropOldRetried(len(ns.Retried))...)
	}
}

// mayHaveGiven is true of any name once there is an archive, which cannot be searched by name.
func (m *Map) mayHaveGiven(name string) bool {
	return m.archivedEpoch != 0 || slices.ContainsFunc(m.namespaces, func(ns *clusterpb.Namespace) bool { return ns.Name == name })
}

// A call that created or deleted a bucket was kept through the span of the log in which it came, and the next.
const callSpanEntries = 1 << 18

// beginsAnew reports whether an attempt is a forked process's, whose call has the name of an earlier one. Its first attempt looked
// like a late one, and was told "perhaps". But nobody retries a late attempt, and the earlier call has used this number up.
func beginsAnew(bound *clusterpb.BoundCall, sharedAttempt uint32) bool {
	return bound.Next != nil && sharedAttempt == max(bound.Highest, 2)
}

func (m *Machine) bindCallAtZero(batch *tables.Batch, index uint64, bind *clusterpb.BindCall) uint64 {
	bound, found := findCall(batch, index/callSpanEntries, bind.Call)
	switch present := m.state.Namespace(bind.Name).GetId(); {
	case !found:
		bound.Id = present
	case bind.SharedAttempt == 0:
		return bound.Id
	case bind.SharedAttempt == 1:
		bound.Next = &present
	case beginsAnew(bound, bind.SharedAttempt):
		bound.Id, bound.Next = *bound.Next, nil
	}
	bound.Highest = max(bound.Highest, bind.SharedAttempt)
	keepCall(batch, index/callSpanEntries, bind.Call, bound)
	return bound.Id
}

// createOnce succeeds, and does nothing, if another attempt has made the namespace or found one.
func (m *Machine) createOnce(batch *tables.Batch, index uint64, create *clusterpb.CreateNamespace) *errs.Error {
	bind := &clusterpb.BindCall{Call: create.Call, Name: create.Name, SharedAttempt: create.SharedAttempt}
	if bound, found := findCall(batch, index/callSpanEntries, create.Call); found && !beginsAnew(bound, create.SharedAttempt) {
		m.bindCallAtZero(batch, index, bind)
		return nil
	}
	err := m.createNamespace(batch, create)
	if m.state.Namespace(create.Name) != nil {
		m.bindCallAtZero(batch, index, bind)
	}
	return err
}

// A namespace left its retried calls to the next of its name. Nothing reads those lists any more.

const (
	// maxRetriedBytes holds what one seal leaves. The latest namespace's come first.
	maxRetriedBytes = 6 << 10
	// maxAllRetriedBytes is for the whole map.
	maxAllRetriedBytes = 96 << 10
)

func retriedKey(name string) []byte { return append([]byte{retriedTable}, name...) }

func leaveRetried(batch *tables.Batch, name string, retried []byte) {
	if len(retried) > 0 {
		batch.Put(retriedKey(name), &clusterpb.Namespace{Retried: retried[:min(len(retried), maxRetriedBytes)]})
	}
}

func takeRetried(batch *tables.Batch, name string) []byte {
	left := &clusterpb.Namespace{}
	if batch.Get(retriedKey(name), left) {
		batch.Delete(retriedKey(name))
	}
	return left.Retried
}

// dropOldRetried returns new records, without their lists, for the oldest namespaces that must make room for so many bytes.
func (m *Map) dropOldRetried(bytes int) (dropped []*clusterpb.Namespace) {
	holders := slices.DeleteFunc(slices.Clone(m.namespaces), func(ns *clusterpb.Namespace) bool { return len(ns.Retried) == 0 })
	slices.SortStableFunc(holders, func(a, b *clusterpb.Namespace) int { return cmp.Compare(b.Epoch, a.Epoch) })
	for _, ns := range holders {
		if bytes += len(ns.Retried); bytes > maxAllRetriedBytes {
			ns = ns.CloneVT()
			ns.Retried, dropped = nil, append(dropped, ns)
		}
	}
	return dropped
}
