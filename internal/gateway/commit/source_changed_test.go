package commit

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A rollback leaves alone a file that is as it should be, so the stores do not read that. It comes to name the file
// when another commit overwrites it.
func TestALargeRollbackReadsTheFilesThatItComesToPutBackWhileItWaits(t *testing.T) {
	t.Parallel()
	for name, rots := range map[string]bool{"rotten": true, "sound": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, old, later := newRig(t, &varvepb.Settings{Protection: new(block.Replicated)}, 0), random(wholeBlock), []byte("later")
			r.put(Destination{}, "d/a", random(block.MaxBytes))
			r.put(Destination{}, "d/b", random(wholeBlock))
			r.put(Destination{}, "d/z", old)
			r.mustChange("", putOf("d/a"), putOf("d/b"))
			if rots {
				r.rotCopies(old[wholeBlock-100:])
			}
			p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
			must(t, err)
			defer p.Close()
			must(t, p.Add(restoreOf("d/", "v3"), nil))
			must(t, p.stageImplicitly())
			r.put(Destination{}, "d/z", later)
			must(t, p.Add(putOf("note"), upload.Whole{Reader: bytes.NewReader(nil)}))
			_, err = p.Commit(nil)
			if !rots {
				must(t, err)
				r.wantFile("d/z", old)
				return
			}
			if !errs.Is(err, errs.Damaged) && !errs.Is(err, errs.Unavailable) {
				t.Fatalf("got %v and version %d, which puts a rotten file in the place of a sound one", err, r.describe().Head)
			}
			r.wantFile("d/z", later)
		})
	}
}

// changeSource makes a change, and has something happen after the stores have verified all that it then named.
func (r *rig) changeSource(to string, change *varvepb.Change, meanwhile func()) error {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Transaction: to}, 0)
	must(r.t, err)
	defer p.Close()
	must(r.t, p.Add(change, nil))
	request, err := r.newRequest(r.t.Context(), p.ns, nil)
	must(r.t, err)
	_, err = p.confirmPiece(request, false)
	must(r.t, err)
	meanwhile()
	_, err = p.commitConfirmed(request, nil, false)
	return err
}

// rottenAndSound runs a rollback that is to be refused if the old bytes of "d/z" have rotted, and else to put them back. Version 1 has them.
func rottenAndSound(t *testing.T, rollBack func(*rig) error) {
	for name, rots := range map[string]bool{"rotten": true, "sound": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, old := newCopiesRig(t), random(wholeBlock)
			r.put(Destination{}, "d/z", old)
			r.put(Destination{}, "d/a", random(100))
			if rots {
				r.rotCopies(old[wholeBlock-100:])
			}
			if err := rollBack(r); !rots {
				must(t, err)
				r.wantFile("d/z", old)
			} else if !errs.Is(err, errs.Damaged) && !errs.Is(err, errs.Unavailable) {
				t.Fatalf("got %v, for a rollback that puts a rotten file in the place of a sound one", err)
			}
		})
	}
}

func TestARollbackWhoseSourceChangesOnItsWayToTheLogPutsBackNoRottenFile(t *testing.T) {
	t.Parallel()
	rottenAndSound(t, func(r *rig) error {
		return r.changeSource("", restoreOf("d/", "v1"), func() { r.put(Destination{}, "d/z", random(100)) })
	})
}

func TestARollbackOnABranchWhoseSourceChangesPutsBackNoRottenFile(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*rig){
		"put": func(r *rig) { r.put(Destination{Transaction: "branch"}, "d/z", random(100)) },
		"delete": func(r *rig) {
			r.mustChange("branch", &varvepb.Change{Path: "d/z", Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rottenAndSound(t, func(r *rig) error {
				err := r.changeSource(r.beginRef("branch"), restoreOf("d/", "v1"), func() { write(r) })
				if err == nil {
					must(r.t, r.merge("branch", ""))
				}
				return err
			})
		})
	}
}

// The test is the gateway, and another commit changes its proposal's source.
func TestAMergeWithOursWhoseSourceChangesPutsBackNoRottenFile(t *testing.T) {
	t.Parallel()
	rottenAndSound(t, func(r *rig) error {
		commit := &pb.CommitTransaction{Transaction: r.beginRef("branch"), OnConflict: "ours"}
		r.mustChange("branch", restoreOf("d/", "v1"))
		ns, err := r.namespaces.Lookup(r.t.Context(), tiles)
		must(r.t, err)
		request, err := r.newRequest(r.t.Context(), ns, nil)
		must(r.t, err)
		must(r.t, request.confirmTransaction(r.t.Context(), commit))
		r.put(Destination{}, "d/z", random(100))
		request.evidence = nil // It would be asked for again, if the put had been slow.
		_, err = request.decide(r.t.Context(), &pb.Command{Op: &pb.Command_CommitTransaction{CommitTransaction: commit}})
		return err
	})
}

func TestACopyFromAVersionThatCameAfterItsVerificationIsNotPublishedUnread(t *testing.T) {
	t.Parallel()
	r, old := newCopiesRig(t), random(wholeBlock)
	r.put(Destination{}, "z", old)
	r.rotCopies(old[wholeBlock-100:])
	change := copyOf("z", "copy", false)
	change.GetCopy().FromRef = "v2"
	if err := r.change("", change.CloneVT()); !errs.Is(err, errs.NotFound) {
		t.Fatalf("got %v for a version that is not there", err)
	}
	if err := r.changeSource("", change, func() { r.put(Destination{}, "other", random(100)) }); !errs.Is(err, errs.Unavailable) {
		t.Fatalf("got %v for a copy of a rotten file", err)
	}
}

// Each writer keeps overwriting files that the rollbacks have found as they should be.
func TestRollbacksEndUnderSteadyWriters(t *testing.T) {
	t.Parallel()
	const files, writers = 60, 4
	for name, branch := range map[string]string{"newest": "", "branch": "branch"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newCopiesRig(t)
			for i := range files {
				r.put(Destination{}, fmt.Sprint("d/", i), random(100))
			}
			if branch != "" {
				r.beginRef(branch)
			}
			var writing sync.WaitGroup
			var turn atomic.Int64
			var done atomic.Bool
			defer writing.Wait()
			defer done.Store(true)
			for range writers {
				writing.Go(func() {
					for !done.Load() {
						put := &pb.Change{Change: putOf(fmt.Sprint("d/", turn.Add(1)%files))}
						if _, err := r.publish(Destination{Transaction: branch}, nil, put, upload.Whole{Reader: bytes.NewReader(random(100))}); err != nil {
							t.Error(err)
							return
						}
					}
				})
			}
			for range 10 {
				r.mustChange(branch, restoreOf("d/", fmt.Sprint("v", files)))
			}
		})
	}
}
