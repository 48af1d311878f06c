package namespace

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func copyAt(ref, from, to string) *pb.Change {
	change := cp(from, to, false)
	change.Change.Recursive, change.Change.GetCopy().FromRef = isFolder(from), ref
	return change
}

func restoreAt(ref, folder string) *pb.Change {
	return &pb.Change{Change: &varvepb.Change{Path: folder, Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: ref}}}}
}

func (s implicitCommit) answerAtRest() *pb.Result {
	s.leadToRest(nil)
	return s.apply(s.commit)
}

// hashesUnder has a folder's files by the rest of their paths.
func (b *rig) hashesUnder(folder string, version uint64) map[string]string {
	rows := b.db.View(b.group)
	defer rows.Close()
	files, w := map[string]string{}, tree.At(rows, b.machine.header, version).Walk(folder, "")
	defer w.Close()
	for path := w.Peek(); path != ""; path = w.Peek() {
		if file := w.Take(path); file != nil {
			files[strings.TrimPrefix(path, folder)] = string(file.Blocks[0].Sha256)
		}
	}
	return files
}

func TestALargeCommitIsRefusedOnlyIfItsRefHasComeToNameOtherFiles(t *testing.T) {
	for _, ref := range []string{"~0", "~1", "~2", "2999-01-01", "2999-01-01~1"} {
		for _, c := range []struct {
			change  *pb.Change
			written []*pb.Change
			code    string
		}{
			{copyAt(ref, "d/", "e/"), []*pb.Change{put("d/new", "later")}, errs.Unavailable},
			{copyAt(ref, "d/", "e/"), []*pb.Change{del("d/a")}, errs.Unavailable},
			{copyAt(ref, "d/", "e/"), thousandPuts("d/", "later"), errs.Unavailable},
			{copyAt(ref, "d/", "e/"), []*pb.Change{put("d", "later"), put("dd/a", "later"), put("e/a", "later")}, ""},
			{copyAt(ref, "d/", "e/"), slices.Concat(thousandPuts("c/", "later")[:50], thousandPuts("dd/", "later")[:50]), ""},
			{copyAt(ref, "d/a", "e"), []*pb.Change{put("d/a", "later")}, errs.Unavailable},
			{copyAt(ref, "d/a", "e"), append(thousandPuts("d/a", "later")[:50], put("d/a", "later")), errs.Unavailable},
			{copyAt(ref, "d/a", "e"), thousandPuts("d/a", "later"), ""},
			{restoreAt(ref, "d/"), []*pb.Change{put("d/a", "later")}, errs.Unavailable},
			{restoreAt(ref, "d/"), []*pb.Change{put("c", "later")}, ""},
		} {
			b := newRig(t)
			b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
			pad := func() {
				b.commit(put("other", "1"))
				b.commit(put("other", "2"))
			}
			b.commit(put("d/a", "first"), put("d/b", "first"))
			pad()
			s := b.implicitUnread(c.change.CloneVT())
			b.wantVersion(b.commit(cloneChanges(c.written)...), 4)
			pad()
			if b.restart(); s.answerAtRest().Error.GetCode() != c.code {
				t.Errorf("%v, after %v, got %v, want %q", c.change, c.written[0].Change, s.answerAtRest(), c.code)
			}
		}
	}
}

func cloneChanges(changes []*pb.Change) []*pb.Change {
	return (&pb.Commit{Changes: changes}).CloneVT().Changes
}

// Only entries of level 0 have such a ref: a gateway now puts a version in its place.
func TestALargeCommitThatWasLoggedWithARelativeRefIsRefusedOnceThatNamesOtherFiles(t *testing.T) {
	b := newRig(t)
	b.commit(put("d/a", "first"))
	b.commit(put("d/a", "second"))
	s := b.implicitUnread(restoreAt("~1", "d/"))
	b.commit(put("d/a", "third"))
	b.wantCode(s.answerAtRest().Error, errs.Unavailable)
}

func TestALargeCommitOfAnOlderLogKeepsTheSourceThatItBeganWith(t *testing.T) {
	b := newRigWithAFolder(t)
	b.commit(put("a/1", "second"))
	s := b.implicit(copyAt("~1", "a/", "b/"))
	b.commit(put("other", "later"))
	b.wantVersion(s.answerAtRest(), 4)
}

func (b *rig) beginWatching() string {
	return b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_IMPLICIT, LifeMs: 1000, WatchesSources: true}}}).Outcome.Transaction
}

func TestAVersionThatIsNotYetFoldedIsNotTakenToHaveChangedNothing(t *testing.T) {
	b := newRigWithAFolder(t)
	b.commit(put("b/999", "first"))
	ref := b.beginWatching()
	b.writeBounded(ref, copyAt("~0", "b/999", "copy"))
	for s := b.implicit(wholeFolder(cp("a/", "b/", false))); b.apply(s.commit).Error.GetInProgress(); {
		b.apply(advancing())
	}
	b.wantCode(b.commitBounded(ref).Error, errs.Unavailable)
}

