package namespace

import (
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Format 4.10 took over the directories of 2.10 and 3.10 as they were. So level 0 has their rows, and until a replica's first
// checkpoint also their entries. This file, migration_dates.go and each use of loggedBefore can go when level 0 does.

// dataFormat is that of the leader which logged an entry.
type dataFormat int

const (
	format2 dataFormat = 2 + iota
	format3
	format4
)

// formatOf returns format4 for all later ones too, since their rules go by the level.
func formatOf(entry *pb.Entry) dataFormat {
	switch {
	case entry.Level > level.Zero || entry.SinceFormat4:
		return format4
	case entry.SinceFormat3:
		return format3
	}
	return format2
}

// loggedBefore reports whether the entry must do without a rule that came with a format.
func (s step) loggedBefore(format dataFormat) bool { return s.loggedBy < format }

// doubtsOldRaise holds if a build of format 2.10 may have ended a raise early. It left no trace but that the settings have changed.
func doubtsOldRaise(h *pb.Header) bool {
	return !h.RaisesRechecked && h.SettingsIndex != 0 && h.PackBytes > 0
}

// recheckRaises makes one more raise of that doubt. In a new namespace it comes with the first entry, and finds none.
func (s step) recheckRaises() {
	if s.loggedBefore(format3) {
		return
	}
	if doubtsOldRaise(s.header) {
		s.header.RaisedIndex = s.index
	}
	s.header.RaisesRechecked = true
}
