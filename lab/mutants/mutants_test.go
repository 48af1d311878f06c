package mutants

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/lab/simulation"
)

func TestEveryMutantStillAppliesAndCompiles(t *testing.T) {
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	promises, err := os.ReadFile(filepath.Join(root, "lab", "check", "promises.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range catalogue() {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			for _, s := range m.signs {
				if !strings.Contains(string(promises), "`"+s.promise+"`") {
					t.Errorf("no promise is named %s", s.promise)
				}
			}
			overlay, err := m.writeOverlay(root, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			build := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay)
			for _, e := range m.edits {
				build.Args = append(build.Args, filepath.Join(root, filepath.Dir(e.file)))
			}
			if output, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		})
	}
}

func TestEveryClauseStillAppliesAndHasItsTest(t *testing.T) {
	tests := map[string][]string{}
	for _, c := range clauses() {
		if tests[c.folder()] == nil {
			list, err := exec.CommandContext(t.Context(), "go", "test", "-list", ".", "../../"+c.folder()).Output()
			if err != nil {
				t.Fatal(err)
			}
			tests[c.folder()] = strings.Fields(string(list))
		}
		if _, err := c.apply("../.."); err != nil || !slices.Contains(tests[c.folder()], c.test) {
			t.Errorf("%s is out of date, or %s is gone: %v", c.name, c.test, err)
		}
	}
}

func TestAnEditNeedsItsTextExactlyOnce(t *testing.T) {
	for find, applies := range map[string]bool{"package mutants\n": true, "no such text": false, "func ": false} {
		if _, err := (mutant{edits: []edit{{"search.go", find, "§"}}}).apply("."); (err == nil) != applies {
			t.Errorf("%q: %v", find, err)
		}
	}
}

func breached(promise, what string) simulation.Result {
	return simulation.Result{Failure: what, Breaches: []check.Breach{{Promise: promise, What: what}}}
}

// newSearch hunts one mutant, whose seeds end as they are told to. All others pass.
func newSearch(t *testing.T, mutated, unmutated map[uint64]simulation.Result) *search {
	return &search{
		seeds: 20, atOnce: 4, dir: t.TempDir(), tell: t.Logf, hunts: []*hunt{{mutant: mutant{name: "m", signs: []sign{{"durable", "lost"}}}}},
		simulate: func(_ context.Context, program string, seed uint64) (simulation.Result, error) {
			if program == trueCode {
				return unmutated[seed], nil
			}
			return mutated[seed], nil
		},
	}
}

func TestAMutantThatFailsOnlyInWaysThatDoNotFitSurvives(t *testing.T) {
	s := newSearch(t, map[uint64]simulation.Result{
		1: {Failure: "panic: durable lost"}, 2: {Failure: "too little", Inconclusive: true}, 3: breached("heals", "lost"), 4: breached("durable", "late"),
	}, nil)
	if err := s.run(t.Context()); err != nil || s.print(io.Discard) != 1 || s.hunts[0].tried != s.seeds || s.hunts[0].otherwise != 4 {
		t.Fatalf("%+v: %v", s.hunts[0], err)
	}
}

func TestTheSearchEndsAtTheFirstCatchUnlessItIsToTryEverySeed(t *testing.T) {
	for every, want := range map[bool][]catch{false: {{7, "durable"}}, true: {{7, "durable"}, {9, "durable"}}} {
		s := newSearch(t, map[uint64]simulation.Result{7: breached("durable", "lost"), 9: breached("durable", "lost")}, nil)
		s.every, s.atOnce = every, 1
		if err := s.run(t.Context()); err != nil || s.print(io.Discard) != 0 || !slices.Equal(s.hunts[0].catches, want) {
			t.Errorf("%+v: %v", s.hunts[0], err)
		}
	}
}

func TestASeedThatTheTrueCodeFailsTooIsAnErrorAndNoCatch(t *testing.T) {
	s := newSearch(t, map[uint64]simulation.Result{7: breached("durable", "lost")}, map[uint64]simulation.Result{7: {Failure: "a real bug"}})
	if err := s.run(t.Context()); err == nil || !strings.Contains(err.Error(), "a real bug") || len(s.hunts[0].catches) > 0 {
		t.Fatalf("%+v: %v", s.hunts[0], err)
	}
}
