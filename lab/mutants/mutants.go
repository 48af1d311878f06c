// Package mutants shows that the checks can fail. It owns a list of deliberate bugs, each a few edits that are laid
// over Varve's source for one build of the simulation, and the search for a seed that catches each.
//
// It promises that no source and no shipped program holds any of them, and that a mutant counts as caught only if the
// clients' record breaks a promise that fits the bug, on a seed that the true code passes. The clauses of
// clauses.go are caught by a named test instead.
package mutants

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/lab/simulation"
)

// mutant is one deliberate bug.
type mutant struct {
	name string
	// signs are the breaches that this bug causes. Any other failure, such as a crash or a stall, is no catch.
	signs []sign
	edits []edit
}

// sign is a promise of lab/check/promises.md, and words that its breach or the evidence for it must contain.
type sign struct{ promise, words string }

// edit replaces text that occurs once in a file. In `with`, "§" stands for that text.
type edit struct{ file, find, with string }

// caughtBy returns the promise of the earliest breach that fits, or "".
func (m mutant) caughtBy(result simulation.Result) string {
	for _, breach := range result.Breaches {
		if slices.ContainsFunc(m.signs, func(s sign) bool { return s.promise == breach.Promise && strings.Contains(breach.String(), s.words) }) {
			return breach.Promise
		}
	}
	return ""
}

// apply returns the edited sources by their paths, which are absolute if root is.
func (m mutant) apply(root string) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range m.edits {
		path := filepath.Join(root, e.file)
		if sources[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, fmt.Errorf("mutant %s: %w", m.name, err)
			}
			sources[path] = string(source)
		}
		if count := strings.Count(sources[path], e.find); count != 1 {
			return nil, fmt.Errorf("mutant %s needs %q once in %s, which has it %d times; bring lab/mutants up to date", m.name, e.find, e.file, count)
		}
		sources[path] = strings.Replace(sources[path], e.find, strings.ReplaceAll(e.with, "§", e.find), 1)
	}
	return sources, nil
}

// writeOverlay puts the edited sources into dir, and returns the file that `go build -overlay` takes.
func (m mutant) writeOverlay(root, dir string) (string, error) {
	sources, err := m.apply(root)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for path, source := range sources {
		// As .go files they would be taken for a package.
		overlay.Replace[path] = filepath.Join(dir, filepath.Base(filepath.Dir(path))+"-"+filepath.Base(path)+".txt")
		if err := os.WriteFile(overlay.Replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(overlay)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, text, 0o600)
}
