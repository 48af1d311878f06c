package names_test

import (
	"math"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

func expect(t *testing.T, check func(string) error, good, bad []string) {
	t.Helper()
	for _, name := range good {
		if err := check(name); err != nil {
			t.Errorf("%q was refused: %v", name, err)
		}
	}
	for _, name := range bad {
		if err := check(name); !errs.Is(err, errs.Invalid) {
			t.Errorf("%q gave %v, and should be invalid", name, err)
		}
	}
}

func TestNamespacesAreNamedLikeBuckets(t *testing.T) {
	expect(t, names.CheckNamespace,
		[]string{"abc", "tiles-2027", "007", strings.Repeat("a", 40)},
		[]string{"", "ab", "Tiles", "a--b", "-ab", "ab-", "a.b", "a_b", "a/b", "a@b", "año", strings.Repeat("a", 41),
			"sthree", "sthree-x", "amzn-s3-demo", "x-s3alias"})
}

func TestASnapshotCannotPassForAnotherKindOfRef(t *testing.T) {
	expect(t, func(name string) error { return names.CheckSnapshot("tiles", name) },
		[]string{"paper-2027", "v", "v1a", "42", "txn", "v1.0", "2027-06", "2027-06-01-final", strings.Repeat("a", 56)},
		[]string{"", "v1", "v007", "v99999999999999999999999", "txn-8f3a", "a--b", "-a", "Paper", "ol-s3", "x-s3", "table-s3",
			"s3alias", "2027-06-01", "2027-13-45", "a~1", "a..b", "a.", ".a", "a.-b", "a.mrap", strings.Repeat("a", 57)})
}

func TestAcceptedNamesMakeABucketThatSplitsOneWay(t *testing.T) {
	bucketName := regexp.MustCompile(`^[a-z0-9][a-z0-9-]{1,61}[a-z0-9]$`)
	rapid.Check(t, func(t *rapid.T) {
		namespace := rapid.StringMatching(`[av1-]{3,6}|[a-z]{35,45}`).
			Filter(func(s string) bool { return names.CheckNamespace(s) == nil }).Draw(t, "namespace")
		ref := rapid.StringMatching(`[av1-]{1,5}|[a-z]{18,30}`).Draw(t, "snapshot")
		if names.CheckSnapshot(namespace, ref) != nil {
			ref = names.VersionRef(math.MaxUint64)
		} else if parsed, err := names.ParseRef(ref); err != nil || parsed != (names.Ref{Snapshot: ref}) {
			t.Fatalf("the snapshot %q reads as %+v, %v", ref, parsed, err)
		}
		bucket := namespace + "--" + ref
		if !bucketName.MatchString(bucket) || strings.Index(bucket, "--") != len(namespace) || strings.LastIndex(bucket, "--") != len(namespace) {
			t.Fatalf("%q is invalid or ambiguous", bucket)
		}
	})
}

func TestRefsReadAsHeadVersionOrSnapshot(t *testing.T) {
	for text, want := range map[string]names.Ref{
		"":                               {},
		"v0":                             {Numbered: true},
		"v42":                            {Numbered: true, Version: 42},
		names.VersionRef(math.MaxUint64): {Numbered: true, Version: math.MaxUint64},
		"v1.0~2":                         {Snapshot: "v1.0", Back: 2},
		"~1":                             {Back: 1},
		"1970-01-01":                     {Dated: true, UnixMs: 86_399_999},
		"1970-01-01T01:00:01+01:00":      {Dated: true, UnixMs: 1000},
		"v4x2":                           {Snapshot: "v4x2"},
	} {
		if got, err := names.ParseRef(text); err != nil || got != want || got.IsHead() != (text == "") {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
	expect(t, func(ref string) error { _, err := names.ParseRef(ref); return err },
		nil, []string{"v18446744073709551616", "V1", "v+1", "~", "~-1", "~1~1", "txn-a~1", "2027-02-30", "2027-06-01T12", "a/b", "a--b", strings.Repeat("a", 64)})
}

func TestPathsFoldersAndPrefixes(t *testing.T) {
	longest := strings.Repeat("a", names.MaxPathBytes)
	never := []string{longest + "a", "a\x00b", "a\xff"}
	expect(t, names.CheckPath,
		[]string{"a", "a/b.tif", "...", ".a/..b", "año/東京 1", longest},
		append([]string{"", "/", "/a", "a/", "a//b", ".", "..", "../a", "a/../b", "a/.", "a/.."}, never...))
	expect(t, names.CheckFolder, []string{"", "a/", "a/b/"}, []string{"/", "a", "a//", "../", "a\x00/"})
	expect(t, names.CheckPrefix, []string{"", "a/", "a/.", longest}, never)
}

func TestAPathIsAcceptedExactlyWhenItIsCleanAndStaysInsideItsFolder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := rapid.StringMatching(`[a./]{0,8}`).Draw(t, "path")
		want := filepath.IsLocal(p) && path.Clean(p) == p && p != "."
		if err := names.CheckPath(p); (err == nil) != want {
			t.Fatalf("%q gave %v", p, err)
		}
	})
}