func TestAVersionThatHasExpiredIsNotTakenToHaveChangedNothing(t *testing.T) {
	b := rigWith(t, openTables(t), 7, &varvepb.Settings{KeepVersions: new(uint64(1))})
	b.commit(put("a", "first"))
	ref := b.beginWatching()
	b.writeBounded(ref, copyAt("~0", "a", "copy"))
	for _, path := range []string{"a", "other", "other"} {
		b.commit(put(path, "later"))
		b.apply(advancing())
	}
	b.wantCode(b.commitBounded(ref).Error, errs.Unavailable)
}

// Its pieces come at different heads, and it is small enough to commit at once.
func TestThePiecesOfALargeCommitDoNotMixTwoVersionsOfOneRef(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "first"), put("b", "first"))
	b.commit(put("a", "second"), put("b", "second"))
	ref := b.beginWatching()
	b.writeBounded(ref, copyAt("~1", "a", "copy/a"))
	b.commit(put("other", "later"))
	b.writeBounded(ref, copyAt("~1", "b", "copy/b"))
	b.wantCode(b.commitBounded(ref).Error, errs.Unavailable)
}

func TestALargeCommitDoesNotOutliveItsSnapshot(t *testing.T) {
	const many = maxSources + 4
	for _, c := range []struct {
		read, removed int
		code          string
	}{{1, 0, errs.NotFound}, {1, 1, ""}, {many, 0, errs.NotFound}, {many, many - 1, errs.Unavailable}, {many, -1, ""}} {
		b := newRig(t)
		b.commit(put("d/a", "first"))
		var copies []*pb.Change
		for i := range many {
			b.snapshot(fmt.Sprint("s", i), "")
			copies = append(copies, copyAt(fmt.Sprint("s", i), "d/", fmt.Sprint(i, "/")))
		}
		s := b.implicitUnread(copies[:c.read]...)
		b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: fmt.Sprint("s", c.removed)}}})
		b.commit(put("d/a", "later"))
		if b.restart(); s.answerAtRest().Error.GetCode() != c.code {
			t.Errorf("%+v got %v", c, s.answerAtRest())
		}
	}
}

func TestALargeCommitCatchesUpWithItsRefOrGivesUpItsTurn(t *testing.T) {
	for rush, code := range map[int]string{1: "", 100: errs.Unavailable} {
		b := newRig(t)
		write := func(commits int) {
			for range commits {
				b.commit(put("other", fmt.Sprint(b.serial)))
			}
		}
		b.commit(put("d/a", "first"))
		write(1)
		s := b.implicitUnread(copyAt("~1", "d/", "e/"))
		first := s.question(true)
		write(500)
		b.machine.pieceWork = 20
		s.takeVerification(first)
		for round := 0; b.machine.Progress().Urgent; round++ {
			if write(rush); round == 200 {
				t.Fatal("it keeps its turn")
			}
			b.apply(advancing())
		}
		b.wantCode(s.answerAtRest().Error, code)
	}
}

// Other commits are small, large or still being folded, versions may expire, and there may be more refs and paths than an implicit
// transaction notes.
func TestWhateverALargeCommitPublishesIsWhatItsRefsNameJustBefore(t *testing.T) {
	db, published, refused := openTables(t), 0, 0
	for seed := range uint64(50) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var settings *varvepb.Settings
		if seed%5 == 0 {
			settings = &varvepb.Settings{KeepVersions: new(uint64(22))}
		}
		b := rigWith(t, db, 7+seed, settings)
		b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
		history, folders := map[uint64]map[string]string{}, 1+rng.IntN(24)
		note := func() {
			history[b.machine.header.Head] = b.hashesUnder("in/", b.machine.header.Head)
		}
		write := func() {
			folder := fmt.Sprint("in/", rng.IntN(20*folders), "/")
			switch rng.IntN(4) {
			case 0:
				b.commit(thousandPuts(folder, fmt.Sprint(b.serial))[:2*tree.MaxListedChanges]...)
			case 1:
				b.implicitUnread(copyAt("", "big/", folder))
			default:
				b.commit(put(folder+"a", fmt.Sprint(b.serial)))
			}
			note()
		}
		first := thousandPuts("big/", "first")[:40]
		for i := range folders {
			first = append(first, put(fmt.Sprint("in/", i, "/a"), "first"))
		}
		b.commit(first...)
		for note(); b.machine.header.Head <= 20; {
			write()
		}
		b.machine.pieceWork = 60
		backs, copies := make([]uint64, folders), make([]*pb.Change, folders)
		for i, refs := 0, []int{1, 3, 20}[rng.IntN(3)]; i < folders; i++ {
			backs[i] = uint64(i % refs)
			copies[i] = copyAt(fmt.Sprint("~", backs[i]), fmt.Sprint("in/", i, "/"), fmt.Sprint("out/", i, "/"))
		}
		s := b.implicitUnread(copies...)
		for writes := rng.IntN(20); b.apply(s.commit).Error.GetInProgress(); note() {
			rows := b.db.View(b.group)
			open := VerifyRequests(rows)
			switch rows.Close(); {
			case writes > 0 && rng.IntN(4) == 0:
				writes--
				write()
			case len(open) > 0 && rng.IntN(2) == 0:
				q := open[rng.IntN(len(open))]
				s.takeVerification(&pb.Verification{Lease: q.Lease, AskedIndex: q.AskedIndex})
			default:
				b.apply(advancing())
			}
		}
		result := b.apply(s.commit)
		if result.Error != nil {
			b.wantCode(result.Error, errs.Unavailable)
			refused++
			continue
		}
		published++
		want := map[string]string{}
		for i, back := range backs {
			for path, hash := range history[result.Outcome.Version-1-back] {
				if strings.HasPrefix(path, fmt.Sprint(i, "/")) {
					want[path] = hash
				}
			}
		}
		if !maps.Equal(b.hashesUnder("out/", result.Outcome.Version), want) {
			t.Fatalf("seed %d: version %d has files that its refs did not name", seed, result.Outcome.Version)
		}
	}
	if t.Logf("%d published, %d refused", published, refused); min(published, refused) < 10 {
		t.Fatal("the seeds hardly reach one of the two")
	}
}

