package namespace

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// version is the plain model of a tree: a whole map for each version.
type version map[string]modelFile

type modelFile struct {
	birth uint64
	first block.Hash
	size  uint64
}

// next applies changes as varve.proto describes them, or returns the error codes that they may get.
func next(history []version, changes []*pb.Change) (version, []string) {
	head := history[len(history)-1]
	writes, deletes, codes := version{}, map[string]bool{}, []string(nil)
	for _, c := range changes {
		change, source, from := c.Change, head, c.Change.Path
		check := func(path string) {
			if change.IfVersion != nil && *change.IfVersion != head[path].birth {
				codes = append(codes, errs.Conflict)
			}
		}
		if copied := change.GetCopy(); copied != nil {
			if ref, _ := names.ParseRef(copied.FromRef); ref.Numbered {
				source = history[ref.Version]
			}
			from = copied.From
		} else if change.GetPut() != nil {
			source = version{from: modelOf(c)}
		}
		found := false
		for path, file := range source {
			rest, under := strings.CutPrefix(path, from)
			if !under || !change.Recursive && rest != "" {
				continue
			}
			found = true
			check(change.Path + rest)
			if change.GetDelete() != nil || change.GetCopy().GetMove() {
				deletes[path] = true
			}
			if _, twice := writes[change.Path+rest]; twice && change.GetDelete() == nil {
				codes = append(codes, errs.Invalid)
			} else if change.GetDelete() == nil {
				file.birth = uint64(len(history))
				writes[change.Path+rest] = file
			}
		}
		if !found {
			check(change.Path)
			codes = append(codes, errs.NotFound)
		}
	}
	after := maps.Clone(head)
	maps.DeleteFunc(after, func(path string, _ modelFile) bool { return deletes[path] })
	maps.Copy(after, writes)
	return after, codes
}

func modelOf(c *pb.Change) (file modelFile) {
	for _, b := range slices.Backward(c.Blocks) {
		file.first, file.size = block.Hash(b.Sha256), file.size+uint64(b.Size)
	}
	return file
}

func drawChange(t *rapid.T, history []version) *pb.Change {
	// "!" and "0" sort just around "/", where a listing could stumble.
	part := rapid.SampledFrom([]string{"a", "a!", "a0", "é"})
	path := func() string { return strings.Join(rapid.SliceOfN(part, 1, 3).Draw(t, "path"), "/") }
	known := func() string {
		return rapid.SampledFrom(append(slices.Sorted(maps.Keys(history[len(history)-1])), path())).Draw(t, "known")
	}
	var c *pb.Change
	switch op := rapid.IntRange(0, 9).Draw(t, "op"); op {
	case 0:
		c = del(known())
	case 1, 2:
		c = cp(known(), path(), op == 2)
	case 3:
		c = del(part.Draw(t, "folder") + "/")
	case 4, 5:
		c = cp(part.Draw(t, "folder")+"/", part.Draw(t, "folder")+"/", op == 5)
	default:
		c = put(path(), rapid.SliceOfN(rapid.SampledFrom([]string{"x", "yy", "zzz", "wwww"}), 0, 3).Draw(t, "blocks")...)
	}
	c.Change.Recursive = strings.HasSuffix(c.Change.Path, "/")
	if from := c.Change.GetCopy(); from != nil && !from.Move && rapid.Bool().Draw(t, "from the past") {
		from.FromRef = names.VersionRef(rapid.Uint64Range(0, uint64(len(history)-1)).Draw(t, "version"))
	}
	if rapid.IntRange(0, 4).Draw(t, "conditional") == 0 {
		if birth := history[max(0, len(history)-2)][c.Change.Path].birth; birth > 0 || c.Change.GetDelete() == nil {
			c.Change.IfVersion = &birth
		}
	}
	return c
}

func TestEveryVersionReadsAsAPlainModelSays(t *testing.T) {
	db, group := openTables(t), uint64(1)
	rapid.Check(t, func(t *rapid.T) {
		group++
		b, history := rigOn(t, db, group), []version{{}}
		for range rapid.IntRange(1, 40).Draw(t, "commits") {
			var changes []*pb.Change
			for range rapid.IntRange(1, 3).Draw(t, "changes") {
				changes = append(changes, drawChange(t, history))
			}
			after, codes := next(history, changes)
			result := b.commit(changes...)
			if codes == nil {
				b.wantVersion(result, uint64(len(history)))
				history = append(history, after)
			} else if !slices.Contains(codes, result.Error.GetCode()) {
				t.Fatalf("got %v, want one of %v", result, codes)
			}
		}
		b.restart()
		for at, want := range history {
			b.checkFiles(uint64(at), want, history)
			for _, prefix := range []string{"", "a", "a/", "é/a"} {
				b.checkListing(uint64(at), want, prefix, at%2 == 0, uint32(1+at%3))
			}
		}
		b.checkCounts(history)
	})
}

func (b *rig) checkFiles(at uint64, want version, history []version) {
	for path := range history[len(history)/2] {
		if _, there := want[path]; !there {
			b.wantCode(b.locate(names.VersionRef(at), path).Error, errs.NotFound)
		}
	}
	for path, file := range want {
		found := b.locate(names.VersionRef(at), path).Located
		got := modelFile{birth: found.GetFile().GetVersion(), size: found.GetFile().GetSize()}
		if len(found.GetPlaces()) > 0 {
			got.first = block.Hash(found.Places[0].Block.Sha256)
		}
		if got != file {
			b.t.Fatalf("%q at %d is %v, want %v", path, at, got, file)
		}
	}
}

