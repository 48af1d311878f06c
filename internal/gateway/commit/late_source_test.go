package commit

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// verified has the stores answer about a change. It returns what takes that to the log, as if it had left its gateway at once.
func (r *rig) verified(to string, change *varvepb.Change) (land func() error) {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Transaction: to}, 0)
	must(r.t, err)
	r.t.Cleanup(p.Close)
	must(r.t, p.Add(change, nil))
	request, err := r.newRequest(r.t.Context(), p.ns, nil)
	must(r.t, err)
	_, err = p.confirmPiece(request, false)
	must(r.t, err)
	p.verifiedRefs = verifiedRefs{} // Else they would be asked again, if the test were slow.
	return func() error {
		_, err := p.commitConfirmed(request, nil, false)
		return err
	}
}

// afterLateCommit makes a change whose source is changed by a commit of the data to "d/z". That was read before the change was asked for.
func (r *rig) afterLateCommit(to string, change *varvepb.Change, data []byte, rots bool) error {
	r.put(Destination{}, "old", data)
	first := r.verified("", copyOf("old", "d/z", false))
	if rots {
		r.rotCopies(data[wholeBlock-100:])
	}
	second := r.verified(to, change)
	must(r.t, first())
	return second()
}

func TestACopyIsNotAcknowledgedOnTheReadingOfAnEarlierCommit(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]*varvepb.Change{
		"copy": copyOf("d/z", "e/z", false), "move": copyOf("d/z", "e/z", true), "folder": copyOfFolder("d/", "", "e/"),
	} {
		for _, rots := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " ", rots), func(t *testing.T) {
				t.Parallel()
				r, data := newCopiesRig(t), random(wholeBlock)
				r.put(Destination{}, "d/z", random(100))
				if err := r.afterLateCommit("", change.CloneVT(), data, rots); !rots {
					must(t, err)
					r.wantFile("e/z", data)
				} else if !errs.Is(err, errs.Damaged) && !errs.Is(err, errs.Unavailable) {
					t.Fatalf("got %v, for a copy of a file that had rotted before it was asked for", err)
				}
			})
		}
	}
}

func TestCopiesAndMovesOfAHotFileEndAndItsWritersDoNotFail(t *testing.T) {
	t.Parallel()
	r := newCopiesRig(t)
	r.put(Destination{}, "hot", random(100))
	var writing, copying sync.WaitGroup
	var done atomic.Bool
	for range 4 {
		writing.Go(func() {
			for !done.Load() && !t.Failed() {
				_, err := r.publish(Destination{}, nil, &pb.Change{Change: putOf("hot")}, upload.Whole{Reader: bytes.NewReader(random(100))})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	for i := range 4 {
		copying.Go(func() {
			for range 10 {
				// One of them moves the file away, until it is next written.
				_, err := r.publish(Destination{}, nil, &pb.Change{Change: copyOf("hot", fmt.Sprint("copy", i), i == 0)}, nil)
				if err != nil && !errs.Is(err, errs.NotFound) {
					t.Error(err)
				}
			}
		})
	}
	copying.Wait()
	done.Store(true)
	writing.Wait()
}

// lateFile runs a write that comes to take some bytes, which were read for another commit before it was asked for. If they have
// rotted since, it is to be refused. Else it is to leave them at "e/z".
func lateFile(t *testing.T, write func(r *rig, data []byte, rot func()) error) {
	for name, rots := range map[string]bool{"rotten": true, "sound": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, data := newCopiesRig(t), random(wholeBlock)
			r.put(Destination{}, "old", data)
			r.put(Destination{}, "d/z", random(100))
			err := write(r, data, func() {
				if rots {
					r.rotCopies(data[wholeBlock-100:])
				}
			})
			if !rots {
				must(t, err)
				r.wantFile("e/z", data)
			} else if !errs.Is(err, errs.Damaged) && !errs.Is(err, errs.Unavailable) {
				t.Fatalf("got %v, for a copy of a file that had rotted before it was asked for", err)
			}
		})
	}
}

// merged follows a write to a branch, unless that was refused. It fails the test if the merge does, since the write is then acknowledged already.
func (r *rig) merged(branch string, err error) error {
	if err == nil && branch != "" {
		must(r.t, r.merge(branch, "ours"))
	}
	return err
}

// manyPacks gives a folder too many for one short question.
func (r *rig) manyPacks(folder string) {
	for i := range 130 {
		r.put(Destination{}, fmt.Sprint(folder, i), random(100))
	}
}

// fill makes a folder too large for one entry.
func (r *rig) fill(folder string) {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles}, 0)
	must(r.t, err)
	defer p.Close()
	for i := range 5000 {
		must(r.t, p.Add(putOf(fmt.Sprint(folder, i)), upload.Whole{Reader: bytes.NewReader(nil)}))
	}
	_, err = p.Commit(nil)
	must(r.t, err)
}