func TestAFolderIsNotCalledEmptyIfItsRefSlidesBehindTheSearch(t *testing.T) {
	for moves, code := range map[bool]string{true: errs.Unavailable, false: errs.NotFound} {
		b := newRig(t)
		b.commit(thousandPuts("d/", "first")[:50]...)
		b.commit(wholeFolder(del("d/")))
		if moves {
			b.commit(put("d/z", "first"))
			b.commit(cp("d/z", "d/!", true))
		} else {
			b.commit(put("other", "first"))
		}
		b.commit(thousandPuts("elsewhere/", "first")...)
		command := b.request(three(), copyAt(map[bool]string{true: "~2", false: "~1"}[moves], "d/", "e/"))
		commit := command.GetCommit()
		commit.Transaction, b.machine.pieceWork = b.beginAs(pb.Transaction_KIND_LONG), 8
		result := b.apply(command)
		if result.SeekFrom == "" {
			t.Fatalf("the search took one entry: %v", result)
		}
		commit.SeekVersion = &result.SeekVersion
		for b.commit(put("other", "later")); result.SeekFrom != ""; result = b.apply(command) {
			commit.SeekFrom = result.SeekFrom
		}
		b.wantCode(result.Error, code)
	}
}

// attemptTwin is attemptCopy with neither a key nor a call.
func (b *rig) attemptTwin() implicitCommit {
	begin := &pb.Begin{Kind: pb.Transaction_KIND_IMPLICIT, LifeMs: 1000, WaitsForTwins: true}
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: begin}}).Outcome.Transaction
	b.wantVersion(b.writeBounded(ref, wholeFolder(cp("a/", "b/", false))), 0)
	commit := &pb.CommitTransaction{Transaction: ref, AskAgain: true}
	s := implicitCommit{b, &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}}}
	b.wantCode(b.apply(s.commit).Error, errs.Unknown)
	return s
}

// Its sender times out every ten entries, and sends it again.
func TestRepeatsWithoutAKeyDoNotSlowTheFirstAndAreEachCarriedOut(t *testing.T) {
	entriesToFirst := func(repeats int) (entries int) {
		b := newRigWithAFolder(t)
		attempts := []implicitCommit{b.attemptTwin()}
		for ; !awaitsVerification(b.machine.header.StagedCommit); entries++ {
			if b.apply(advancing()); entries%10 == 0 && len(attempts) <= repeats {
				attempts = append(attempts, b.attemptTwin())
			}
		}
		b.nowMs += 10_000 // Those in line must outlast their leases.
		for _, lease := range b.machine.header.Committing {
			if leases.Idle(b.machine.leases.Open[lease], b.nowMs) {
				t.Fatal("a commit that waits is idle")
			}
		}
		b.leadToRest(nil)
		for i, s := range attempts {
			b.wantVersion(b.apply(s.commit), uint64(2+i))
		}
		b.wantFiles(2000)
		return entries
	}
	if alone, repeated := entriesToFirst(0), entriesToFirst(20); repeated > alone+2 {
		t.Errorf("the first attempt took %d entries, and %d alone", repeated, alone)
	}
}

func TestARepeatUnderOneRequestIDLeavesNoWorkBehind(t *testing.T) {
	b := newRigWithAFolder(t)
	first, ref := b.attemptTwin(), b.beginAs(pb.Transaction_KIND_IMPLICIT)
	b.writeBounded(ref, wholeFolder(cp("a/", "b/", false)))
	again := first.commit.CloneVT()
	again.GetCommitTransaction().Transaction = ref
	if !b.apply(again).Error.GetInProgress() || len(b.machine.header.Working) != 1 {
		t.Fatalf("the namespace is at work on %v", b.machine.header.Working)
	}
	b.wantVersion(first.answerAtRest(), 2)
}
