package namespace

import (
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A sum that drifted would in time keep a whole disk for files that are gone. And an old log must leave the header as it did.
func TestTheRoomKeptForDeletingIsThatOfTheLivingFiles(t *testing.T) {
	var all uint64
	for seed := range uint64(40) {
		s := newSim(openTables(t), seed)
		if err := s.run(); err != nil {
			t.Fatal(err)
		}
		if kept := s.machine.header.DeletionBytes; kept != 0 {
			t.Fatalf("seed %d: entries that do not count have counted %d bytes", seed, kept)
		}
		r := replica{db: s.db, group: s.group + 2, pieceWork: s.pieceWork}
		r.found()
		for i, l := range s.log {
			entry := &pb.Entry{}
			mustHold(entry.UnmarshalVT(l.entry))
			entry.CountsDeletion = true
			data, _ := entry.MarshalVT()
			r.machine.Apply(r.batch, uint64(i+1), data)
		}
		r.flush()
		r.restart()
		var living uint64
		files := r.batch.ScanPrefix(tableKey(tableFiles))
		for ; files.Valid(); files.Next() {
			file := &pb.File{}
			files.Read(file)
			living += step{countsDeletion: true}.deletionBytes(string(files.Key()[1:]), file)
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
