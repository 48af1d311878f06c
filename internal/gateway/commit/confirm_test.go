package commit

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// No loss in these tests is ever marked in the map, so the log knows of none unless the gateway finds it.

// wholeBlock is so large that each copy of it is a file of its own.
const wholeBlock = store.SmallBytes + 4096

func newCopiesRig(t *testing.T) *rig {
	return newRig(t, &varvepb.Settings{Protection: new(block.Replicated), BlockSize: new(uint32(wholeBlock))}, 0)
}

// eachCopy visits the files in which stores keep some bytes of large shards, with where those begin. Such a file never moves,
// but one of a send that was passed over may vanish.
func (r *rig) eachCopy(data []byte, visit func(node uint32, path string, at int) error) {
	r.t.Helper()
	for node, dir := range r.dirs {
		must(r.t, filepath.WalkDir(filepath.Join(dir, "large"), func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path)
			if at := bytes.Index(content, data[:64]); at >= 0 {
				if err := visit(node, path, at); !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			return nil
		}))
	}
}

func (r *rig) holders(data []byte) (nodes []uint32) {
	r.eachCopy(data, func(node uint32, _ string, _ int) error { nodes = append(nodes, node); return nil })
	return nodes
}

func (r *rig) stopHolders(data []byte) {
	for _, node := range r.holders(data) {
		r.mesh.Stop(node)
	}
}

func (r *rig) removeCopies(data []byte) {
	r.eachCopy(data, func(_ uint32, path string, _ int) error { return os.Remove(path) })
}

func (r *rig) rotCopies(data []byte) {
	r.eachCopy(data, func(_ uint32, path string, at int) error {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte("rot!rot!"), int64(at))
		return errors.Join(err, file.Close())
	})
}

// scrubCopies rots a block near its end, and waits until its three stores know.
func (r *rig) scrubCopies(data []byte) {
	r.rotCopies(data[wholeBlock-100:])
	for _, disk := range r.disks {
		go disk.Scrub(r.t.Context(), 100*time.Millisecond)
	}
	r.eventually("scrubbing has found the rot", func() bool {
		faults := 0
		for _, disk := range r.disks {
			faults += len(disk.Faults())
		}
		return faults >= 3
	})
}

func (r *rig) publish(to Destination, options *varvepb.CommitOptions, change *pb.Change, content upload.Content) (*varvepb.Outcome, error) {
	to.Namespace = tiles
	p, err := r.Begin(r.t.Context(), to, upload.UnknownSize)
	must(r.t, err)
	defer p.Close()
	must(r.t, p.AddLogged(change, content))
	return p.Commit(options)
}

func (r *rig) put(to Destination, path string, data []byte) {
	r.t.Helper()
	_, err := r.publish(to, nil, &pb.Change{Change: putOf(path)}, upload.Whole{Reader: bytes.NewReader(data)})
	must(r.t, err)
}

func (r *rig) change(transaction string, change *varvepb.Change) error {
	_, err := r.publish(Destination{Transaction: transaction}, nil, &pb.Change{Change: change}, nil)
	return err
}

func (r *rig) beginRef(branch string) string {
	begun, err := r.BeginTransaction(r.t.Context(), &varvepb.BeginTransactionRequest{Namespace: tiles, Branch: branch})
	must(r.t, err)
	return begun.Transaction
}

func (r *rig) merge(ref, onConflict string) error {
	_, err := r.CommitTransaction(r.t.Context(), &varvepb.CommitTransactionRequest{Namespace: tiles, Transaction: ref, OnConflict: onConflict})
	return err
}

func copyOf(from, to string, move bool) *varvepb.Change {
	return &varvepb.Change{Path: to, Recursive: to[len(to)-1] == '/', Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: from, Move: move}}}
}

func restoreOf(folder, ref string) *varvepb.Change {
	return &varvepb.Change{Path: folder, Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: ref}}}
}

// leftOut is a file of one block, which is not sent.
type leftOut struct{ block *blockpb.Block }

func (*leftOut) Read([]byte) (int, error) { return 0, io.EOF }

func (l *leftOut) Skipped() (b *blockpb.Block) {
	b, l.block = l.block, nil
	return b
}

func TestAnUploadWhoseFirstBlockIsLostBeforeItsEndIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*rig, []byte){
		"its stores die": (*rig).stopHolders, "its files vanish": (*rig).removeCopies, "scrubbing finds it rotten": (*rig).scrubCopies,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, data := newCopiesRig(t), random(wholeBlock+1)
			p := r.begin("a", data)
			lose(r, data)
			if _, err := p.Commit(nil); !errs.Is(err, errs.Unavailable) || r.describe().Head != 0 {
				t.Fatalf("got %v and version %d, for bytes that are gone", err, r.describe().Head)
			}
		})
	}
}

