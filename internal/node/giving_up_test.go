package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

// The removal gets no answer, since the root waits for another node too. That one then returns, or is removed in its turn.
func TestANodeThatTheRootHasDoneWithoutIsRemoved(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"returns", "is removed too"} {
		t.Run("the other "+fate, func(t *testing.T) {
			o := newOutage(t, "abcab")
			disks := o.end(true, o.everyone()...)
			gone, other := disks[0], *diskOf(disks, o.nonVoters()[0])
			o.run(slices.DeleteFunc(disks, func(disk node.Config) bool { return disk.Name == gone.Name || disk.Name == other.Name })...)
			o.awaitNamedWait("tiles")
			via := o.nodes[o.voters[1]]
			remove := func(name string) error {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				_, err := o.client(via).RemoveNode(ctx, name, client.RemoveOptions{Force: true})
				return err
			}
			if err := remove(gone.Name); client.Code(err) != client.Unknown {
				t.Fatalf("the first removal: %v", err)
			}
			isRemoved := func() bool {
				m := o.mapAt(via)
				record := m.NodeNamed(gone.Name)
				return m.Epoch() > 0 && (record == nil || record.Removed)
			}
			if fate == "returns" {
				o.run(other)
			} else {
				// A call whose answer comes too late has its effect all the same, and the next then finds no such member.
				unanswered := false
				o.await("the other is removed", func() bool {
					err := remove(other.Name)
					t.Logf("the second removal: %v", err)
					if unanswered && client.Code(err) == client.NotFound {
						m := o.mapAt(via)
						record := m.NodeNamed(other.Name)
						return m.Epoch() > 0 && (record == nil || record.Removed)
					}
					unanswered = unanswered || client.Code(err) == client.Unknown
					return err == nil
				})
			}
			o.await("the first is no member", isRemoved)
			o.commit(via.Name)
		})
	}
}

func TestARemovalThatDidNotFreeTheRootDoesNotTakeEffectMuchLater(t *testing.T) {
	o := newOutage(t, "abcab")
	disks := o.end(true, o.everyone()...)
	gone, other := disks[0], *diskOf(disks, o.nonVoters()[0])
	o.run(slices.DeleteFunc(disks, func(disk node.Config) bool { return disk.Name == gone.Name || disk.Name == other.Name })...)
	o.awaitNamedWait("tiles")
	via := o.nodes[o.voters[1]]
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := o.client(via).RemoveNode(ctx, gone.Name, client.RemoveOptions{Force: true}); client.Code(err) != client.Unknown {
		t.Fatalf("the removal gives %v", err)
	}
	time.Sleep(time.Minute + 5*time.Second)
	o.run(other)
	time.Sleep(10 * time.Second) // A root that still had the word would go on now.
	if o.mapAt(via).NodeNamed(gone.Name).GetRemoved() {
		t.Fatal("the node has been removed")
	}
	o.run(gone)
	o.commit(gone.Name)
}

// One voter is destroyed, and no mark says so yet. Another comes back with its volume not mounted. If it were admitted,
// its disk would count no more, and the group would never have a majority again.
func TestAnEmptyDiskIsNotAdmittedBesideADeadVoterThatIsNotMarkedDown(t *testing.T) {
	o := newOutageWith(t, "abcab", 4*timeout)
	disks := o.end(true, o.voters[:2]...)
	unmounted := disks[0]
	unmounted.FS, unmounted.Join = disktest.New(), []string{o.voters[2] + ":1"}
	o.run(unmounted)
	o.await("its join is refused", func() bool {
		if record := o.mapAt(o.nodes[o.voters[2]]).NodeNamed(unmounted.Name); record.GetIncarnation() > 1 {
			t.Fatalf("it was admitted: %v", record)
		}
		_, body := o.request("GET", o.nodes[unmounted.Name], "/readyz")
		return strings.Contains(body, "namespace tiles would lose its majority")
	})
	o.end(true, unmounted.Name)
	disks[1].FS, disks[1].Join = disktest.New(), unmounted.Join
	o.run(disks...)
	o.commit(unmounted.Name)
}
