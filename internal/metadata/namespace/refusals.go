package namespace

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A job may go on after a refusal. Once the version that it began at has expired, no row says which of its writes that version would
// refuse. So its key keeps those that were, and a repeat is refused the same ones, and excused the others (repeated_jobs.go).
// These are level 2's rules. A transaction that begins at level 3 lists nothing, since such a repeat is refused at its beginning.

// maxRefusals bounds a transaction's row, and its key's.
const maxRefusals = 100

// digestOfWrite leaves out the numbers of the versions that its conditions and its copies name, since a repeat may have seen newer versions.
func digestOfWrite(changes []*pb.Change) uint64 {
	var described []byte
	for _, c := range changes {
		needs := ""
		if c.Change.IfVersion != nil {
			needs += "version "
		}
		if !c.Change.GetDelete().GetMissingOk() && !c.Change.GetCopy().GetMissingOk() {
			needs += "source"
		}
		if ref, _ := names.ParseRef(c.Change.GetCopy().GetFromRef()); ref.Numbered && c.DatedRef == "" {
			from := c.Change.GetCopy()
			c = &pb.Change{Change: &varvepb.Change{Path: c.Change.Path, Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: from.From, Move: from.Move}}}}
		}
		described = requests.AppendFields(described, string(requests.DescribeChange(c)), needs)
	}
	return binary.BigEndian.Uint64(requests.DigestOf(described))
}

// noteRefusal passes over one that the transaction's own writes have caused, which a repeat meets by itself.
// It may not meet a file that it has moved there, which it takes for one that it has yet to write (retake).
func (s step) noteRefusal(lease *pb.Lease, changes []*pb.Change, err *errs.Error) {
	t, absent := lease.Transaction, err.GetCode() == errs.NotFound
	if t.Refusals == nil || len(err.GetPaths()) == 0 || !absent && err.Code != errs.Conflict {
		return
	}
	path := err.Paths[0].Path
	refused := slices.IndexFunc(changes, func(c *pb.Change) bool {
		return absent && sourcePath(c.Change) == path || !absent && c.Change.IfVersion != nil && c.Change.Path == path
	})
	switch {
	case refused < 0:
	case s.hasWritten(lease.Id, path) && (absent || !intentAt(s.Rows, lease.Id, path).GetMoved() || changes[refused].Change.GetCopy().GetMove()):
	case len(t.Refusals.Listed) == maxRefusals:
		t.Refusals = nil
	default:
		t.Refusals.Listed = append(t.Refusals.Listed, &pb.RefusedWrite{Write: digestOfWrite(changes), Change: uint32(refused), Absent: absent})
	}
}

// hasWritten reports whether a transaction has written or deleted a file, or any in a folder.
func (s step) hasWritten(lease uint64, path string) bool {
	if path != "" && !strings.HasSuffix(path, "/") {
		return intentAt(s.Rows, lease, path) != nil
	}
	intents := s.Rows.ScanPrefix(schema.NumberTextKey(schema.Intents, lease, path))
	defer intents.Close()
	return intents.Valid()
}

// refuseAgain answers a repeat's write as its first run's was answered, and as often. It is nil if that was not refused.
func (s step) refuseAgain(lease *pb.Lease, changes []*pb.Change) error {
	t := lease.Transaction
	if !seesFirstRun(t) || len(t.Repeat.Awaited.GetListed()) == 0 {
		return nil
	}
	awaited, write := t.Repeat.Awaited, digestOfWrite(changes)
	i := slices.IndexFunc(awaited.Listed, func(r *pb.RefusedWrite) bool { return r.Write == write && int(r.Change) < len(changes) })
	if i < 0 {
		return nil
	}
	refusal := awaited.Listed[i]
	awaited.Listed, t.Repeat.Excused = slices.Delete(awaited.Listed, i, i+1), true
	change := changes[refusal.Change].Change
	if refusal.Absent {
		err := errs.New(errs.NotFound, "there was nothing at %q for the job's first run, which made version %d", sourcePath(change), t.Repeat.Version)
		err.Paths = []*varvepb.PathVersion{{Path: sourcePath(change)}}
		return err
	}
	now := &varvepb.PathVersion{Path: change.Path, Version: publicVersion(tree.Of(s.Rows, s.Header, lease).File(change.Path))}
	return errConflict(s.Header, "a condition failed in the job's first run", []*varvepb.PathVersion{now})
}
