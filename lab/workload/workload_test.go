package workload

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/names"
)

func parseGroup(group string) (*Workload, error) {
	return Parse([]byte(`{"duration_s": 1, "namespaces": 2, "preload": {"files_per_namespace": 10, "size": {"fixed": 1}},
		"groups": [{"name": "g", "jobs": 4, "rate": 10, ` + group + `}]}`))
}

func TestTheShippedWorkloadsParse(t *testing.T) {
	files, _ := filepath.Glob("../../workloads/*.json")
	if len(files) == 0 {
		t.Fatal("no workload was found")
	}
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err == nil {
			_, err = Parse(data)
		}
		if err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func TestAMistakeInAWorkloadIsNamed(t *testing.T) {
	for group, want := range map[string]string{
		`"op": "read", "colour": 1`:                                  "colour",
		`"op": "read", "path": {"count": 1, "width": 1}`:             "width",
		`"op": "read", "size": {"fixed": 1}`:                         "size is not a field",
		`"op": "read", "at": "yesterday"`:                            "yesterday",
		`"op": "read", "namespace": {"fixed": 2}`:                    "from 0 to 1",
		`"op": "read", "namespace": {"uniform": true, "zipf": 1}`:    "exactly one",
		`"op": "read", "files": {"uniform": [3, 1]}`:                 "[low, high]",
		`"op": "read", "burst": {"every_s": 1, "for_s": 2}`:          "burst",
		`"op": "publish"`:                                            "needs a size",
		`"op": "publish", "size": {"fixed": -1}`:                     "size must be",
		`"op": "publish", "size": {"fixed": 1}, "resend": 1.5`:       "share",
		`"op": "publish", "size": {"lognormal": {"median": 1}}`:      "lognormal",
		`"op": "publish", "size": {"fixed": 1}, "condition": "some"`: "some",
		`"op": "rename"`: "rename",
		`"op": "read"}, {"name": "g", "jobs": 1, "op": "read"`: "name of its own",
	} {
		if _, err := parseGroup(group); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want a mention of %q", group, err, want)
		}
	}
}

func TestLoadAndDataScaleDifferentThingsAndLeaveTheOriginal(t *testing.T) {
	w, err := parseGroup(`"op": "read", "path": {"count": 6}`)
	if err != nil {
		t.Fatal(err)
	}
	small, _ := w.WithLoad(0.01).WithData(2)
	if g := small.Groups[0]; g.Jobs != 1 || g.Rate != 0.1 || g.Path.Count != 12 || small.Preload.FilesPerNamespace != 20 {
		t.Errorf("got %+v with %+v and %+v", g, g.Path, small.Preload)
	}
	if g := w.Groups[0]; g.Jobs != 4 || g.Path.Count != 6 {
		t.Errorf("the original became %+v with %+v", g, g.Path)
	}
}

func TestOnlyPublishesTypicallyUnder256KiBAreJudged(t *testing.T) {
	for group, want := range map[string]bool{
		`"op": "publish", "size": {"fixed": 262143}`:                                        true,
		`"op": "publish", "size": {"fixed": 262144}`:                                        false,
		`"op": "publish", "size": {"fixed": 131072}, "files": {"uniform": [1, 3]}`:          false,
		`"op": "publish", "size": {"lognormal": {"median": 9, "sigma": 3, "max": 9999999}}`: true,
		`"op": "copy"`: false,
	} {
		if w, err := parseGroup(group); err != nil || w.Groups[0].Judged() != want {
			t.Errorf("%s: want judged %v (%v)", group, want, err)
		}
	}
}

func TestZipfFollowsItsExponentAlsoBelowOneAndWithinAPart(t *testing.T) {
	const points = 200_000
	for _, exponent := range []float64{0, 0.6, 1, 3} {
		picker := (&Pick{Zipf: &exponent}).Among(10, 1, 3)
		hits := map[int]float64{}
		for i := range points {
			hits[picker.Index(picker.At((float64(i)+0.5)/points, 0))]++
		}
		if got, want := hits[1]/hits[7], math.Pow(8.0/2, exponent); len(hits) != 3 || math.Abs(got/want-1) > 0.01 {
			t.Errorf("exponent %v gave %v: a ratio of %v, want %v", exponent, hits, got, want)
		}
	}
}

func TestAmountsKeepToTheirBoundsAndMedian(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, a := range []Amount{{Uniform: []int64{1, 3}}, {Lognormal: &Lognormal{Median: 2048, Sigma: 0.7, Max: 8192}}} {
		draws := make([]int64, 20_001)
		for i := range draws {
			draws[i] = a.Draw(random)
		}
		slices.Sort(draws)
		if draws[0] < a.Min() || draws[20_000] != a.Max() || math.Abs(float64(draws[10_000])/a.Median()-1) > 0.03 {
			t.Errorf("%+v gave %d to %d, with a median of %d", a, draws[0], draws[20_000], draws[10_000])
		}
	}
}

func TestThePathsOfOneOperationDiffer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, pick := range []Pick{{Uniform: true}, {Zipf: new(9.0)}, {Fixed: new(4)}, {Own: true}} {
		got := pick.Among(6, 0, 1).Distinct(nil, 100, random, 1, 2)
		if slices.Sort(got); !slices.Equal(got, []int{0, 1, 2, 3, 4, 5}) {
			t.Errorf("%+v gave %v", pick, got)
		}
	}
	if got := (&Pick{Own: true}).Among(100, 0, 1).Distinct(nil, 3, random, 1, 10); !slices.Equal(got, []int{1, 11, 21}) {
		t.Errorf("job 1 of 10 got %v, which are not all its own", got)
	}
}

func TestPathsAreValidAndOrderedAtEveryDepth(t *testing.T) {
	for _, count := range []int{1, 2, 8, 81, 1000, 1001} {
		for _, depth := range []int{0, 1, 3, 40, maxDepth} {
			tree := (&Workload{Groups: []Group{{Path: &Paths{Count: count, Depth: depth}}}}).Tree()
			last := ""
			for slot := range tree.Slots() {
				if tree.Slot(tree.Index(slot)) != slot {
					t.Fatalf("%d paths: slot %d has no index of its own", count, slot)
				}
				for _, key := range []Key{{slot, 0}, {slot, 9}, {slot, 10}} {
					path := tree.Path(key)
					back, ok := tree.Key(path)
					if !ok || back != key || path <= last || strings.Count(path, "/") != depth || names.CheckPath(path) != nil {
						t.Fatalf("%d paths %d deep: %v is %q, after %q, and reads back as %v", count, depth, key, path, last, back)
					}
					last = path
				}
			}
			checkFolder(t, tree, tree.Folder(tree.Slots()/2, 5))
		}
	}
}

func checkFolder(t *testing.T, tree *Tree, folder Folder) {
	t.Helper()
	for slot := range tree.Slots() {
		if strings.HasPrefix(tree.Path(Key{Slot: slot}), folder.Prefix) != (folder.First <= slot && slot < folder.End) {
			t.Fatalf("%+v is wrong about slot %d of %d", folder, slot, tree.Slots())
		}
	}
	if folder.End-folder.First < min(5, tree.Slots()) {
		t.Fatalf("%+v is too small", folder)
	}
}