func TestAnUploadThatHasLostOneCopyUnseenIsWrittenAgain(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(wholeBlock)
	p := r.begin("a", data)
	silent := r.holders(data)[0]
	r.mesh.Cut(silent)
	_, err := p.Commit(nil)
	must(t, err)
	stat, err := r.Stat(t.Context(), &varvepb.StatRequest{Namespace: tiles, Path: "a"})
	if must(t, err); slices.Contains(stat.Blocks[0].Nodes, fmt.Sprint(silent)) {
		t.Fatalf("the block lies on %v, of which %d had fallen silent", stat.Blocks[0].Nodes, silent)
	}
	r.wantFile("a", data)
}

func TestALostUploadOfEqualBytesLeavesTheOldCopiesInUse(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(wholeBlock)
	r.put(Destination{}, "cited", data)
	old := map[string]bool{}
	r.eachCopy(data, func(_ uint32, path string, _ int) error { old[path] = true; return nil })
	p := r.begin("again", data)
	r.eachCopy(data, func(_ uint32, path string, _ int) error {
		if old[path] {
			return nil
		}
		return os.Remove(path)
	})
	_, _ = p.Commit(nil)
	r.wantFile("cited", data)
}

func TestNoReferenceIsPublishedToABlockThatWasLostUnseen(t *testing.T) {
	t.Parallel()
	reusing := func(reuse pb.Reuse) func(*rig, []byte) func() error {
		return func(r *rig, data []byte) func() error {
			return func() error {
				_, err := r.publish(Destination{}, nil, &pb.Change{Change: putOf("b"), Blocks: []*blockpb.Block{block.Describe(data)}, Reuse: reuse}, nil)
				return err
			}
		}
	}
	changing := func(change *varvepb.Change) func(*rig, []byte) func() error {
		return func(r *rig, _ []byte) func() error { return func() error { return r.change("", change.CloneVT()) } }
	}
	// Each prepares, after version 1 has put the block at "old/a", and returns what to do once that is lost.
	for name, prepare := range map[string]func(*rig, []byte) func() error{
		"a copy": changing(copyOf("old/a", "b", false)), "a folder's move": changing(copyOf("old/", "new/", true)),
		"an S3 copy": reusing(pb.Reuse_REUSE_COMMITTED), "an S3 multipart upload": reusing(pb.Reuse_REUSE_STAGED),
		"a rollback": func(r *rig, _ []byte) func() error {
			r.put(Destination{}, "old/a", random(100))
			return func() error { return r.change("", restoreOf("old/", "v1")) }
		},
		"a transaction's upload": func(r *rig, data []byte) func() error {
			ref := r.beginRef("")
			r.put(Destination{Transaction: ref}, "b", data)
			return func() error { return r.merge(ref, "") }
		},
		"a branch's copy": func(r *rig, _ []byte) func() error {
			must(r.t, r.change(r.beginRef("draft"), copyOf("old/a", "b", false)))
			return func() error { return r.merge("draft", "") }
		},
		"a merge that puts its base back": func(r *rig, _ []byte) func() error {
			must(r.t, r.change(r.beginRef("draft"), restoreOf("old/", "v1")))
			r.put(Destination{}, "old/a", random(100))
			return func() error { return r.merge("draft", "ours") }
		},
		"a large commit": func(r *rig, _ []byte) func() error {
			p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles}, 0)
			must(r.t, err)
			r.t.Cleanup(p.Close)
			must(r.t, p.Add(copyOf("old/", "new/", false), nil))
			for i := range schema.MaxPieceChanges {
				must(r.t, p.Add(putOf(fmt.Sprint(i)), upload.Whole{Reader: bytes.NewReader(nil)}))
			}
			return func() error { _, err := p.Commit(nil); return err }
		},
	} {
		for code, lose := range map[string]func(*rig, []byte){errs.Unavailable: (*rig).stopHolders, errs.Damaged: (*rig).removeCopies} {
			t.Run(name+" is "+code, func(t *testing.T) {
				t.Parallel()
				r, data := newCopiesRig(t), random(wholeBlock)
				r.put(Destination{}, "old/a", data)
				commit, head := prepare(r, data), r.describe().Head
				lose(r, data)
				if err := commit(); !errs.Is(err, code) || r.describe().Head != head {
					t.Fatalf("got %v, and the head went from %d to %d", err, head, r.describe().Head)
				}
			})
		}
	}
}

func TestACopyNeedsNoMoreStoresThanARead(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(wholeBlock)
	r.put(Destination{}, "a", data)
	holders := r.holders(data)
	r.mesh.Stop(holders[0])
	r.mesh.Cut(holders[1])
	must(t, r.change("", copyOf("a", "b", false)))
	r.wantFile("b", data)
}

