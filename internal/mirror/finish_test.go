package mirror_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/client"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// when lets something happen once, before the first request of a method at which a condition holds.
func (s site) when(method string, due func() bool, happen func()) site {
	var once sync.Once
	s.t.Cleanup(func() { once.Do(func() { s.t.Errorf("the moment before a %s never came", method) }) })
	return s.through(func(asked string, send func() (*http.Response, error)) (*http.Response, error) {
		if asked == method && due() {
			once.Do(happen)
		}
		return send()
	})
}

func (s site) hasBranches(count uint64) func() bool {
	return func() bool {
		ns, _ := s.GetNamespace(s.t.Context(), "tiles")
		return ns.Branches == count
	}
}

func TestABranchThatIsMergedWhileItIsBroughtComesAsItsMerge(t *testing.T) {
	from, to := newPair(t)
	from.branch("first", put("a", "1"))
	from.branch("second", put("b", "2"))
	to.bring(from.when("Feed", to.hasBranches(2), func() {
		from.merge("first", client.PublishOptions{})
		from.merge("second", client.PublishOptions{})
	}))
	if to.wantSame(from); len(to.files("")) != 2 || to.merge("first", client.PublishOptions{}) != "" {
		t.Errorf("the mirror has %v, or does not know of the merge", to.files(""))
	}
}

func TestABranchThatWasWrittenAfterItHadComeIsBroughtAgain(t *testing.T) {
	from, to := newPair(t)
	from.branch("first", put("a", "1"))
	from.branch("second", put("b", "2"))
	to.bring(from.when("Feed", to.hasBranches(2), func() { from.write("first", put("late", "3")) }))
	wantEqual(t, "the number of files", from, to, func(s site) int { return len(s.files("first")) })
}

func TestABranchThatIsWrittenAllTheTimeComesAsItWasAtOneMoment(t *testing.T) {
	t.Parallel()
	t.Run("the same files", func(t *testing.T) { wantOneMoment(t, func(int64) (string, string) { return "a", "z" }) })
	t.Run("new files", func(t *testing.T) {
		wantOneMoment(t, func(n int64) (string, string) { return fmt.Sprint("a", 9999-n), fmt.Sprint("z", 1000+n) })
	})
}

// wantOneMoment writes a branch's first and last files together, before each page that is read of it.
func wantOneMoment(t *testing.T, pathsOf func(write int64) (first, last string)) {
	from, to := newPair(t)
	from.branch("draft", folder("m", 1100)...)
	var writes atomic.Int64
	report := to.bring(from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method == "Feed" {
			n := writes.Add(1)
			first, last := pathsOf(n)
			from.write("draft", put(first, fmt.Sprint(n)), put(last, fmt.Sprint(n)))
		}
		return send()
	}))
	if notes := fmt.Sprint(report.Notes); !strings.Contains(notes, "still being written") || !strings.Contains(notes, "(draft)") {
		t.Errorf("the notes are %s", notes)
	}
	if files := to.files("draft"); len(files) < 1102 || files[0].Blocks[0].SHA256 != files[len(files)-1].Blocks[0].SHA256 {
		t.Errorf("of %d files, the first is %v and the last %v", len(files), files[0], files[len(files)-1])
	}
	to.wantClean()
}

// A recovery ends all transactions, as is done here, and may have lost any of the last imports.
func TestAMirrorThatLosesItsWitnessBringsItsBranchesAgain(t *testing.T) {
	from, to := newPair(t)
	from.branch("draft", put("a", "1"))
	var before []client.TransactionInfo
	to.when("ListLost", to.hasBranches(1), func() {
		open, err := to.ListTransactions(t.Context(), "tiles")
		must(t, err)
		for _, each := range open {
			must(t, to.Transaction("tiles", each.Ref).Abort(t.Context()))
		}
		before, _ = to.ListBranches(t.Context(), "tiles")
	}).bring(from)
	if after, _ := to.ListBranches(t.Context(), "tiles"); len(after) != 1 || after[0].BranchID == before[0].BranchID || after[0].Changes != 1 {
		t.Errorf("the branches were %v, and are %v", before, after)
	}
}

