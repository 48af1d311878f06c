package host

import (
	"crypto/rand"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (g *trio) followerNodes() (a, b uint32) {
	a = g.leaderNode()%3 + 1
	return a, a%3 + 1
}

// leaveOnlyAFullFollower has one follower run out of room, and miss the file "late". Then the other dies.
func (g *trio) leaveOnlyAFullFollower(full, dead uint32) {
	g.ailing[full].Store(new(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	for i, path := range []string{"early", "late"} {
		if code := g.createIfAbsent(byte(100+i), path); code != "" {
			g.t.Errorf("to create %q gave %q", path, code)
		}
		time.Sleep(time.Second)
	}
	g.nets[dead].Close()
	time.Sleep(5 * time.Second)
}

func TestFilesAreReadWhileOneFollowerIsFullAndTheOtherDead(t *testing.T) {
	withTrio(t, func(g *trio) {
		full, dead := g.followerNodes()
		g.leaveOnlyAFullFollower(full, dead)
		defer g.ailing[full].Store(nil)
		for _, ref := range []string{"", "v2"} {
			began := time.Now()
			if _, _, err := g.client.Query(g.t.Context(), g.ns, locating(ref, "late")); err != nil || time.Since(began) > route.AttemptTimeout {
				g.t.Errorf("a read at %q gave %v after %v", ref, err, time.Since(began))
			}
		}
	})
}

func TestALeaderThatIsInDisputeNeverAnswersUnaided(t *testing.T) {
	withRowsThatDiffer(t, time.Minute, func(g *trio) {
		time.Sleep(2 * g.compareEvery)
		full, dead := g.followerNodes()
		g.leaveOnlyAFullFollower(full, dead)
		defer g.ailing[full].Store(nil)
		if _, _, err := g.client.Query(g.t.Context(), g.ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}}); !errs.Is(err, errs.Unavailable) {
			g.t.Errorf("a description gave %v", err)
		}
	})
}

// While the quick follower lives, nothing holds the leader back for the slow one.
func TestAGroupGoesOnWhenOneFollowerHasMinutesToApplyAndTheOtherDies(t *testing.T) {
	withPreparedTrio(t, func(g *trio) { g.memoryBytes = 2 << 20 }, func(g *trio) {
		// Most of these leave memory.
		const commits, each = 80, 100
		changeAll := func(change func() *varvepb.Change) {
			for i := range commits {
				commit := &pb.Commit{}
				for j := range each {
					c := change()
					c.Path, commit.Changes = fmt.Sprintf("%03d/%03d", i, j), append(commit.Changes, &pb.Change{Change: c})
				}
				id := &varvepb.RequestId{BirthMs: 1, Nonce: []byte(rand.Text()[:16])}
				result, err := g.client.Propose(g.t.Context(), g.ns, &pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}}, new(route.Doubt))
				if err != nil || result.Error != nil {
					g.t.Fatal(err, result)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		changeAll(func() *varvepb.Change {
			put := &varvepb.Put{Metadata: map[string]string{"a": ""}}
			for range 30 {
				put.Metadata["a"] += rand.Text()
			}
			return &varvepb.Change{Op: &varvepb.Change_Put{Put: put}}
		})
		time.Sleep(10 * time.Second)
		slow, dead := g.followerNodes()
		g.ailing[slow].Store(new(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		}))
		defer g.ailing[slow].Store(nil)
		changeAll(func() *varvepb.Change { return &varvepb.Change{Op: &varvepb.Change_Put{Put: &varvepb.Put{}}} })
		g.nets[dead].Close()
		time.Sleep(10 * time.Second)
		if read, write := g.locateCode("000/000"), g.createIfAbsent(1, "new"); read != "" || write != "" {
			g.t.Errorf("a read gave %q and a write %q", read, write)
		}
		time.Sleep(30 * time.Second)
		lagging, _ := g.hosts[slow].Status(g.ns.Id)
		if lagging.Applied >= lagging.Commit {
			g.t.Errorf("the follower is not slow enough to show anything: %+v", lagging)
		}
	})
}
