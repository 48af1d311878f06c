package namespace

import (
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Format 4.10 took over the directories of 2.10 and 3.10 as they were. So level 0 has their rows, and until a replica's first
// checkpoint also their entries. This file, migration_dates.go and each use of LoggedBefore can go when level 0 does.

// doubtsOldRaise holds if a build of format 2.10 may have ended a raise early. It left no trace but that the settings have changed.
func doubtsOldRaise(h *pb.Header) bool {
	return !h.RaisesRechecked && h.SettingsIndex != 0 && h.PackBytes > 0
}

// recheckRaises makes one more raise of that doubt. In a new namespace it comes with the first entry, and finds none.
func (s step) recheckRaises() {
	if s.LoggedBefore(apply.Format3) {
		return
	}
	if doubtsOldRaise(s.Header) {
		s.Header.RaisedIndex = s.Index
	}
	s.Header.RaisesRechecked = true
}
