package cluster

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// An S3 call that creates or deletes a bucket gives only a name, and its attempts may come in any order, between which the name
// may change hands. So the root remembers which namespace each such call means. It has no clock, and keeps a call through the
// span of its log in which it came, and the next.
const callSpanEntries = 1 << 18

func callKey(span uint64, call []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{callTable}, span), call...)
}

func findCall(batch *tables.Batch, index uint64, call []byte) (bound *clusterpb.BoundCall, found bool) {
	bound, span := &clusterpb.BoundCall{}, index/callSpanEntries
	found = batch.Get(callKey(span, call), bound) || span > 0 && batch.Get(callKey(span-1, call), bound)
	return bound, found
}

// beginsAnew reports whether an attempt is a forked process's, whose call has the name of an earlier one. Its first attempt looked
// like a late one, and was told "perhaps". But nobody retries a late attempt, and the earlier call has used this number up.
func beginsAnew(bound *clusterpb.BoundCall, sharedAttempt uint32) bool {
	return bound.Next != nil && sharedAttempt == max(bound.Highest, 2)
}

func (m *Machine) bindCall(batch *tables.Batch, index uint64, bind *clusterpb.BindCall) uint64 {
	bound, found := findCall(batch, index, bind.Call)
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
	forgetCalls(batch, index)
	batch.Put(callKey(index/callSpanEntries, bind.Call), bound)
	return bound.Id
}

func forgetCalls(batch *tables.Batch, index uint64) {
	from, to := callKey(0, nil), callKey(max(index/callSpanEntries, 1)-1, nil)
	old := batch.Scan(from, to)
	some := old.Valid()
	if old.Close(); some {
		batch.DeleteRange(from, to)
	}
}

// createOnce succeeds, and does nothing, if another attempt has made the namespace or found one.
func (m *Machine) createOnce(batch *tables.Batch, index uint64, create *clusterpb.CreateNamespace) *errs.Error {
	bind := &clusterpb.BindCall{Call: create.Call, Name: create.Name, SharedAttempt: create.SharedAttempt}
	if bound, found := findCall(batch, index, create.Call); found && !beginsAnew(bound, create.SharedAttempt) {
		m.bindCall(batch, index, bind)
		return nil
	}
	err := m.createNamespace(batch, create)
	if m.state.Namespace(create.Name) != nil {
		m.bindCall(batch, index, bind)
	}
	return err
}

// A late attempt at a write may also find the name with a new namespace, whose log knows nothing of the retry that was answered.
// So a namespace's retried calls are left to the next of its name, in whose record every gateway has them.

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
