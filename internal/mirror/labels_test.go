package mirror_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAMirrorKeepsLabelsOrIsRefused(t *testing.T) {
	from, to := newPair(t)
	labels := map[string]string{"job": "7", "code": "abc"}
	for _, changes := range [][]client.Change{folder("small", 1), folder("large", 1200)} {
		from.must(from.Publish(t.Context(), "tiles", changes, client.PublishOptions{Labels: labels}))
	}
	from.must(from.CreateLabelledSnapshot(t.Context(), at("", ""), "paper", labels))
	from.branch("open", put("a", "1"))
	to.bring(from)
	to.wantSame(from)
	if log := to.log("", ""); log[0].Labels["job"] != "7" || log[1].Labels["code"] != "abc" {
		t.Errorf("the log is %v", log)
	}
	err := from.Query(t.Context(), "tiles", "Feed", &varvepb.FeedRequest{Namespace: "tiles"}, &varvepb.FeedResponse{})
	wantError(t, err, client.Invalid, "would drop")
	err = from.Query(t.Context(), "tiles", "ListSnapshots", &varvepb.ListSnapshotsRequest{Namespace: "tiles", Removed: true}, &varvepb.ListSnapshotsResponse{})
	wantError(t, err, client.Invalid, "would drop")
}
