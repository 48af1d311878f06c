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
func TestTheNameOfABranchThatEndedBelowLevelTwoRestsInItsMirror(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "1"))
	from.branch("nightly", put("a", "2"))
	must(t, from.Transaction("tiles", "nightly").Abort(t.Context()))
	repeatRemoval := func(s site) error {
		s.branch("nightly", put("a", "another job's"))
		// The library itself would send the ID of the branch that it has made.
		return s.Query(t.Context(), "tiles", "AbortTransaction", &varvepb.TransactionRequest{Namespace: "tiles", Transaction: "nightly"}, &varvepb.AbortTransactionResponse{})
	}
	to.bring(from.refusing("ListTransactions", client.Invalid))
	wantError(t, repeatRemoval(from), client.Invalid, "given again")
	knownbug.Expect(t, "older-mirror-forgets-ended-branches", repeatRemoval(to) == nil, "the repeat of a removal takes another job's branch of that name")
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
