package gateway

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// vouched has the stores answer about a change. It returns what takes that to the log, as if it had left its gateway at once.
func (r *rig) vouched(to string, change *varvepb.Change) (land func() error) {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Transaction: to}, 0)
	must(r.t, err)
	r.t.Cleanup(p.Close)
	must(r.t, p.Add(change, nil))
	request, err := r.newRequest(r.t.Context(), p.ns, nil)
	must(r.t, err)
	_, err = p.confirmPiece(request, false)
	must(r.t, err)
	p.grounds = grounds{} // Else they would be asked again, if the test were slow.
	return func() error {
		_, err := p.commitConfirmed(request, nil, false)
		return err
	}
}

// afterLateCommit makes a change that is overtaken by a commit of the data to "d/z". That was read before the change was asked for.
func (r *rig) afterLateCommit(to string, change *varvepb.Change, data []byte, rots bool) error {
	r.put(Destination{}, "old", data)
	first := r.vouched("", copyOf("old", "d/z", false))
	if rots {
		r.rotCopies(data[wholeBlock-100:])
	}
	second := r.vouched(to, change)
	must(r.t, first())
	return second()
}

// The file that comes late to the source was read for its own commit, but has rotted before this write was asked for.
func TestAWriteToABranchFromTheNewestVersionReadsWhatHasComeThereSince(t *testing.T) {
	t.Parallel()
	for _, ref := range []string{"~0", "2999-01-01"} {
		for name, change := range map[string]func(string) *varvepb.Change{
			"rollback": func(ref string) *varvepb.Change { return restoreOf("d/", ref) },
			"copy":     func(ref string) *varvepb.Change { return copyOfFolder("d/", ref, "d/") },
		} {
			for _, rots := range []bool{true, false} {
				t.Run(fmt.Sprint(name, " ", ref, " ", rots), func(t *testing.T) {
					t.Parallel()
					r := newCopiesRig(t)
					r.put(Destination{}, "d/z", random(100))
					branch, data := r.beginRef("branch"), random(wholeBlock)
					if err := r.afterLateCommit(branch, change(ref), data, rots); !rots {
						must(t, err)
						r.mustChange(branch, copyOf("d/z", "seen", false))
						must(t, r.merge(branch, "ours"))
						r.wantFile("seen", data)
					} else if !errs.Is(err, errs.Damaged) && !errs.Is(err, errs.Unavailable) {
						t.Fatalf("got %v, for a write that puts a rotten file in the place of a sound one", err)
					}
				})
			}
		}
	}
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
				_, err := r.publish(Destination{}, nil, &pb.Change{Change: putOf("hot")}, Whole{bytes.NewReader(random(100))})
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

func TestACopyFromARefThatMovesIsNotAcknowledgedOnTheReadingOfAnEarlierCommit(t *testing.T) {
	t.Parallel()
	r := newCopiesRig(t)
	r.put(Destination{}, "d/z", random(100))
	knownbug.Expect(t, "late-source", r.afterLateCommit("", copyOfFolder("d/", "~0", "e/"), random(wholeBlock), true) == nil,
		"a copy from ~0 is acknowledged on the stores' word about the commit that has just replaced its source, which is older than the copy's request")
}
