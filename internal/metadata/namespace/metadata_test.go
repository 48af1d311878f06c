package namespace

import (
	"maps"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
)

func TestListedMetadataMakesTheSameFileAndFingerprintAsAMap(t *testing.T) {
	b, change, want := newRig(t), put("a", "x"), map[string]string{"z": "1", "a": "", names.TimeKey: "2"}
	change.Change.GetPut().Metadata = want
	described := string(requests.DescribeChange(change))
	if ListMetadata(change, nil); string(requests.DescribeChange(change)) != described || len(change.Change.GetPut().Metadata) > 0 {
		t.Fatalf("%v is not described as %q", change, described)
	}
	b.wantCode(b.commit(change).Error, "")
	if got := b.locate("", "a").Located.File.Metadata; !maps.Equal(got, want) {
		t.Fatalf("got %v", got)
	}
}

func TestListedMetadataIsChecked(t *testing.T) {
	b := newRig(t)
	for _, list := range [][]string{{"a"}, {"", "1"}, {"b", "1", "a", "2"}, {"a", "1", "a", "2"}, {"a", "\xff"}, {"a", strings.Repeat("x", maxMetadataBytes)}} {
		change := put("a", "x")
		change.Metadata = list
		b.wantCode(b.commit(change).Error, errs.Invalid)
	}
	both, deletion := put("a", "x"), del("a")
	both.Metadata, both.Change.GetPut().Metadata, deletion.Metadata = []string{"a", "1"}, map[string]string{"b": "2"}, []string{"a", "1"}
	b.wantCode(b.commit(both).Error, errs.Invalid)
	b.wantCode(b.commit(deletion).Error, errs.Invalid)
}