func TestARepeatedCopyGetsItsFirstAnswerAlthoughItsStoresAreGone(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(wholeBlock)
	r.put(Destination{}, "a", data)
	for attempt := range 2 {
		outcome, err := r.publish(Destination{}, &varvepb.CommitOptions{IdempotencyKey: "job"}, &pb.Change{Change: copyOf("a", "b", false)}, nil)
		if must(t, err); outcome.Version != 2 {
			t.Fatalf("attempt %d gave %v", attempt, outcome)
		}
		if attempt == 0 {
			r.stopHolders(data)
		}
	}
}

func TestASkippedBlockWhoseStoresAreGoneMustBeSent(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(wholeBlock)
	r.put(Destination{}, "a", data)
	r.stopHolders(data)
	_, err := r.publish(Destination{}, nil, &pb.Change{Change: putOf("b")}, &leftOut{block.Describe(data)})
	if !errs.From(err, "").GetSendBytes() {
		t.Fatalf("got %v, want to be asked for the bytes", err)
	}
	r.put(Destination{}, "b", data)
	r.wantFile("a", data)
}

func TestABlockThatHasRottedUnseenIsNotOfferedForSkipping(t *testing.T) {
	t.Parallel()
	for _, protection := range []string{block.Replicated, block.Erasure} {
		const size = 2 * wholeBlock
		r, data := newRig(t, &varvepb.Settings{Stripe: &block.Scheme{Data: 2, Parity: 2}, BlockSize: new(uint32(size))}, 0), random(2*size)
		r.put(Destination{Protection: protection}, "a", data)
		request := &varvepb.FindBlocksRequest{Namespace: tiles, Protection: protection}
		for _, content := range [][]byte{random(10), data[:size], data[size:]} {
			request.Blocks = append(request.Blocks, &varvepb.Block{Sha256: hex.EncodeToString(block.Describe(content).Sha256), Size: uint64(len(content))})
		}
		r.rotCopies(data[size-100:])
		// A store that is slow to answer has a sound block sent too.
		r.eventually("the sound block is found", func() bool {
			answer, err := r.FindBlocks(t.Context(), request)
			if must(t, err); answer.Found[0] || answer.Found[1] {
				t.Fatalf("with %s, of an absent block, a rotten one and a sound one, it finds %v", protection, answer.Found)
			}
			return answer.Found[2]
		})
	}
}

func TestASmallUploadHealsAStrongerCopyThatWasLostUnseen(t *testing.T) {
	t.Parallel()
	r, data := newRig(t, &varvepb.Settings{Stripe: &block.Scheme{Data: 2, Parity: 3}}, 0), random(6000)
	r.put(Destination{Protection: block.Erasure}, "a", data)
	stat, err := r.Stat(t.Context(), &varvepb.StatRequest{Namespace: tiles, Path: "a"})
	must(t, err)
	for node := range r.disks {
		if slices.Contains(stat.Blocks[0].Nodes[:4], fmt.Sprint(node)) {
			r.mesh.Stop(node)
		}
	}
	r.put(Destination{}, "b", data)
	r.wantFile("b", data)
	r.wantFile("a", data)
}

func TestACommitOfManyPagesIsHeldUpOnlyByALossOfItsOwn(t *testing.T) {
	t.Parallel()
	r, data, stranger := newCopiesRig(t), random(wholeBlock), random(wholeBlock)
	for first := 0; first < 21_000; first += 500 {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, upload.UnknownSize)
		must(t, err)
		for i := first; i < first+500; i++ {
			must(t, p.Add(putOf(fmt.Sprint("old/", i)), upload.Whole{Reader: bytes.NewReader(fmt.Append(nil, i))}))
		}
		_, err = p.Commit(nil)
		p.Close()
		must(t, err)
	}
	r.put(Destination{}, "old/last", data)
	r.put(Destination{}, "stranger", stranger)
	r.removeCopies(stranger)
	// Under the race detector a commit of this size can outlast the gateway's wait. It is then sent again, as a client would.
	build, _ := debug.ReadBuildInfo()
	slowed := slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	copyTo := func(folder string) (err error) {
		for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			_, err = r.publish(Destination{}, &varvepb.CommitOptions{IdempotencyKey: folder}, &pb.Change{Change: copyOf("old/", folder, false)}, nil)
			// A refusal by the stores names a path, and is an answer.
			if e := errs.From(err, errs.Invalid); err == nil || !slowed || len(e.Paths) > 0 || !slices.Contains([]string{errs.Unknown, errs.Unavailable, errs.Overloaded}, e.Code) {
				break
			}
			t.Log(folder, err)
		}
		return err
	}
	must(t, copyTo("new/"))
	r.removeCopies(data)
	if err := copyTo("newer/"); !errs.Is(err, errs.Damaged) {
		t.Fatalf("got %v, for a folder whose last file is lost", err)
	}
}
