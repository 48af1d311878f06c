package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// uncommitted is the part of a replica's log after its commit index. Nothing can reclaim it, so a group
// that cannot commit must not be let fill the log that all groups share. Raft's own count would begin
// anew with each term.
type uncommitted struct {
	after uint64
	sizes []int64 // sizes[i] is that of entry after+1+i
	bytes int64
}

func (u *uncommitted) add(dataBytes int) {
	size := int64(entryBytes + dataBytes)
	u.sizes, u.bytes = append(u.sizes, size), u.bytes+size
}

func (r *replica) loadUncommitted() {
	r.uncommitted.after = r.commit
	for index := r.commit + 1; index <= r.last; index++ {
		r.uncommitted.add(r.entries.DataBytes(index))
	}
	r.host.uncommittedBytes.Add(r.uncommitted.bytes)
}

// countUncommitted takes in new entries, which replace any from the same index on, and the commit index.
func (r *replica) countUncommitted(entries []*raftpb.Entry) {
	u := &r.uncommitted
	before := u.bytes
	for _, e := range entries {
		for n := len(u.sizes); n > 0 && u.after+uint64(n) >= e.GetIndex(); n-- {
			u.sizes, u.bytes = u.sizes[:n-1], u.bytes-u.sizes[n-1]
		}
		u.add(len(e.GetData()))
	}
	for ; u.after < r.commit; u.after++ {
		u.bytes -= u.sizes[0]
		u.sizes = dropFirst(u.sizes)
	}
	r.host.uncommittedBytes.Add(u.bytes - before)
}

// refuseExcess refuses the waiting proposals that come after the limit is reached, so the largest command still
// passes. Once many groups are stuck, each may have only one command uncommitted, which holds up the others least.
func (r *replica) refuseExcess() {
	h := r.host
	limit := h.config.MaxLogBytes / 8
	if h.uncommittedBytes.Load() >= 3*limit {
		limit = 1
	}
	n := 0
	for bytes := r.uncommitted.bytes; n < len(r.waiting) && bytes < limit; n++ {
		bytes += int64(entryBytes + len(r.waiting[n].data))
	}
	excess := r.waiting[n:]
	r.waiting = r.waiting[:n]
	for _, p := range excess {
		p.finish(nil, errs.New(errs.Overloaded, "too much of the group's log has yet to commit"))
	}
	clear(excess)
}
