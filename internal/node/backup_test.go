package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

// newBackedUp has stores that are no meta nodes. Its files have a copy on each.
// It returns those stores with the preferred keepers first.
func newBackedUp(t *testing.T) (s salvaging, stores []*process) {
	s = newSalvaging(t, "abcdefghi", 3, func(s *site) {
		s.adjustFounded = func(c *node.Config) {
			if c.Roles, c.LeaseLife, c.TrashFor = []string{"gateway", "meta"}, 2*time.Second, time.Millisecond; c.Zone >= "g" {
				c.Roles, c.FS = []string{"store"}, &refusingFS{FS: c.FS}
			}
		}
	})
	m := s.mapAt(s.nodes[0])
	for _, store := range m.KeeperCandidates(m.Namespace("tiles").Id) {
		stores = append(stores, s.nodes[slices.IndexFunc(s.nodes, func(p *process) bool { return p.Name == store.Name })])
	}
	return s, stores
}

func (p *process) hasBackup() bool {
	names, _ := p.FS.List("/node/store/backup") // Without the folder it has none.
	return len(names) > 0
}

func (s salvaging) cite(via *process, name string) {
	_, err := s.client(via).CreateSnapshot(s.t.Context(), "tiles", "", name)
	must(s.t, err)
}

func (s salvaging) expectSnapshots(via *process, want ...string) {
	s.t.Helper()
	snapshots, err := s.client(via).ListSnapshots(s.t.Context(), "tiles")
	if must(s.t, err); !slices.EqualFunc(snapshots, want, func(got client.Snapshot, name string) bool { return got.Name == name }) {
		s.t.Fatalf("the snapshots are %+v, want %v", snapshots, want)
	}
}

// strike ends some nodes, and recovers the root if it needs that.
func (s salvaging) strike(via *process, nodes ...*process) {
	s.partition(func(from, to string) bool {
		return slices.ContainsFunc(nodes, func(p *process) bool { return p.Advertise == from || p.Advertise == to })
	})
	s.lose(nodes...)
	if _, err := s.client(via).RecoverRoot(s.t.Context(), client.RecoverRootOptions{Force: true}); client.Code(err) != client.Conflict {
		must(s.t, err)
	}
}

func (s salvaging) expectWaitForKeeper(via, keeper *process) {
	s.expectRefusal(via, "no answer from "+keeper.Name+",")
}

func (s salvaging) expectRefusal(via *process, words string) {
	var last string
	s.await("the recovery is refused, since a newer backup may be out of reach", func() bool {
		_, err := s.client(via).RecoverNamespace(s.t.Context(), "tiles", client.RecoverNamespaceOptions{})
		if err == nil {
			s.t.Fatal("it has gone on without that")
		}
		if err.Error() != last {
			last = err.Error()
			s.t.Log("the refusal is:", last)
		}
		return client.Code(err) == client.Conflict && strings.Contains(err.Error(), words)
	})
}

func TestANamespaceWithNoReplicaLeftComesBackWithEveryAcknowledgedSnapshot(t *testing.T) {
	s, stores := newBackedUp(t)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	s.await("the first keeper has a backup, which a snapshot does not wait for", stores[0].hasBackup)
	s.cite(via, "draft")
	s.lose(stores[0]) // It has an older backup from now on.
	s.cite(via, "paper")
	must(t, s.client(via).DeleteSnapshot(t.Context(), "tiles", "draft"))
	s.strike(via, append(replicas, stores[1])...)
	stores[0] = s.start(stores[0].Config)

	s.expectWaitForKeeper(via, stores[1])
	stores[1] = s.start(stores[1].Config)
	s.heal()
	if recovery := s.recoverAt(via); recovery.Complete || recovery.LastVersion != 1 {
		t.Errorf("the recovery is %+v", recovery)
	}
	s.expectSnapshots(via, "paper")
	s.expectFile(s.client(via))
	if _, err := s.client(via).CreateSnapshot(t.Context(), "tiles", "", "draft"); client.Code(err) != client.Conflict {
		t.Errorf("to give a removed snapshot's name again gives %v", err)
	}
}

