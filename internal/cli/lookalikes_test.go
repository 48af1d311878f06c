package cli

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestTwoNamesThatLandOnOneLocalFileAreAnError(t *testing.T) {
	s := newShell(t)
	long := strings.Repeat("x", 250)
	paths := []string{"A" + long, "Dir/a", "Dir/only", "IMG.tif", "a" + long, "dir/a", "dir/other", "e\u0301", "end", "end.", "img.tif", "\u00e9"}
	for _, path := range paths {
		s.put(path, path)
	}
	for name, system := range map[string]struct {
		spell   func(string) string
		refused []string
	}{
		"exact":      {func(name string) string { return name }, nil},
		"caseless":   {strings.ToLower, []string{"a" + long, "dir/a", "img.tif"}},
		"normalized": {norm.NFC.String, []string{"\u00e9"}},
		"dotless":    {func(name string) string { return strings.TrimRight(name, ".") }, []string{"end"}},
	} {
		dir, from := t.TempDir(), client.Address{Namespace: "tiles"}
		var want []string
		for _, path := range paths {
			if !slices.Contains(system.refused, path) {
				want = append(want, path+"="+path)
			}
		}
		f := fetcher{client: s.client, bar: &progress{}, spell: system.spell}
		_, getErr := new(selection).saveFolder(t.Context(), f, from, dir)
		// The second meets what the first has left.
		for _, err := range []error{getErr, (&syncer{delete: true}).pull(t.Context(), f, from, dir)} {
			var refused []string
			if err != nil {
				for _, p := range errs.From(err, "").Paths {
					refused = append(refused, p.Path)
				}
			}
			if !slices.Equal(refused, system.refused) || (refused == nil) != (err == nil) {
				t.Errorf("a file system that is %s gave %v, for %q", name, err, refused)
			}
		}
		if got := contents(t, dir); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("a file system that is %s holds %q", name, got)
		}
	}
}
