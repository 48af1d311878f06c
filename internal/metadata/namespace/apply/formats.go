package apply

import (
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Format 4.10 took over the directories of 2.10 and 3.10 as they were. So level 0 has their rows, and until a replica's first
// checkpoint also their entries. This file, OldTimes and each use of LoggedBefore can go when level 0 does.

// DataFormat is that of the leader which logged an entry.
type DataFormat int

const (
	Format2 DataFormat = 2 + iota
	Format3
	Format4
)

// FormatOf returns format4 for all later ones too, since their rules go by the level.
func FormatOf(entry *pb.Entry) DataFormat {
	switch {
	case entry.Level > level.Zero || entry.SinceFormat4:
		return Format4
	case entry.SinceFormat3:
		return Format3
	}
	return Format2
}
