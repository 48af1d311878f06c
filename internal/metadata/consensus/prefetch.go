package consensus

import "github.com/tidewater-imaging/varve/internal/base/prefetch"

// A turn visits dozens of replicas, and has seldom the core that the last turn had. So it asks for the memory of them all before it
// begins, where it would wait for each line in turn (journal 197). Only speed depends on this.

// noteFootprint reports whether it has found the parts of Raft's state, which are the library's own.
func (r *replica) noteFootprint() bool {
	return r.footprint.Add(r.raft, "raft", "raftLog") && r.footprint.Add(r.entries, "group")
}

// fetch takes two passes, since a replica says where the rest lies. Some may be nil.
func fetch(replicas []*replica) {
	for _, r := range replicas {
		prefetch.Object(r)
	}
	for _, r := range replicas {
		if r != nil {
			r.footprint.Fetch()
			prefetch.Object(r.seen)
			prefetch.Map(r.followers)
			r.backing.Prefetch()
			prefetch.Slice(r.checks.own[max(0, len(r.checks.own)-1):])
		}
	}
}

// fetchFor does that for the tasks that concern one replica each.
func (l *loop) fetchFor(work []task) {
	l.visiting = l.visiting[:0]
	for _, t := range work {
		switch t := t.(type) {
		case *proposal:
			l.visiting = append(l.visiting, t.replica)
		case *read:
			l.visiting = append(l.visiting, t.replica)
		case *write:
			l.visiting = append(l.visiting, t.replica)
		case *outcome:
			l.visiting = append(l.visiting, t.replica)
		}
	}
	fetch(l.visiting)
	clear(l.visiting)
}