func (b *rig) checkListing(at uint64, files version, prefix string, recursive bool, limit uint32) {
	var got, want []string
	for _, path := range slices.Sorted(maps.Keys(files)) {
		rest, under := strings.CutPrefix(path, prefix)
		if folder, _, deeper := strings.Cut(rest, "/"); under && deeper && !recursive {
			want = append(want, fmt.Sprint(prefix+folder+"/", 0))
		} else if under {
			want = append(want, fmt.Sprint(path, files[path].birth))
		}
	}
	for list := (&pb.List{Prefix: prefix, Recursive: recursive, Limit: limit}); ; {
		page := b.ask(&pb.Query{Ref: names.VersionRef(at), Op: &pb.Query_List{List: list}}).Listing
		for _, file := range page.Files {
			got = append(got, fmt.Sprint(file.Path, file.Version))
		}
		if list.From = page.Next; len(page.Next) == 0 {
			break
		}
	}
	if want = slices.Compact(want); !slices.Equal(got, want) {
		b.t.Fatalf("%q at %d lists as %q, want %q", prefix, at, got, want)
	}
}

// checkCounts recounts what the machine keeps count of: files, references, and the live bytes of packs.
func (b *rig) checkCounts(history []version) {
	rows := b.db.View(b.group)
	defer rows.Close()
	each := func(table byte, visit func(key string, read func(tables.Row))) {
		cursor := rows.ScanPrefix(schema.TableKey(table))
		defer cursor.Close()
		for ; cursor.Valid(); cursor.Next() {
			visit(string(cursor.Key()), cursor.Read)
		}
	}
	balance, sizes := map[string]int{}, map[string]int{}
	files := inlineFiles(rows)
	for _, table := range []byte{schema.Files, schema.DeadFiles} {
		each(table, func(_ string, read func(tables.Row)) {
			files = append(files, &pb.File{})
			read(files[len(files)-1])
		})
	}
	for _, file := range files {
		for _, named := range file.Blocks {
			key := string(schema.TextKey(schema.Blocks, named.Sha256))
			balance[key], sizes[key] = balance[key]+1, int(named.Size)
		}
	}
	each(schema.Blocks, func(key string, read func(tables.Row)) {
		row := &pb.Block{}
		read(row)
		balance[key] -= int(row.References)
		balance[string(schema.PackKey(row.Pack))] += sizes[key]
	})
	each(schema.Packs, func(key string, read func(tables.Row)) {
		row := &pb.Pack{}
		if read(row); row.Previous == nil || row.Holds == 0 || row.LiveBytes > 0 {
			balance[key] -= max(1, int(row.LiveBytes))
		}
	})
	balance["files"] = int(b.describe().Files) - len(history[len(history)-1])
	for key, off := range balance {
		if off != 0 {
			b.t.Fatalf("the count of %q is off by %d", key, off)
		}
	}
}

func TestLocateCoversARangeAPageAtATime(t *testing.T) {
	b := newRig(t)
	var contents []string
	for i := range placesPerPage + 10 {
		contents = append(contents, fmt.Sprintf("%010d", i))
	}
	b.wantVersion(b.commit(put("a", contents...)), 1)
	for _, c := range []struct {
		ask                          *pb.Locate
		offset, length, first, count uint64
	}{
		{&pb.Locate{Offset: 15, Length: 10}, 15, 10, 10, 2},
		{&pb.Locate{Offset: 20, Length: 10}, 20, 10, 20, 1},
		{&pb.Locate{Length: 11, FromEnd: true}, 10329, 11, 10320, 2},
		{&pb.Locate{Offset: 5, Length: 1<<64 - 1}, 5, 10335, 0, placesPerPage},
		{&pb.Locate{Offset: 1 << 40, Length: 1}, 10340, 0, 0, 0},
	} {
		c.ask.Path = "a"
		got := b.ask(&pb.Query{Op: &pb.Query_Locate{Locate: c.ask}}).Located
		if got.Offset != c.offset || got.Length != c.length || got.PlacesOffset != c.first || len(got.Places) != int(c.count) {
			t.Errorf("%v: got %d+%d in %d blocks from %d", c.ask, got.Offset, got.Length, len(got.Places), got.PlacesOffset)
		}
	}
}

func TestACommitBeyondItsBoundAppliesNothing(t *testing.T) {
	b := newRig(t)
	var changes []*pb.Change
	for i := range schema.MaxPieceChanges {
		changes = append(changes, put(fmt.Sprint("a/", i)))
	}
	b.wantVersion(b.commit(changes...), 1)
	b.machine.pieceWork = 100
	move := cp("a/", "b/", true)
	move.Change.Recursive = true
	if result := b.commit(move); !result.TooLarge {
		t.Fatalf("got %v, want it to be too large for one entry", result)
	}
	b.wantCode(b.locate("", "b/0").Error, errs.NotFound)
}

func TestPuttingThousandsOfTinyFilesAgainCostsNoMoreThanTheFirstTime(t *testing.T) {
	b := newRig(t)
	var changes []*pb.Change
	for i := range schema.MaxPieceChanges {
		changes = append(changes, put(fmt.Sprint("a/", i), fmt.Sprint(i)))
	}
	b.wantVersion(b.commit(changes...), 1)
	b.wantVersion(b.commit(changes...), 2)
	if b.work > 20*schema.MaxPieceChanges {
		t.Fatalf("the second commit did %d work", b.work)
	}
}

func TestRowsThatACommitOnlyReadsCountTowardsItsBound(t *testing.T) {
	b := newRig(t)
	huge := put("a", "x")
	huge.Blocks = slices.Repeat(huge.Blocks, MaxFileBlocks)
	b.wantVersion(b.commit(huge), 1)
	b.wantCode(b.commit(slices.Repeat([]*pb.Change{del("a")}, schema.MaxPieceChanges)...).Error, errs.Invalid)
	if b.work > 2*maxEntryWork {
		t.Fatalf("the commit did %d work", b.work)
	}
}