func TestARecoveryFromASurvivorWaitsForASilentKeeper(t *testing.T) {
	s, stores := newBackedUp(t)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	s.lose(stores[0], stores[2])
	s.partition(func(from, to string) bool { return (from == replicas[0].Advertise) != (to == replicas[0].Advertise) })
	s.cite(via, "paper")
	s.strike(via, replicas[1], replicas[2], stores[1])
	s.start(stores[0].Config)
	s.start(stores[2].Config)

	s.expectWaitForKeeper(via, stores[1])
	s.start(stores[1].Config)
	s.heal()
	s.recoverAt(via)
	s.expectSnapshots(via, "paper")
}

func TestARecoveryPrefersTheBackupToASurvivorThatLacksPartOfIt(t *testing.T) {
	s, _ := newBackedUp(t)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	s.partition(func(from, to string) bool { return (from == replicas[0].Advertise) != (to == replicas[0].Advertise) })
	s.cite(via, "paper")
	s.strike(via, replicas[1:]...)
	s.recoverAt(via)
	s.expectSnapshots(via, "paper")
}

func TestWhileTheBackupStallsCommitsGoOnAndNoShardThatItNamesIsErased(t *testing.T) {
	s, stores := newBackedUp(t)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	c := s.client(via)
	_, err := c.UpdateNamespace(t.Context(), "tiles", client.Settings{KeepVersions: new(uint64(1))})
	must(t, err)
	s.cite(via, "mark")
	must(t, c.DeleteSnapshot(t.Context(), "tiles", "mark"))
	s.await("the first file's lease has ended, without which no order would name it", func() bool {
		ns, err := c.GetNamespace(t.Context(), "tiles")
		return err == nil && ns.StagedBytes == 0
	})
	for _, store := range stores {
		store.FS.(*refusingFS).refuses.Store(true)
	}
	_, err = c.Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes([]byte("lost")))}, client.PublishOptions{})
	must(t, err)
	s.await("the first file's shards are garbage", func() bool {
		audit, err := c.Audit(t.Context(), "tiles")
		return err == nil && audit.Packs == 1
	})
	before, err := c.Status(t.Context())
	must(t, err)
	s.await("an order would have been obeyed", func() bool {
		status, err := c.Status(t.Context())
		return err == nil && status.Backlog.BackupLagSeconds >= before.Backlog.BackupLagSeconds+2
	})
	if audit, err := c.Audit(t.Context(), "tiles"); err != nil || audit.GarbageShards < 3 {
		t.Fatalf("the first file's shards have gone: %+v (%v)", audit, err)
	}

	// A store that starts asks about all its shards, so they could go by a verdict as well as by an order.
	for i, store := range stores {
		s.lose(store)
		stores[i] = s.start(store.Config)
	}

	// By the time that this is given up, the shards would have been erased twice over.
	impatient, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	if _, err := c.CreateSnapshot(impatient, "tiles", "", "paper"); client.Code(err) != client.Unknown {
		t.Fatalf("a snapshot that no store can back up gives %v", err)
	}
	if status, err := c.Status(t.Context()); err != nil || status.Backlog.BackupLagSeconds < 10 {
		t.Errorf("the status has %+v (%v)", status.Backlog, err)
	}
	s.strike(via, replicas...)
	s.recoverAt(via)
	s.expectFile(c)
}

func TestWhileTheBackupStallsACommitIsSettledAndASnapshotIsNot(t *testing.T) {
	s, stores := newBackedUp(t)
	s.cite(s.nodes[0], "mark")
	for _, store := range stores {
		store.FS.(*refusingFS).refuses.Store(true)
	}
	id := func(nonce string) string {
		return fmt.Sprintf(`"request_id": {"namespace_id": %d, "birth_ms": 1, "nonce": "%sAAAAAAAAAAAAAAAAAAAAA=="}`, s.mapAt(s.nodes[0]).Namespace("tiles").Id, nonce)
	}
	for _, step := range []struct{ method, fields, want string }{
		{"CreateSnapshot", `"name": "paper", ` + id("S"), `"unknown"`},
		{"Commit", `"changes": [{"path": "b", "put": {}}], "options": {` + id("C") + `}`, `"version"`},
		{"Settle", id("C"), `"version"`},
		{"Settle", id("N"), "is now cancelled"},
		{"Settle", id("S"), `"unknown"`},
	} {
		got := door{site: s.site, node: s.nodes[0]}.ask("POST /v1/"+step.method, `{"namespace": "tiles", `+step.fields+`}`)
		if !strings.Contains(got.body, step.want) {
			t.Errorf("%s %s gives %s, want %s", step.method, step.fields, got.body, step.want)
		}
	}
}