// The file that comes late to the source was read for its own commit, but has rotted before this write was asked for.
func TestAWriteFromARefThatMovesTakesWhatThatNamedWhenItArrived(t *testing.T) {
	t.Parallel()
	for _, ref := range []string{"~0", "2999-01-01", "~1", "2999-01-01~1"} {
		for name, c := range map[string]struct {
			branch, want string
			change       *varvepb.Change
			large        bool
		}{
			"copy":            {"", "e/z", copyOfFolder("d/", ref, "e/"), false},
			"large":           {"", "e/z", copyOfFolder("d/", ref, "e/"), ref == "~1"},
			"rollback":        {"", "d/z", restoreOf("d/", ref), false},
			"branch":          {"branch", "e/z", copyOfFolder("d/", ref, "e/"), ref == "~0"},
			"branch rollback": {"branch", "d/z", restoreOf("d/", ref), false},
		} {
			t.Run(name+" "+ref, func(t *testing.T) {
				t.Parallel()
				r, named, late := newCopiesRig(t), random(100), random(wholeBlock)
				if r.put(Destination{}, "old", late); c.branch != "" {
					r.beginRef(c.branch)
				}
				if r.put(Destination{}, "d/z", named); c.large {
					r.fill("d/")
				}
				r.put(Destination{}, "other", random(100))
				first := r.verified("", copyOf("old", "d/z", false))
				r.rotCopies(late[wholeBlock-100:])
				second := r.verified(c.branch, c.change)
				must(t, first())
				r.put(Destination{}, "other", random(100))
				must(t, r.merged(c.branch, second()))
				r.wantFile(c.want, named)
			})
		}
	}
}

// The file comes after the second attempt's question, too.
func TestAWriteWhoseSourceChangesTwiceIsNotAcknowledgedOnTheReadingOfAnEarlierWrite(t *testing.T) {
	t.Parallel()
	lateFile(t, func(r *rig, _ []byte, rot func()) error {
		first := r.verified(r.beginRef("branch"), copyOf("old", "d/z", false))
		rot()
		r.askedAgain = sync.OnceFunc(func() { must(r.t, first()) })
		other := func() { r.put(Destination{Transaction: "branch"}, "d/other", random(100)) }
		return r.merged("branch", r.changeSource("branch", copyOf("d/", "e/", false), other))
	})
}

func TestACopyWithinABranchIsNotAcknowledgedOnTheReadingOfAnEarlierWrite(t *testing.T) {
	t.Parallel()
	for _, large := range []bool{false, true} {
		t.Run(fmt.Sprint("large ", large), func(t *testing.T) {
			t.Parallel()
			lateFile(t, func(r *rig, _ []byte, rot func()) error {
				if large {
					r.fill("d/")
				}
				first := r.verified(r.beginRef("branch"), copyOf("old", "d/z", false))
				rot()
				second := r.verified("branch", copyOf("d/", "e/", true))
				must(r.t, first())
				return r.merged("branch", second())
			})
		})
	}
}

// Its first files are all that a last question would have read, and no version keeps what it replaces.
func TestALargeCopyIsNotAcknowledgedOnTheReadingOfAnEarlierCommit(t *testing.T) {
	t.Parallel()
	lateFile(t, func(r *rig, _ []byte, rot func()) error {
		r.manyPacks("d/")
		first := r.verified("", copyOf("old", "d/z", false))
		rot()
		p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles}, 0)
		must(r.t, err)
		defer p.Close()
		must(r.t, p.Add(copyOf("d/", "e/", false), nil))
		must(r.t, p.stageImplicitly())
		must(r.t, first())
		must(r.t, p.Add(putOf("note"), upload.Whole{Reader: bytes.NewReader(nil)}))
		_, err = p.Commit(nil)
		return err
	})
}

// A writer changes the source after each verification, unless it is made to wait.
func TestCopiesOfAHotFileFromARefOrWithinABranchEndAndItsWritersDoNotFail(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ written, to, ref string }{
		"~0": {"", "", "~0"}, "~1": {"", "", "~1"}, "to a branch": {"", "branch", "~0"}, "within a branch": {"branch", "branch", ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCopiesRig(t)
			r.put(Destination{}, "d/z", random(100))
			r.put(Destination{}, "d/z", random(100))
			r.beginRef("branch")
			var writing sync.WaitGroup
			var done atomic.Bool
			defer writing.Wait()
			defer done.Store(true)
			for range 4 {
				writing.Go(func() {
					for !done.Load() {
						if _, err := r.publish(Destination{Transaction: c.written}, nil, &pb.Change{Change: putOf("d/z")}, upload.Whole{Reader: bytes.NewReader(random(100))}); err != nil {
							t.Error(err)
							return
						}
					}
				})
			}
			// A client starts over, should a crowded machine make its freezes lapse.
			for made, refused := 0, 0; made < 3; {
				if err := r.change(c.to, copyOfFolder("d/", c.ref, "e/")); err == nil {
					made++
				} else if refused++; refused > 3 || !errs.Is(err, errs.Unavailable) {
					t.Fatal(err)
				}
			}
		})
	}
}

// Each write outwaits the freeze before it.
func TestAWriteWhoseSourceChangesEveryTimeIsRefusedWithNothingApplied(t *testing.T) {
	t.Parallel()
	r := newCopiesRig(t)
	branch := r.beginRef("branch")
	r.askedAgain = func() { r.put(Destination{Transaction: branch}, "d/z", random(100)) }
	r.askedAgain()
	if err := r.changeSource(branch, copyOf("d/", "e/", false), r.askedAgain); !errs.Is(err, errs.Unavailable) || !errs.From(err, "").Settled {
		t.Fatalf("got %v", err)
	}
	if must(t, r.merge(branch, "")); r.describe().Files != 1 {
		t.Fatalf("there are %d files", r.describe().Files)
	}
}
