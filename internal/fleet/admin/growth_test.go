package admin

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestTheStatusWarnsAWeekBeforeRowsOrStoresAreFull(t *testing.T) {
	m := cluster.NewMap(&clusterpb.Delta{Namespaces: []*clusterpb.Namespace{{Id: 8, Name: "tiny"}, {Id: 9, Name: "tiles"}}})
	for name, c := range map[string]struct {
		metaDays, storeDays uint64
		settled             bool
		want                string
	}{
		"eight days":      {8, 8, true, ""},
		"rows in six":     {6, 8, true, "META_FILLING meta-1 in about 6 days tiny"},
		"stores in three": {8, 3, true, "STORES_FILLING about 3 days tiles"},
		"just started":    {1, 1, false, ""},
	} {
		said := func(node string, metaDays uint64) nodeReport {
			return nodeReport{&clusterpb.Node{Name: node}, &fleetpb.Report{
				MetaFilling:  &fleetpb.Filling{FreeBytes: metaDays * secondsPerDay * 10, BytesPerSecond: 10, Settled: c.settled},
				StoreFilling: &fleetpb.Filling{BytesPerSecond: 500, Settled: c.settled},
				Growing:      []*fleetpb.Growing{{Group: 8, MetaBytesPerSecond: 10}, {Group: 9, StoreBytesPerSecond: 1000}},
			}}
		}
		r := report{StatusResponse: &varvepb.StatusResponse{FreeBytes: c.storeDays * secondsPerDay * 1000}, m: m}
		r.addGrowth(nodeReports{said("meta-2", 30), said("meta-1", c.metaDays), {node: &clusterpb.Node{Name: "silent"}}})
		if r.MetaForecast.SecondsLeft != c.metaDays*secondsPerDay || r.StoreForecast.SecondsLeft != c.storeDays*secondsPerDay || len(r.Growing) != 2 {
			t.Errorf("%s: the status is %v", name, r.StatusResponse)
		}
		told := ""
		for _, p := range r.Problems {
			told += p.Code + " " + p.Message
		}
		for word := range strings.FieldsSeq(c.want) {
			if !strings.Contains(told, word) {
				t.Errorf("%s: %q lacks %q", name, told, word)
			}
		}
		if len(r.Problems) != min(len(c.want), 1) {
			t.Errorf("%s: the status says %v", name, r.Problems)
		}
	}
}

func TestTheStatusNamesWhoLeavesTransactionsOpenAndWarnsNearTheLimit(t *testing.T) {
	counted := func(name string, held *varvepb.OpenTransactions) finding[*pb.Counted] {
		return finding[*pb.Counted]{ns: &clusterpb.Namespace{Name: name}, answer: &pb.Counted{LargestHolder: held}}
	}
	r := report{StatusResponse: &varvepb.StatusResponse{}}
	r.addTransactions([]finding[*pb.Counted]{
		counted("idle", nil), counted("models", &varvepb.OpenTransactions{AccessKey: "trainer", Count: 2000}),
		counted("tiles", &varvepb.OpenTransactions{AccessKey: "ingest", Count: 200_000, StagedBytes: 512, NearLimit: true}),
	})
	if len(r.OpenTransactions) != 2 || r.OpenTransactions[0].Namespace != "tiles" || len(r.Problems) != 1 ||
		!strings.HasSuffix(r.Problems[0].Message, "tiles (200000 that stage 512 bytes, of the access key ingest)") {
		t.Errorf("the status is %v", r.StatusResponse)
	}
}