func TestARepeatFailsOnceTheMirrorHasLetGoOfWhatItsSourceKeeps(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "1"))
	from.snapshot("paper")
	from.commit(put("a", "2"))
	to.bring(from)
	wantLacking := func(words string) {
		t.Helper()
		_, err := once(t.Context(), from, to)
		wantError(t, err, client.Conflict, words)
	}
	from.snapshot("retracted")
	must(t, from.DeleteSnapshot(t.Context(), "tiles", "retracted"))
	wantLacking("removed snapshots (retracted)")
	must(t, to.DeleteSnapshot(t.Context(), "tiles", "paper"))
	wantLacking("snapshots (paper)")
	to.keep(1)
	wantLacking("its oldest versions")
}

func TestARepeatHealsAFileThatTheSourceHasAgain(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "healed bytes"))
	from.commit(put("b", "lost for good"))
	must(t, from.disk.rot([]byte("healed bytes")))
	must(t, from.disk.rot([]byte("lost for good")))
	if report := to.bring(from); report.LostFiles != 2 {
		t.Fatalf("the report is %+v", report)
	}
	from.disk.spoilWritesOf([]byte("lost for good"))
	healing, err := from.Begin(t.Context(), "tiles", client.BeginOptions{})
	must(t, err)
	must(t, healing.Hold(t.Context(), [][]byte{[]byte("healed bytes")}))
	report := to.bring(from)
	if data, _, err := to.Read(t.Context(), at("", "a"), client.ReadOptions{}); string(data) != "healed bytes" || report.LostFiles != 1 || to.describe().Transactions != 0 {
		t.Errorf("a read gives %q and %v, and the report is %+v", data, err, report)
	}
}

func TestARemovalThatIsRepeatedInTheMirrorMeetsNoLaterBranch(t *testing.T) {
	from, to := newPair(t)
	begin := func(s site, name string) *client.Transaction {
		branch, err := s.Begin(t.Context(), "tiles", client.BeginOptions{Branch: name})
		must(t, err)
		return branch
	}
	remove := func(name string, id uint64) error {
		branch := to.Transaction("tiles", name)
		branch.BranchID = id
		return branch.Abort(t.Context())
	}
	var ended []uint64
	for range 20 { // The mirror's log gives such numbers too.
		branch := begin(from, "nightly")
		must(t, branch.Abort(t.Context()))
		ended = append(ended, branch.BranchID)
	}
	open := begin(from, "nightly")
	must(t, begin(from, "weekly").Abort(t.Context()))
	to.bring(from)
	_, err := to.CreateSnapshot(t.Context(), "tiles", "", "weekly")
	wantError(t, err, client.Conflict, "was given to a branch")
	begin(to.through(nil), "weekly")
	wantError(t, remove("nightly", 0), client.Invalid, "given again")
	wantError(t, remove("weekly", 0), client.Invalid, "given again")
	for _, id := range ended {
		must(t, remove("nightly", id))
	}
	if !to.hasBranches(2)() {
		t.Fatal("a later branch is gone")
	}
	if must(t, remove("nightly", open.BranchID)); !to.hasBranches(1)() {
		t.Error("the source's ID does not name its branch")
	}
	to.wantClean()
}

// newer adds a field to each file that a cluster describes.
func newer(method string, send func() (*http.Response, error)) (*http.Response, error) {
	response, err := send()
	if err != nil || response.StatusCode != http.StatusOK || method != "Feed" && method != "List" {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	_ = response.Body.Close()
	field := protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1)
	if list := (&pb.ListResponse{}); method == "List" && list.UnmarshalVT(body) == nil {
		for _, file := range list.Files {
			file.ProtoReflect().SetUnknown(field)
		}
		body, err = list.MarshalVT()
	} else if feed := (&pb.FeedResponse{}); feed.UnmarshalVT(body) == nil {
		for _, version := range feed.Versions {
			for _, change := range version.Changes {
				change.File.ProtoReflect().SetUnknown(field)
			}
		}
		body, err = feed.MarshalVT()
	}
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return response, err
}

func TestEitherClusterMayDescribeFilesWithFieldsOfANewerBuild(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 3)
	from := sites[0]
	from.create()
	from.commit(put("a", "1"))
	sites[1].bring(from.through(newer))
	sites[2].through(newer).bring(from)
	sites[1].wantSame(from)
	sites[2].wantSame(from)
}
