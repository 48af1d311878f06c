package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// One small request can make any amount of work, long after its leader has admitted it. So each entry says whether room is
// short. Work that adds files is then refused if it still can be, and else goes on in room that was set aside for it. One that has none waits.

// ErrShortOfRoom refuses what would add files.
func ErrShortOfRoom() error {
	return errs.New(errs.Full, "the disks of the namespace's replicas are full, but for the room that deleting needs; nothing was applied")
}

// paused reports whether a transaction's job must wait for room. A client's cannot be refused once it has begun to write,
// since that would cost the transaction all that it holds.
func (m *Machine) paused(lease uint64) bool {
	if !m.shortOfRoom {
		return false
	}
	t := m.leases.Open[lease].Transaction
	return t.Kind == pb.Transaction_KIND_LONG && len(t.Jobs) > 0 && !t.Jobs[0].OnTrial && m.lacksRoom(t.Jobs[0])
}

// lacksRoom is false of a job that has passed a trial in which its room was set aside.
func (m *Machine) lacksRoom(job *pb.Job) bool {
	return m.shortOfRoom && job.Change.GetDelete() == nil && (!job.Passed || job.OwedBytes == 0)
}

// countOwed follows the plan of a job's piece. What is owed does not fall to 0 before the job's end.
func (p *plan) countOwed(job *pb.Job) {
	var bytes uint64
	for _, e := range p.edited {
		// Each block's row is written again, for its count.
		bytes += uint64(len(e.path) + tree.RowOverheadBytes + e.after.SizeVT() + len(e.after.GetBlocks())*blockRowBytes)
	}
	if job.OnTrial && p.Header.Level >= level.Two {
		job.OwedBytes = max(1, job.OwedBytes+bytes)
	} else if job.OwedBytes != 0 {
		job.OwedBytes = max(1, schema.Less(job.OwedBytes, bytes))
	}
}

func (m *Machine) goesOn(lease uint64) bool { return !m.paused(lease) && !m.follows(lease) }

func (m *Machine) anyGoesOn(leases []uint64) bool { return slices.ContainsFunc(leases, m.goesOn) }

// A commit that has its version cannot wait for room: nothing that is deleted after it expires until it is folded. So its node
// counts what the fold will write as used, from the check on. A commit that does not fit then finds room short before it has its
// version, and one that does cannot lose its room to others. The count is this replica's own, and no entry applies by it.

const (
	blockRowBytes = 96
	// foldSample is how many intents stand for all after a start.
	foldSample = 64
	// usualDeletionBytes stands for a file that an older format wrote without counting it.
	usualDeletionBytes = 512
)

// foldBytes is what it writes to fold an intent over a file: that ends the intent, and adds a change, a dead file and a living one.
// A change has the hashes of the file that dies.
func foldBytes(path string, intent *pb.Intent, before *pb.File) uint64 {
	return uint64(4*(len(path)+tree.RowOverheadBytes) + intent.File.SizeVT() + 2*before.SizeVT())
}

// OwedBytes is about how much the staged commit and the jobs have yet to write. It must not be called during Apply.
func (m *Machine) OwedBytes() uint64 {
	bytes := m.owedToCommit()
	for _, lease := range m.header.Working {
		if jobs := m.leases.Open[lease].GetTransaction().GetJobs(); len(jobs) > 0 && m.header.SealIndex == 0 {
			bytes += jobs[0].OwedBytes
		}
	}
	return bytes
}

func (m *Machine) owedToCommit() uint64 {
	if m.header.StagedCommit == nil || m.header.SealIndex != 0 {
		return 0
	}
	return m.owedBytes
}

// guessOwed stands in for the count, which a start has forgotten.
func guessOwed(rows *tables.Reader, l *pb.StagedCommit) uint64 {
	if l == nil {
		return 0
	}
	from := ""
	if l.Version != 0 {
		from = l.From
	}
	intents := rows.Scan(schema.NumberTextKey(schema.Intents, l.Lease, from), schema.NumberKey(schema.Intents, l.Lease+1))
	defer intents.Close()
	var bytes, seen uint64
	for ; intents.Valid() && seen < foldSample; intents.Next() {
		path, intent, before := tree.PathOf(intents, schema.NumberedBytes, 0), &pb.Intent{}, &pb.File{}
		intents.Read(intent)
		rows.Get(schema.TextKey(schema.Files, path), before)
		bytes, seen = bytes+foldBytes(path, intent, before), seen+1
	}
	return bytes / max(1, seen) * l.Changes
}

// A deletion is never refused for room, though it writes rows before it frees any, and history keeps them. So the room for deleting
// a file is kept from when the file is written.

// DeletionBytes is about how much it would write to delete every file, with those that the staged commit is about to add.
// It must not be called during Apply.
func (m *Machine) DeletionBytes() uint64 {
	bytes := m.header.DeletionBytes
	if m.header.StagedCommit.GetFiles() > 0 {
		bytes += 2 * m.owedToCommit() // To delete a new file takes about twice its fold.
	}
	return max(bytes, m.header.Files*usualDeletionBytes)
}
