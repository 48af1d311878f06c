package namespace

import (
	"bytes"
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// The model knows nothing of room. But whatever a log says of it, replicas that batch and restart at other places must agree.
func TestReplicasAgreeWhileRoomComesAndGoes(t *testing.T) {
	for seed, pauses := uint64(0), 0; pauses < 10; seed++ {
		if seed == 1000 {
			t.Fatal("too few jobs have paused")
		}
		s := newSim(openTables(t), seed)
		if err := s.run(); err != nil {
			t.Fatal(err)
		}
		steady := replica{db: s.db, group: s.group + 2, pieceWork: s.pieceWork}
		restless := replica{db: s.db, group: s.group + 3, pieceWork: s.pieceWork}
		steady.found(0)
		restless.found(0)
		short := false
		for i, l := range s.log {
			entry := &pb.Entry{}
			mustHold(entry.UnmarshalVT(l.entry))
			// Room ends more readily while there are jobs, or few would pause.
			short = short != (s.oneIn(20) || len(steady.machine.header.Working) > 0 && s.oneIn(3))
			entry.ShortOfRoom = short
			data, _ := entry.MarshalVT()
			if first, second := steady.machine.Apply(steady.batch, uint64(i+1), data), restless.machine.Apply(restless.batch, uint64(i+1), data); !alike(first, second) {
				t.Fatalf("seed %d, entry %d: one replica says %v, and the other %v", seed, i+1, first, second)
			}
			if steady.machine.Progress().Paused {
				pauses++
			}
			restless.flush()
			restless.restart()
		}
		if steady.flush(); !bytes.Equal(steady.dump(), restless.dump()) {
			t.Errorf("seed %d: the replicas have other rows", seed)
		}
		steady.batch.Close()
		restless.batch.Close()
	}
}
