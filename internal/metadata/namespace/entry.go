package namespace

import (
	"fmt"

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

// Decoded is an Entry that is ready to be applied, once.
type Decoded struct {
	entry                pb.Entry
	command              pb.Command
	entryErr, commandErr error
}

// Decode needs no state, so any goroutine may do it ahead of time.
func Decode(data []byte) *Decoded {
	d := &Decoded{}
	if d.entryErr = d.entry.UnmarshalVT(data); d.entryErr == nil {
		d.commandErr, d.entry.Command = d.command.UnmarshalVT(d.entry.Command), nil
	}
	return d
}

// IsPiece reports whether the entry does a piece of large work, and nothing else that takes long.
func (d *Decoded) IsPiece() bool { return d.command.GetAdvance() != nil || d.command.GetVouch() != nil }

// checkRules fails for an entry that this build cannot apply as every other replica does.
func (d *Decoded) checkRules() error {
	if d.entryErr != nil || d.entry.Format != EntryFormat {
		return fmt.Errorf("it has format %d, and this build reads %d", d.entry.Format, EntryFormat)
	}
	return level.Check(d.entry.Level)
}
