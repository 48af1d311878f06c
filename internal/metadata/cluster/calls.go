package cluster

import (
	"encoding/binary"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A DeleteBucket that found no bucket leaves no name to rest, and a late attempt at it could meet the name's first owner. So the
// root remembers what each such call means, for as long as a name rests. The rows lie by spans of that length, to be dropped together.

func callKey(span uint64, call []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{callTable}, span), call...)
}

func findCall(batch *tables.Batch, span uint64, call []byte) (bound *clusterpb.BoundCall, found bool) {
	bound = &clusterpb.BoundCall{}
	found = batch.Get(callKey(span, call), bound) || span > 0 && batch.Get(callKey(span-1, call), bound)
	return bound, found
}

func keepCall(batch *tables.Batch, span uint64, call []byte, bound *clusterpb.BoundCall) {
	from, to := callKey(0, nil), callKey(max(span, 1)-1, nil)
	old := batch.Scan(from, to)
	some := old.Valid()
	if old.Close(); some {
		batch.DeleteRange(from, to)
	}
	batch.Put(callKey(span, call), bound)
}

// bindCall lets a call go by the time that the name which it freed has rested, since a forked process may then repeat its ID.
func (m *Machine) bindCall(batch *tables.Batch, bind *clusterpb.BindCall) uint64 {
	rest := m.state.beginRest()
	span := uint64(rest.Now / (rest.Until - rest.Now))
	if bound, _ := findCall(batch, span, bind.Call); bound.Until > rest.Now {
		return bound.Id
	}
	bound := &clusterpb.BoundCall{Id: m.state.Namespace(bind.Name).GetId(), Until: rest.Until}
	keepCall(batch, span, bind.Call, bound)
	if rest.Until > m.state.restClock.GetUntil() {
		m.change(batch, &clusterpb.Delta{RestClock: rest})
	}
	return bound.Id
}
