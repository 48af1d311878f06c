package cluster

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// An S3 request gives only a bucket's name, and a copy of it may come late. So a name that has been freed rests, for longer than
// any retry lasts. Whoever takes it sooner says so, and S3 then writes nothing there until the rest is over.
//
// The time of day can jump, so the rest is counted in ticks of the root's own clock. A replica of the root proposes the next tick
// once it has seen the last for a while. The clock runs only while something waits for it.

// RestTicks is how many whole ticks a rest lasts.
const RestTicks = 8

// RestClock is nil until something has waited for it.
func (m *Map) RestClock() *clusterpb.RestClock { return m.restClock }

// beginRest returns the clock that runs until a rest which begins now is over. The present tick may have all but passed.
func (m *Map) beginRest() *clusterpb.RestClock {
	now := m.restClock.GetNow()
	return &clusterpb.RestClock{Now: now, Until: now + 1 + RestTicks}
}

// tick ignores a proposal that another has come before.
func (m *Machine) tick(batch *tables.Batch, to uint32) {
	if clock := m.state.restClock; to == clock.GetNow()+1 && to <= clock.GetUntil() {
		m.change(batch, &clusterpb.Delta{RestClock: &clusterpb.RestClock{Now: to, Until: clock.Until}})
	}
}

func freedKey(name string) []byte { return append([]byte{freedTable}, name...) }

// readFreed is all zeros for a name that no namespace has left.
func readFreed(batch *tables.Batch, name string) *clusterpb.FreedName {
	freed := &clusterpb.FreedName{}
	batch.Get(freedKey(name), freed)
	return freed
}

// free leaves a name to its next owner, whose versions all lie above the last of this one. Version 0 is empty in every namespace.
// The row is never archived.
func free(batch *tables.Batch, name string, lastVersion uint64, restsUntil uint32) {
	freed := readFreed(batch, name)
	if freed.RestsUntil = restsUntil; lastVersion > 0 {
		freed.Origin = max(freed.Origin, lastVersion+1)
	}
	batch.Put(freedKey(name), freed)
}

func errResting(name string) *errs.Error {
	return errs.New(errs.Conflict, "a namespace named %[1]s was deleted a short while ago, and the name rests, by default for about two hours, "+
		"so that no late request meets a new one; `varve ns create %[1]s --reuse` takes it now, but S3 cannot write there until then", name)
}

// Rests reports whether the map shows that a name rests. The root knows it of an archived tombstone's too.
func (m *Map) Rests(name string) bool {
	return slices.ContainsFunc(m.namespaces, func(ns *clusterpb.Namespace) bool { return ns.Name == name && ns.RestsUntil > m.restClock.GetNow() })
}
