package mirror_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/mirror"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (s site) repeatRemoval() error {
	s.branch("nightly", put("a", "another job's"))
	// The library itself would send the ID of the branch that it has made.
	return s.Query(s.t.Context(), "tiles", "AbortTransaction", &varvepb.TransactionRequest{Namespace: "tiles", Transaction: "nightly"}, &varvepb.AbortTransactionResponse{})
}

func wantKeysNote(t *testing.T, report mirror.Report, want bool) {
	t.Helper()
	if strings.Contains(fmt.Sprint(report.Notes), "idempotency keys") != want {
		t.Errorf("the notes are %q", report.Notes)
	}
}

// An unfinished mirror has not been told of ended branches yet.
func TestEveryNameRestsInTheMirrorsOfASourceThatDoesNotTellItsEndedBranches(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 4)
	from := sites[0]
	from.create()
	from.commit(put("a", "1"))
	from.branch("nightly", put("a", "2"))
	must(t, from.Transaction("tiles", "nightly").Abort(t.Context()))
	sites[1].leaveUnfinished(from)
	wantKeysNote(t, sites[2].bringByForce(sites[1]), true)
	wantKeysNote(t, sites[3].bring(sites[2]), true)
	for _, s := range sites[2:] {
		wantError(t, s.repeatRemoval(), client.Invalid, "--branch-id")
		s.must(s.Transaction("tiles", "nightly").Commit(t.Context(), client.PublishOptions{})) // The library sends the ID of the branch that it has made.
		s.wantClean()
	}
}

// mirrorBesideRewrites has two files of a branch written anew before each read of a file's bytes.
func mirrorBesideRewrites(t *testing.T, repeats int) (to site, _ error) {
	from, to := newPair(t)
	var writes atomic.Int64
	rewrite := func() []client.Change {
		content := strings.Repeat(fmt.Sprintf("%08d", writes.Add(1)), repeats)
		return []client.Change{put("a", content), put("b", "with "+content)}
	}
	from.branch("busy", rewrite()...)
	_, err := once(t.Context(), from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method == "files" {
			if _, err := from.Transaction("tiles", "busy").Publish(t.Context(), rewrite(), client.PublishOptions{}); err != nil {
				return nil, err
			}
		}
		return send()
	}), to)
	return to, err
}

func wantOneMomentBesideRewrites(t *testing.T, repeats int) {
	to, err := mirrorBesideRewrites(t, repeats)
	must(t, err)
	a, _, err := to.Read(t.Context(), at("busy", "a"), client.ReadOptions{})
	must(t, err)
	b, _, err := to.Read(t.Context(), at("busy", "b"), client.ReadOptions{})
	if must(t, err); len(a) != 8*repeats || string(b) != "with "+string(a) {
		t.Errorf("the files are of different moments: %.20q and %.20q", a, b)
	}
	to.wantClean()
}

func TestAMirrorEndsBesideSmallFilesOfABranchThatAreAlwaysRewritten(t *testing.T) {
	wantOneMomentBesideRewrites(t, 3*blockBytes/8)
}

func TestAMirrorEndsBesideALargeFileOfABranchThatIsAlwaysRewritten(t *testing.T) {
	wantOneMomentBesideRewrites(t, 1<<20/8+1)
}
