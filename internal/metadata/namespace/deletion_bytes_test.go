package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A sum that drifted would in time keep a whole disk for files that are gone.
func TestTheRoomKeptForDeletingIsThatOfTheLivingFiles(t *testing.T) {
	var all uint64
	for seed := range uint64(40) {
		s := newSim(openTables(t), seed)
		if err := s.run(); err != nil {
			t.Fatal(err)
		}
		r := replica{db: s.db, group: s.group, batch: s.db.Batch(s.group)}
		r.restart()
		var living uint64
		files := r.batch.ScanPrefix(schema.TableKey(schema.Files))
		for ; files.Valid(); files.Next() {
			file := &pb.File{}
			files.Read(file)
			living += tree.DeletionBytes(&apply.Context{LoggedBy: apply.Format4}, string(files.Key()[1:]), file)
		}
		files.Close()
		if kept := r.machine.header.DeletionBytes; kept != living {
			t.Errorf("seed %d: %d bytes are kept for files that need %d", seed, kept, living)
		}
		all += living
		r.batch.Close()
	}
	if all == 0 {
		t.Fatal("no seed has left a file")
	}
}
