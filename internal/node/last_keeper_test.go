package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

// newWithOneKeeper has the replicas of the root and of the namespace on its first three nodes.
func newWithOneKeeper(t *testing.T) (s salvaging, keeper *process) {
	s = newSalvaging(t, "abcd", 4, func(s *site) {
		s.adjustFounded = func(c *node.Config) {
			if c.Zone == "d" {
				c.Roles, c.FS = []string{"gateway", "store"}, &refusingFS{FS: c.FS}
			}
		}
	})
	return s, s.nodes[3]
}

// recoverRootOn starts a node that has stopped with every role, and has it go on alone.
func (s salvaging) recoverRootOn(p *process) *process {
	config := p.Config
	config.Roles = []string{"gateway", "store", "meta"}
	p = s.start(config)
	var options client.RecoverRootOptions
	s.await("the root is recovered", func() bool {
		_, err := s.client(p).RecoverRoot(s.t.Context(), options)
		// That is the last objection. Force from the start would hide any other.
		options.Force = options.Force || err != nil && strings.Contains(err.Error(), "may only be cut off")
		return err == nil
	})
	return p
}

func TestARootThatIsRecoveredOnTheOnlyKeeperDoubtsItsBackup(t *testing.T) {
	s, keeper := newWithOneKeeper(t)
	s.cite(s.nodes[0], "draft")
	s.lose(keeper)
	s.cite(s.nodes[0], "paper")
	s.lose(s.nodes[:3]...)
	s.expectRefusal(s.recoverRootOn(keeper), "may have gone on without a backup")
}

func TestASnapshotThatWasReadFromTheBackupWaitsForNoOther(t *testing.T) {
	s, keeper := newWithOneKeeper(t)
	s.cite(s.nodes[0], "paper")
	keeper.FS.(*refusingFS).refuses.Store(true) // The log's note that it is backed up would follow within a second.
	s.lose(s.nodes...)
	keeper = s.recoverRootOn(keeper)
	s.recoverWith(keeper, client.RecoverNamespaceOptions{Force: true})
	s.expectSnapshots(keeper, "paper")
}

func TestARecoveryTakesTheBackupInPlaceOfASurvivorThatHasRottedUnseen(t *testing.T) {
	s, _ := newBackedUp(t)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	for batch := range 10 {
		var changes []client.Change
		for i := range 1000 {
			changes = append(changes, client.Put(fmt.Sprint("many/", batch, "/", i), client.Bytes(nil)))
		}
		_, err := s.client(via).Publish(t.Context(), "tiles", changes, client.PublishOptions{})
		must(t, err)
	}
	s.cite(via, "paper")
	s.awaitReplicated(via)
	s.lose(replicas[0])
	survivor := s.start(replicas[0].Config) // Its rows are now on its disk only.
	s.awaitSettled(append(without(s.nodes, replicas[0]), survivor))
	s.rotLargestTable(survivor)
	s.strike(via, replicas[1:]...)
	s.recoverAt(via)
	if slices.Contains(namesOfAll(s.replicasAt(via)), survivor.Name) && s.hasProblem(s.client(via), "META_DAMAGED", survivor.Name) {
		t.Error("the new group has a voter on tables that are about to be given up")
	}
	s.expectSnapshots(via, "paper")
}

func (s *site) rotLargestTable(p *process) {
	const dir = "/node/meta/tables/"
	names, err := p.FS.List(dir)
	must(s.t, err)
	var largest string
	var bytes int64
	for _, name := range names {
		if info, err := p.FS.Stat(dir + name); err == nil && strings.HasSuffix(name, ".sst") && info.Size() > bytes {
			largest, bytes = dir+name, info.Size()
		}
	}
	file, err := p.FS.OpenReadWrite(largest, "")
	must(s.t, err)
	_, err = file.WriteAt([]byte("rotten"), bytes/2)
	must(s.t, err)
	must(s.t, file.Close())
}
