package access

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestAFoldersWriterIsNotToldWhatStoppedOthers(t *testing.T) {
	authority, err := trust.NewAuthority(trust.NewToken())
	wantCode(t, err, "")
	for folder, told := range map[string]bool{"": true, "open/": false} {
		maps := cluster.NewCache()
		key := cluster.Granted(&clusterpb.Key{AccessKey: "K", Name: "lab", Epoch: 1}, &varvepb.Grant{Namespace: "tiles", Folder: folder, Right: Write})
		maps.Merge(&clusterpb.Delta{Epoch: 1, Keys: []*clusterpb.Key{key}})
		writer := Caller{New(authority, maps, nil), &holder{accessKey: "K", name: "lab", secret: secretID{authority: authority}}}.WriterIn("tiles")
		for _, failure := range []*errs.Error{
			errs.New(errs.NotFound, `txn-8f3ak2q7 has ended: there is nothing at "12345/a"`),
			errs.New(errs.NotFound, `an earlier change to a large folder of draft could not be carried out (there is nothing at "12345/a"); look at the branch`),
			errs.New(errs.Overloaded, "the upload needs 7 bytes, and 12345 of the namespace's 12346 are already staged"),
		} {
			if got := writer.Screen(failure); !errs.Is(got, failure.Code) || strings.Contains(got.Error(), "12345") != told {
				t.Errorf("a key for %q is told: %v", folder, got)
			}
		}
	}
}
