package apply

import (
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// DataFormat is that of the leader which logged an entry. Level 0 has entries of formats 2.10, 3.10 and 4.10.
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
