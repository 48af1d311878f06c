package namespace

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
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

// read leaves the command's strings in the arena's own memory if nothing will keep one, as for nearly all entries. That spares
// the garbage collector a copy of the whole log. A staged commit takes note of the paths that others write.
func (d *decoded) read(a *arena.Arena, data []byte, staged *pb.StagedCommit) *decoded {
	d.entryErr = a.Unmarshal(&d.entry, data)
	if d.entryErr != nil {
		return d
	}
	if staged == nil && hasField(d.entry.Command, batchField) {
		d.commandErr = a.UnmarshalCommand(&d.command, &d.entry)
		if d.commandErr != nil || keepsNoStrings(&d.command) {
			return d
		}
	}
	d.entry.Command, d.command = bytes.Clone(d.entry.Command), pb.Command{}
	d.commandErr = a.UnmarshalCommand(&d.command, &d.entry)
	return d
}

// batchField is the number of Command.Batch.
const batchField = 31

// keepsNoStrings holds for a batch that writes to no transaction, whose lease might keep a change. addResult copies those of its results.
func keepsNoStrings(command *pb.Command) bool {
	return command.GetBatch() != nil && !slices.ContainsFunc(command.GetBatch().Commands, func(c *pb.Command) bool { return c.GetCommit().GetTransaction() != "" })
}

// decode is for an entry that is only looked at.
func decode(data []byte) *decoded { return new(decoded).read(&arena.Arena{}, data, nil) }

// checkRules fails for an entry that this build cannot apply as every other replica does.
func (d *decoded) checkRules() error {
	if d.entryErr != nil || d.entry.Format != EntryFormat {
		return fmt.Errorf("it has format %d, and this build reads %d", d.entry.Format, EntryFormat)
	}
	return level.Check(d.entry.Level)
}

// HeldInLog lists the packs that would have a shard on a node if entries were applied, and the gate refused nothing of them.
func HeldInLog(rows *tables.Reader, entries [][]byte, node uint32) *pb.Held {
	commands := func(yield func(*pb.Command) bool) {
		for _, entry := range entries {
			if !yield(&decode(entry).command) {
				return
			}
		}
	}
	return blocks.HeldAfter(rows, commands, node)
}
