package collect

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// largeFiles returns the files in which the stores keep large shards. Such a file never moves.
func (r *rig) largeFiles() map[string]bool {
	paths := map[string]bool{}
	for _, dir := range r.dirs {
		_ = filepath.WalkDir(filepath.Join(dir, "large"), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				paths[path] = true
			}
			return nil
		})
	}
	return paths
}

func rot(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(bytes.Repeat([]byte("rot!"), 16), store.SmallBytes/2)
	return errors.Join(err, file.Close())
}

// The test is the gateway, or the mover, whose proposal is held up after all the new pack's stores have verified it.
func TestAPackThatIsLostOnItsWayToTheLogDestroysNoOlderCopy(t *testing.T) {
	t.Parallel()
	for by, takeOver := range map[string]func(old, fresh *blockpb.Pack, id *varvepb.RequestId) *pb.Command{
		"an upload": func(_, fresh *blockpb.Pack, id *varvepb.RequestId) *pb.Command {
			change := &pb.Change{Change: &varvepb.Change{Path: "again", Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}, Blocks: fresh.Blocks}
			return &pb.Command{Request: id, Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{change}, Packs: []*blockpb.Pack{fresh}}}}
		},
		"a swap": func(old, fresh *blockpb.Pack, _ *varvepb.RequestId) *pb.Command {
			return &pb.Command{Op: &pb.Command_Swap{Swap: &pb.Swap{Packs: []*blockpb.Pack{fresh}, From: []*blockpb.PackId{old.Id}}}}
		},
	} {
		for how, lose := range map[string]func(path string) error{"vanishes": os.Remove, "rots": rot} {
			t.Run(by+" that "+how, func(t *testing.T) {
				r, data := newRig(t), random(store.SmallBytes+4096)
				ns := r.create("tiles", 4*store.SmallBytes)
				r.commit(ns, files{"cited": data})
				old, oldFiles := r.packOf(ns, "", "cited"), r.largeFiles()
				r.endLease(ns, old)

				reserved := r.propose(ns, &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 600_000, NeedBytes: uint64(len(data))}}})
				fresh := &blockpb.Pack{Id: &blockpb.PackId{Lease: reserved.Lease.Id, Writer: 1, Number: 1}, Scheme: old.Scheme, Blocks: []*blockpb.Block{block.Describe(data)}}
				must(t, r.packs.Write(t.Context(), ns.Id, fresh, append(make([]byte, 0, block.CodedBytes(old.Scheme, len(data))), data...)))
				for path := range r.largeFiles() {
					if !oldFiles[path] {
						if err := lose(path); !errors.Is(err, fs.ErrNotExist) {
							must(t, err)
						}
					}
				}
				r.propose(ns, takeOver(old, fresh, &varvepb.RequestId{NamespaceId: ns.Id, BirthMs: reserved.Header.LoggedMs, Nonce: random(requests.NonceBytes)}))

				r.run(firstMeta, gatewayNode, nil)
				r.awaitHolding(ns.Id, old, holding{})
				r.wantFiles(ns, files{"cited": data})
			})
		}
	}
}

// The block has three previous copies, of which only the oldest can be read, and every replica has restarted since they were made.
func TestABlockComesBackThroughSeveralPacksThatWereLostInTurn(t *testing.T) {
	r, data := newRig(t), random(store.SmallBytes+4096)
	ns := r.create("tiles", 4*store.SmallBytes)
	r.commit(ns, files{"cited": data})
	old, oldFiles := r.packOf(ns, "", "cited"), r.largeFiles()
	r.endLease(ns, old)
	given := []*blockpb.Pack{old}
	for range 3 {
		reserved := r.propose(ns, &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 600_000, NeedBytes: uint64(len(data))}}})
		fresh := &blockpb.Pack{Id: &blockpb.PackId{Lease: reserved.Lease.Id, Writer: 1, Number: 1}, Scheme: old.Scheme, Blocks: []*blockpb.Block{block.Describe(data)}}
		must(t, r.packs.Write(t.Context(), ns.Id, fresh, append(make([]byte, 0, block.CodedBytes(old.Scheme, len(data))), data...)))
		for path := range r.largeFiles() {
			if !oldFiles[path] {
				if err := rot(path); !errors.Is(err, fs.ErrNotExist) {
					must(t, err)
				}
			}
		}
		r.propose(ns, &pb.Command{Op: &pb.Command_Swap{Swap: &pb.Swap{Packs: []*blockpb.Pack{fresh}, From: []*blockpb.PackId{given[len(given)-1].Id}}}})
		r.endLease(ns, fresh)
		given = append(given, fresh)
	}
	for id := uint32(firstMeta); id < firstStore; id++ {
		r.stopServer(id)
		r.startServer(id)
	}

	r.run(firstMeta, gatewayNode, nil)
	for _, pack := range given {
		r.awaitHolding(ns.Id, pack, holding{})
	}
	r.wantFiles(ns, files{"cited": data})
}

func TestACopyThatWaitsForAPreviousCopySucceedsOnceTheLeaderHasMovedItsBlock(t *testing.T) {
	r, data := newRig(t), random(store.SmallBytes+4096)
	ns := r.create("tiles", 4*store.SmallBytes)
	r.commit(ns, files{"cited": data})
	old, oldFiles := r.packOf(ns, "", "cited"), r.largeFiles()
	r.endLease(ns, old)
	reserved := r.propose(ns, &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 600_000, NeedBytes: uint64(len(data))}}})
	fresh := &blockpb.Pack{Id: &blockpb.PackId{Lease: reserved.Lease.Id, Writer: 1, Number: 1}, Scheme: old.Scheme, Blocks: []*blockpb.Block{block.Describe(data)}}
	must(t, r.packs.Write(t.Context(), ns.Id, fresh, append(make([]byte, 0, block.CodedBytes(old.Scheme, len(data))), data...)))
	for path := range r.largeFiles() {
		if !oldFiles[path] {
			if err := rot(path); !errors.Is(err, fs.ErrNotExist) {
				must(t, err)
			}
		}
	}
	r.propose(ns, &pb.Command{Op: &pb.Command_Swap{Swap: &pb.Swap{Packs: []*blockpb.Pack{fresh}, From: []*blockpb.PackId{old.Id}}}})
	copied := func() bool {
		p, err := r.gateway.Commits.Begin(t.Context(), commit.Destination{Namespace: ns.Name}, 0)
		must(t, err)
		defer p.Close()
		must(t, p.Add(&varvepb.Change{Path: "copy", Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: "cited"}}}, nil))
		if _, err = p.Commit(&varvepb.CommitOptions{}); !errs.Is(err, errs.Unavailable) {
			must(t, err)
		}
		return err == nil
	}
	if copied() {
		t.Fatal("a file whose pack is lost was copied")
	}
	r.run(firstMeta, gatewayNode, nil)
	r.eventually("the file can be copied", copied)
	r.wantFiles(ns, files{"cited": data, "copy": data})
}
