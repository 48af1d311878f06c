package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level/recorded"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// entryBy makes an entry as a leader of that format did.
func (b *rig) entryBy(format apply.DataFormat, command *pb.Command) *pb.Entry {
	entry := b.entry(command)
	entry.Level, entry.SinceFormat3, entry.SinceFormat4 = 0, format >= apply.Format3, format >= apply.Format4
	return entry
}

func (b *rig) applyBy(format apply.DataFormat, command *pb.Command) *pb.Result {
	return b.applyEntry(fuzztest.Encode(b.entryBy(format, command)))
}

// Each of these begins with entries of format 2.10, and goes on with those of 3.10 and 4.10.
func TestTheUpgradedLogsOfLevel0ApplyAsTheyDid(t *testing.T) {
	t.Parallel()
	recorded.Replay(t, "testdata/upgraded.logs", foundRecorded)
}