func TestAPlaceForAMirrorIsGivenOnlyOnceItIsBackedUp(t *testing.T) {
	s, stores := newBackedUp(t)
	s.cite(s.nodes[0], "paper")
	take := func(refused bool, within time.Duration) (*uint32, error) {
		for _, store := range stores {
			store.FS.(*refusingFS).refuses.Store(refused)
		}
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		return s.client(s.nodes[0]).TakeMirrorPlace(ctx, "tiles")
	}
	if place, err := take(true, 2*time.Second); err == nil {
		t.Errorf("place %d is given, though a recovery would forget that", *place)
	}
	if place, err := take(false, timeout); err != nil || place == nil {
		t.Errorf("with the backup going on, it gives %v, %v", place, err)
	}
}

func TestASnapshotAndItsRemovalAreSeenOnlyOnceTheyAreBackedUp(t *testing.T) {
	s, stores := newBackedUp(t)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	s.cite(via, "old")
	s.cite(via, "draft")
	for _, store := range stores {
		store.FS.(*refusingFS).refuses.Store(true)
	}
	type step struct{ method, fields, want string }
	atOnce := func(steps ...step) {
		var calls sync.WaitGroup
		for _, step := range steps {
			calls.Go(func() {
				got := door{site: s.site, node: via}.ask("POST /v1/"+step.method, `{`+step.fields+`"namespace": "tiles"}`)
				if !strings.Contains(got.body, step.want) {
					t.Errorf("%s %s gives %s, want %s", step.method, step.fields, got.body, step.want)
				}
			})
		}
		calls.Wait()
	}
	stat := func(ref, want string) step { return step{"Stat", `"path": "a", "ref": "` + ref + `", `, want} }
	atOnce(step{"CreateSnapshot", `"name": "paper", `, `"unknown"`}, step{"DeleteSnapshot", `"name": "draft", `, `"unknown"`})
	atOnce(stat("old", `"size"`), stat("paper", `"unavailable"`), stat("draft", `"unavailable"`), step{"ListSnapshots", "", `"unavailable"`},
		step{"BeginTransaction", `"ref": "paper", `, `"unknown"`})

	for _, store := range stores {
		store.FS.(*refusingFS).refuses.Store(false)
	}
	s.await("the backup has caught up", func() bool { _, err := s.client(via).ListSnapshots(t.Context(), "tiles"); return err == nil })
	s.expectSnapshots(via, "old", "paper")
}

func TestARecoveryNamesTheEmptiedStoreThatHadTheNewestBackup(t *testing.T) {
	s, stores := newBackedUp(t)
	replicas := s.replicasAt(s.nodes[0])
	via := without(s.nodes, replicas...)[0]
	s.lose(stores[0], stores[2])
	s.partition(func(from, to string) bool { return (from == replicas[0].Advertise) != (to == replicas[0].Advertise) })
	s.cite(via, "paper")
	s.strike(via, replicas[1], replicas[2], stores[1])
	s.heal()
	emptied := stores[1].Config
	emptied.FS = vfs.NewMem()
	for _, config := range []node.Config{stores[0].Config, stores[2].Config, emptied} {
		s.start(config)
	}
	s.expectRefusal(via, "may have been on "+emptied.Name+",")
	recovered, err := s.client(via).RecoverNamespace(t.Context(), "tiles", client.RecoverNamespaceOptions{Force: true})
	if must(t, err); !strings.Contains(fmt.Sprint(recovered.Notes), "snapshots may be lost") {
		t.Errorf("the forced recovery says %v", recovered.Notes)
	}
}

func TestADeletedNamespacesBackupIsErased(t *testing.T) {
	s, stores := newBackedUp(t)
	s.await("it is backed up", stores[0].hasBackup)
	must(t, s.client(s.nodes[0]).DeleteNamespace(t.Context(), "tiles"))
	s.await("the backup is gone", func() bool { return !stores[0].hasBackup() })
}

// refusingFS can fail all writes to the backups.
type refusingFS struct {
	vfs.FS
	refuses atomic.Bool
}

func (f *refusingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if f.refuses.Load() && strings.Contains(name, "/backup/") {
		return nil, syscall.EIO
	}
	return f.FS.OpenReadWrite(name, category, options...)
}
