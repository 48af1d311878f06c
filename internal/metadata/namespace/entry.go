package namespace

import (
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// EntryFormat is that of the log's entries. What they do goes by the level.
const EntryFormat = 10

// NewEntry makes an entry of an encoded command, with all that chooses the rules by which it applies.
// A leader adds its clock, and what it knows of its disks and its pace.
func NewEntry(atLevel uint32, loggedMs uint64, command []byte) *pb.Entry {
	return &pb.Entry{Format: EntryFormat, Level: atLevel, LoggedMs: loggedMs, Command: command, SinceFormat4: atLevel == level.Zero}
}

// decoded is an Entry that is ready to be applied, once.
type decoded struct {
	entry                pb.Entry
	command              pb.Command
	entryErr, commandErr error
}

func (d *decoded) read(a *arena.Arena, data []byte) *decoded {
	if d.entryErr = a.Unmarshal(&d.entry, data); d.entryErr == nil {
		d.commandErr = a.UnmarshalCommand(&d.command, &d.entry)
	}
	return d
}

// decode is for an entry that is only looked at.
func decode(data []byte) *decoded { return new(decoded).read(&arena.Arena{}, data) }

// isPiece reports whether the entry does a piece of large work, and nothing else that takes long.
func (d *decoded) isPiece() bool { return d.command.GetAdvance() != nil || d.command.GetVouch() != nil }

// checkRules fails for an entry that this build cannot apply as every other replica does.
func (d *decoded) checkRules() error {
	if d.entryErr != nil || d.entry.Format != EntryFormat {
		return fmt.Errorf("it has format %d, and this build reads %d", d.entry.Format, EntryFormat)
	}
	return level.Check(d.entry.Level)
}
