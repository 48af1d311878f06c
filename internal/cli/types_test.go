package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestADiffSaysWhenOnlyTheTypeOrMetadataDiffers(t *testing.T) {
	s := newShell(t)
	s.want(0, "put", "-r", folderOf(t, map[string]string{"same.tif": "1", "type.tif": "1", "meta.tif": "1", "bytes.tif": "1"}), "varve://tiles")
	one := client.Bytes([]byte("1"))
	_, err := s.client.Publish(t.Context(), "tiles", []client.Change{
		client.Put("same.tif", one), client.Put("type.tif", one).WithContentType(""), client.Put("empty", client.Source{}),
		client.Put("meta.tif", one).WithMetadata(map[string]string{"lab": "7"}), client.Put("bytes.tif", client.Bytes([]byte("2"))),
	}, client.PublishOptions{})
	must(t, err)
	want := []client.Difference{
		{Path: "bytes.tif", Kind: modified, SizeBefore: 1, SizeAfter: 1},
		{Path: "empty", Kind: added},
		{Path: "meta.tif", Kind: modified, SizeBefore: 1, SizeAfter: 1, SameBytes: true},
		{Path: "type.tif", Kind: modified, SizeBefore: 1, SizeAfter: 1, SameBytes: true},
	}
	if got := result[[]client.Difference](s, "diff", "varve://tiles"); !slices.Equal(got, want) {
		t.Errorf("the diff is %+v", got)
	}
	if text := s.want(0, "diff", "varve://tiles"); strings.Count(text, "type or metadata only") != 2 {
		t.Errorf("the diff reads %q", text)
	}
	s.want(0, "ns", "create", "other")
	s.want(0, "cp", "varve://tiles/type.tif", "varve://other/")
	if copied := result[client.Stat](s, "stat", "varve://other/type.tif"); copied.ContentType != "" {
		t.Errorf("a copy was given the type %q", copied.ContentType)
	}
}
