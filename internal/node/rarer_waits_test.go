package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// waitsLong is much longer than watchers take.
const waitsLong = 10 * time.Second

// expectUnavailable wants every read of a ref to be refused for so long, and with no other error.
func (o *outage) expectUnavailable(via, ref string, long time.Duration) {
	o.t.Helper()
	c := o.client(o.nodes[via])
	ctx, cancel := context.WithTimeout(o.t.Context(), long)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		_, err := c.List(ctx, client.Address{Namespace: "tiles", Ref: ref}, client.ListOptions{})
		if client.Code(err) != client.Unavailable {
			o.t.Fatalf("a read of %q through %s gives %v", ref, via, err)
		}
	}
}

func TestAnEmptyNodeThatNamesNoOtherToJoinIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	for _, names := range []string{"itself", "nobody"} {
		t.Run(names, func(t *testing.T) {
			o := newOutage(t, "abc")
			disks := o.end(true, o.everyone()...)
			if disks[0].FS, disks[0].Join = disktest.New(), nil; names == "itself" {
				disks[0].Join = []string{disks[0].Advertise}
			}
			o.run(disks...)
			o.commit(o.voters[1])
			o.commit(o.voters[0])
		})
	}
}

// Only the root's word shows the restarted voter that its map is new, and so who its group's voters are.
func TestANamespaceWaitsForAnEmptyVoterWhileTheRootIsDown(t *testing.T) {
	o := newOutage(t, "abcab")
	var all []*process
	for _, p := range o.nodes {
		all = append(all, p)
	}
	if root, _ := o.byRoot(all); len(root) != 5 {
		t.Fatalf("the root has %d voters", len(root))
	}
	disks := o.end(true, o.everyone()...)
	disks[0].FS, disks[0].Join = disktest.New(), []string{o.voters[1] + ":1"}
	away := o.nonVoters()
	for _, disk := range disks {
		if !slices.Contains(away, disk.Name) {
			o.run(disk)
		}
	}
	o.expectUnavailable(o.voters[1], "", waitsLong)
	o.run(*diskOf(disks, away[0]), *diskOf(disks, away[1]))
	o.commit(o.voters[1])
}

// A second node that was given the same name by mistake would ask the same, while the first is cut off with the newest commits.
func TestTheRootWaitsForAVoterThatIsBackEmptyAtANewAddress(t *testing.T) {
	o := newOutage(t, "abc")
	disks := o.end(true, o.everyone()...)
	empty := disks[0]
	empty.FS = disktest.New()
	moved := empty
	moved.Advertise, moved.Join = "elsewhere:1", []string{o.voters[1] + ":1"}
	o.run(moved, disks[1], disks[2])
	o.expectUnavailable(o.voters[1], "", waitsLong)
	o.awaitNamedWait("tiles")
	o.stopSeen(moved.Name)
	o.run(empty)
	o.commit(o.voters[1])
}

// This is what the wait above is for. Only one disk goes back, and none is lost.
func TestASecondMachineWithAnAbsentVotersNameLetsNoRollbackLoseACommit(t *testing.T) {
	o := newOutage(t, "abc")
	holder, old, away := o.voters[0], o.voters[1], o.voters[2]
	behind := o.end(true, away)[0]
	o.commit(holder)
	image := o.image(old)
	o.commit(holder)
	disk := o.end(true, holder, old)[0]
	second := disk
	second.FS, second.Advertise, second.Join = disktest.New(), "elsewhere:1", []string{away + ":1"}
	o.run(second, image, behind)
	o.expectNoAnswer(away)
	o.expectNoAnswer(away)
	o.stopSeen(holder)
	o.run(disk)
	o.commit(away)
}

func TestAStrangerAtAMembersAddressNeitherJoinsNorFounds(t *testing.T) {
	s := newSite(t)
	nodes := s.found("abc")
	must(t, nodes[2].stop())
	s.awaitSettled(nodes[:2])
	config := blank("stranger", "c")
	config.Advertise = nodes[2].Advertise
	stranger := s.start(config)
	s.expectInit(stranger, errs.Conflict)
	for until := time.Now().Add(2 * downAfter); time.Now().Before(until); time.Sleep(50 * time.Millisecond) {
		if standing := s.greet(stranger, ""); standing.GetClusterId() != "" {
			t.Fatalf("it is a member: %v", standing)
		}
	}
}
