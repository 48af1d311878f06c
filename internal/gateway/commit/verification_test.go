package commit

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// putTogether makes one pack of files that are named by their numbers.
func (r *rig) putTogether(protection string, count, size int) (files [][]byte) {
	p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles, Protection: protection}, int64(count*size))
	must(r.t, err)
	defer p.Close()
	for i := range count {
		files = append(files, random(size))
		must(r.t, p.Add(putOf(fmt.Sprint(i)), upload.Whole{Reader: bytes.NewReader(files[i])}))
	}
	_, err = p.Commit(nil)
	must(r.t, err)
	return files
}

// rotEverywhere spoils some bytes in every shard that has them, be it small or large.
func (r *rig) rotEverywhere(data []byte) {
	for _, dir := range r.dirs {
		must(r.t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path)
			at := bytes.Index(content, data)
			if at < 0 {
				return nil
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			must(r.t, err)
			defer file.Close()
			_, err = file.WriteAt([]byte("rot!rot!"), int64(at))
			return err
		}))
	}
}

func TestACopyOfOneFileOfAPackIsRefusedIfItsLastBytesHaveRottedUnseen(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	files := r.putTogether(block.Replicated, 8, 100_000)
	r.rotEverywhere(files[5][100_000-32:])
	must(t, r.change("", copyOf("2", "sound", false)))
	r.wantFile("sound", files[2])
	if err := r.change("", copyOf("5", "rotten", false)); !errs.Is(err, errs.Damaged) {
		t.Fatalf("got %v", err)
	}
}

func TestACopyOfOneFileOfAStripeHasEachShardReadThatHoldsSomeOfIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	files := r.putTogether(block.Erasure, 8, 100_000)
	r.rotEverywhere(files[1][100_000-32:]) // It begins in the first shard, and ends in the second.
	must(t, r.change("", copyOf("1", "copy", false)))
	r.eventually("a store knows of the rot", func() bool {
		faults := 0
		for _, disk := range r.disks {
			faults += len(disk.Faults())
		}
		return faults > 0
	})
	r.wantFile("copy", files[1])
}

func TestOnlyReceiptsFromAfterTheLastByteNeedNoSecondWord(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{BlockSize: new(uint32(32 << 10))}, 0)
	for _, early := range []bool{false, true} {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 128<<10)
		must(t, err)
		t.Cleanup(p.Close)
		if must(t, p.Add(putOf("a"), upload.Whole{Reader: bytes.NewReader(random(128 << 10))})); early {
			r.written(p)
		}
		_, err = p.takePiece()
		if must(t, err); p.fresh == early {
			t.Errorf("with shards that left early (%v), fresh is %v", early, p.fresh)
		}
	}
}

func TestASmallCopyWhoseSourceChangesInItsBatchHasTheNewOneReadAndNeedsNoImplicitTransaction(t *testing.T) {
	t.Parallel()
	for _, rotten := range []bool{false, true} {
		r, newer := newCopiesRig(t), random(wholeBlock)
		r.put(Destination{}, "a", random(100))
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
		must(t, err)
		t.Cleanup(p.Close)
		must(t, p.Add(copyOf("a", "b", false), nil))
		copying := &smallPublish{Publish: p}
		r.inOneBatch([]*smallPublish{copying}, func() {
			if r.put(Destination{}, "a", newer); rotten {
				r.rotCopies(newer)
			}
			p.room.member.verifiedRefs.heard = time.Now().Add(time.Hour) // Only the log is to notice.
		})
		if rotten != errs.Is(copying.err, errs.Damaged) || maxTriedAgain-p.triesLeft != 1 || !rotten && p.implicit != nil {
			t.Fatalf("got %v after %d further tries, with the implicit transaction %v", copying.err, maxTriedAgain-p.triesLeft, p.implicit)
		}
		if !rotten {
			r.wantFile("b", newer)
		}
	}
}

func TestTheLogTellsACopyWhatAQueryWouldAboutItsChangedSources(t *testing.T) {
	t.Parallel()
	r := newCopiesRig(t)
	r.putTogether("", 3, 100)
	r.put(Destination{}, "a", random(100))
	copying, mixed := r.beginCopy("a", "b"), r.beginCopy("a", "c")
	must(t, copying.Add(copyOf("2", "d", false), nil))
	must(t, copying.Add(copyOf("1", "e", false), nil))
	must(t, mixed.Add(&varvepb.Change{Path: "f", Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: "1", FromRef: "v1"}}}, nil))
	var want *pb.SourceRanges
	r.inOneBatch([]*smallPublish{copying, mixed}, func() {
		r.put(Destination{}, "a", random(wholeBlock))
		answer, _, err := r.meta.Query(t.Context(), copying.ns, &pb.Query{Op: &pb.Query_ListReferences{ListReferences: copying.verifiedRefs.references[0]}})
		must(t, err)
		want = &pb.SourceRanges{Head: answer.References.Head, Packs: answer.References.Packs, Ranges: answer.References.Ranges}
		copying.room.member.verifiedRefs.heard, mixed.room.member.verifiedRefs.heard = time.Now().Add(time.Hour), time.Now().Add(time.Hour)
	})
	must(t, errors.Join(copying.err, mixed.err))
	if got := copying.room.member.result.Sources; len(want.Packs) != 2 || !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := mixed.room.member.result; !got.SourceChanged || got.Sources != nil {
		t.Errorf("got %v, for a commit that has another source too", got)
	}
}
