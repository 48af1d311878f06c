package namespace

import (
	"fmt"
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// advancesToCollect returns how many entries release 15,000 small files, if each takes so long to go through the log.
func advancesToCollect(t *testing.T, roundMs uint64) (advances uint64) {
	b := newRig(t)
	for first := 0; first < 30_000; first += 500 {
		var puts []*pb.Change
		for i := first; i < first+500; i++ {
			puts = append(puts, put(fmt.Sprint(i%15_000), fmt.Sprint(i)))
		}
		b.wantVersion(b.commit(puts...), uint64(first/500+1))
	}
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1))}}})
	for more := true; more; advances++ {
		b.nowMs += roundMs
		if more = b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}).More; b.work > 2*pieceWork {
			t.Fatalf("one entry did %d of work", b.work)
		}
	}
	if h := b.machine.header; h.HistoricalBytes != 0 {
		t.Fatalf("%d bytes of old versions are left", h.HistoricalBytes)
	}
	return advances
}

func TestCollectionThatStaysBehindOnASlowLogTakesLargerPieces(t *testing.T) {
	const slowMs = 200
	fast, slow := advancesToCollect(t, 1), advancesToCollect(t, slowMs)
	t.Logf("%d entries on a fast log, and %d on a slow one", fast, slow)
	if slow*slowMs > 20_000 {
		t.Errorf("collection took %d entries, or %d ms", slow, slow*slowMs)
	}
	if fast < 4*slow {
		t.Errorf("it took %d entries where they were quick, and so held commits up as long as in the %d where they were slow", fast, slow)
	}
}
