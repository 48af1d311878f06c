package commit

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestJobsOfEveryShapeGoBeyondTheCapAndLeaveItToOthers(t *testing.T) {
	t.Parallel()
	const capBytes = 8 * mib
	for _, key := range []string{"lab", ""} {
		lab := newRig(t, &varvepb.Settings{MaxStagedBytes: new(uint64(capBytes)), HardCap: new(false)}, 0).withKey(key)
		wantRoom := func(beside string) {
			ns, err := lab.namespaces.GetNamespace(t.Context(), &varvepb.GetNamespaceRequest{Name: tiles})
			if must(t, err); ns.UncappedBytes < capBytes || ns.StagedBytes-ns.UncappedBytes > capBytes/4 {
				t.Errorf("beside %s, %d bytes are staged, %d of them beyond the cap", beside, ns.StagedBytes, ns.UncappedBytes)
			}
		}
		must(t, lab.write("", 2*capBytes))

		for _, size := range []int{200 << 10, 3 * mib} {
			ref := lab.transaction(0)
			for range 2 * capBytes / size {
				must(t, lab.write(ref, size))
			}
			wantRoom("a transaction")
			_, err := lab.CommitTransaction(lab.ctx, &varvepb.CommitTransactionRequest{Namespace: tiles, Transaction: ref})
			must(t, err)
		}

		p, err := lab.Begin(lab.ctx, Destination{Namespace: tiles}, upload.UnknownSize)
		must(t, err)
		t.Cleanup(p.Close)
		for i := range 2500 {
			must(t, p.Add(putOf(strconv.Itoa(i)), upload.Whole{Reader: bytes.NewReader(random(6 << 10))}))
		}
		wantRoom("a stream of several pieces")
		_, err = p.Commit(nil)
		must(t, err)
	}
}
