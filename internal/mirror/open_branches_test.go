package mirror_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The source answers the question about its ended branches as one does below level 2.
func TestAMirrorOfASourceBelowLevelTwoIsNeitherBegunNorFinished(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "1"))
	below := from.refusing("ListTransactions", client.Invalid)
	_, err := once(t.Context(), below, to)
	wantError(t, err, client.Invalid, "the source's cluster is below level 2")
	_, err = to.GetNamespace(t.Context(), "tiles")
	wantError(t, err, client.NotFound, "")
	if to.bringUntil(from, func() bool { return true }) {
		t.Fatal("the mirror is finished")
	}
	_, err = once(t.Context(), below, to)
	wantError(t, err, client.Invalid, "the source's cluster is below level 2")
}

// An unfinished mirror has not been told of ended branches yet. Nor does an earlier release tell.
func TestEveryNameRestsInTheMirrorsOfASourceThatDoesNotTellItsEndedBranches(t *testing.T) {
	t.Parallel()
	sites := newSites(t, 4)
	from := sites[0]
	from.create()
	from.commit(put("a", "1"))
	from.branch("nightly", put("a", "2"))
	must(t, from.Transaction("tiles", "nightly").Abort(t.Context()))
	if sites[1].bringUntil(from, func() bool { return sites[1].describe().Head == 1 }) {
		t.Fatal("the mirror is finished")
	}
	sites[2].bring(sites[1])
	sites[3].bring(sites[2])
	for _, s := range sites[2:] {
		s.branch("nightly", put("a", "another job's"))
		err := s.Query(t.Context(), "tiles", "AbortTransaction", &varvepb.TransactionRequest{Namespace: "tiles", Transaction: "nightly"}, &varvepb.AbortTransactionResponse{})
		wantError(t, err, client.Invalid, "--branch-id")
		s.must(s.Transaction("tiles", "nightly").Commit(t.Context(), client.PublishOptions{})) // The library sends the ID of the branch that it has made.
		s.wantClean()
	}
}

func TestAMirrorEndsBesideAFileOfABranchThatIsAlwaysRewritten(t *testing.T) {
	from, to := newPair(t)
	from.branch("busy", put("a", "0"))
	var writes atomic.Int64
	_, err := once(t.Context(), from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method == "files" {
			if _, err := from.Transaction("tiles", "busy").Publish(t.Context(), []client.Change{put("a", fmt.Sprint(writes.Add(1)))}, client.PublishOptions{}); err != nil {
				return nil, err
			}
		}
		return send()
	}), to)
	knownbug.Expect(t, "rewritten-file-stops-a-mirror", err != nil && strings.Contains(err.Error(), "keeps changing"), "the mirror is not finished until the branch's writer pauses")
}
