package workload

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	maxNamespaces = 100_000
	maxPaths      = 100_000_000
	maxJobs       = 1_000_000
	maxFiles      = 10_000_000
	// maxDepth keeps every path within the 1,024 bytes that a store allows.
	maxDepth = 200
)

// MaxDuration is the longest timed part.
const MaxDuration = 7 * 24 * time.Hour

func (w *Workload) check() error {
	switch {
	case w.DurationS < 0.001 || w.DurationS > MaxDuration.Seconds():
		return fmt.Errorf("duration_s must be from 0.001 to %.0f", MaxDuration.Seconds())
	case w.Namespaces < 1 || w.Namespaces > maxNamespaces:
		return fmt.Errorf("namespaces must be from 1 to %d", maxNamespaces)
	case w.Retain.Seconds < 0:
		return errors.New("retain.seconds must not be negative")
	case w.Preload.FilesPerNamespace < 0 || w.Preload.FilesPerNamespace > maxPaths:
		return fmt.Errorf("preload.files_per_namespace must be from 0 to %d", maxPaths)
	case w.Preload.FilesPerNamespace > 0 && w.Preload.Size == nil:
		return errors.New("preload needs a size")
	case len(w.Groups) == 0:
		return errors.New("a workload needs a group")
	}
	if err := w.Preload.Size.check("preload.size"); err != nil {
		return err
	}
	seen := map[string]bool{}
	for i := range w.Groups {
		g := &w.Groups[i]
		if g.Name == "" || seen[g.Name] {
			return fmt.Errorf("group %d needs a name of its own", i+1)
		}
		seen[g.Name] = true
		if err := errors.Join(g.checkFields(), g.checkValues(), g.checkPlaces(w)); err != nil {
			return fmt.Errorf("group %q: %w", g.Name, err)
		}
	}
	return nil
}

// checkFields refuses a field that the group's operation would silently ignore.
func (g *Group) checkFields() error {
	if !slices.Contains([]string{Publish, Read, List, Diff, Snapshot, Copy, Delete}, g.Op) {
		return fmt.Errorf("unknown op %q", g.Op)
	}
	for _, field := range []struct {
		name string
		set  bool
		ops  []string
	}{
		{"files", g.Files != nil, []string{Publish, Read, Copy, Delete}},
		{"size", g.Size != nil, []string{Publish}},
		{"condition", g.Condition != "", []string{Publish}},
		{"protection", g.Protection != "", []string{Publish}},
		{"new_paths", g.NewPaths != 0, []string{Publish}},
		{"duplicate_content", g.DuplicateContent != 0, []string{Publish}},
		{"abandon", g.Abandon != 0, []string{Publish}},
		{"abandon_ttl_s", g.AbandonTTLS != 0, []string{Publish}},
		{"resend", g.Resend != 0, []string{Publish}},
		{"at", g.At != "", []string{Read, List}},
		{"range", g.Range != nil, []string{Read}},
		{"limit", g.Limit != 0, []string{List}},
		{"versions_back", g.VersionsBack != nil, []string{Diff}},
		{"keep", g.Keep != nil, []string{Snapshot}},
	} {
		if field.set && !slices.Contains(field.ops, g.Op) {
			return fmt.Errorf("%s is not a field of op %q", field.name, g.Op)
		}
	}
	return nil
}

func (g *Group) checkValues() error {
	shares := []float64{g.NewPaths, g.DuplicateContent, g.Abandon, g.Resend}
	switch b := g.Burst; {
	case g.Jobs < 1 || g.Jobs > maxJobs:
		return fmt.Errorf("jobs must be from 1 to %d", maxJobs)
	case g.Rate < 0 || g.Limit < 0 || (g.Keep != nil && *g.Keep < 0):
		return errors.New("rate, limit and keep must not be negative")
	case b != nil && (b.EveryS < 0.001 || b.ForS <= 0 || b.ForS > b.EveryS || b.Factor < 0):
		return errors.New("a burst needs 0 < for_s <= every_s, an every_s of 0.001 or more, and a factor that is not negative")
	case slices.Min(shares) < 0 || slices.Max(shares) > 1:
		return errors.New("a share must be from 0 to 1")
	case g.AbandonTTLS != 0 && (g.Abandon == 0 || g.AbandonTTLS < 1 || g.AbandonTTLS > 30*24*3600):
		return errors.New("abandon_ttl_s goes with abandon, and must be from a second to 30 days")
	case g.Op == Publish && g.Size == nil:
		return errors.New("a publish needs a size")
	case !slices.Contains([]string{"", NoCondition, OnPaths, OnHead}, g.Condition):
		return fmt.Errorf("unknown condition %q", g.Condition)
	case !slices.Contains([]string{"", "default", "replicated", "erasure"}, g.Protection):
		return fmt.Errorf("unknown protection %q", g.Protection)
	case !slices.Contains([]string{"", AtHead, AtRecent, AtSnapshot}, g.At):
		return fmt.Errorf("unknown at %q", g.At)
	}
	if g.Files != nil && g.Files.check("files") == nil && g.Files.Max() > maxFiles {
		return fmt.Errorf("files must be at most %d", maxFiles)
	}
	return errors.Join(g.Files.check("files"), g.Size.check("size"), g.Range.check("range"), g.VersionsBack.check("versions_back"))
}

func (g *Group) checkPlaces(w *Workload) error {
	if err := g.Namespace.check("namespace", w.Namespaces); err != nil || g.Path == nil {
		return err
	}
	if g.Path.Count < 0 || g.Path.Count > maxPaths || g.Path.Depth < 0 || g.Path.Depth > maxDepth {
		return fmt.Errorf("path.count must be from 1 to %d, and path.depth from 0 to %d", maxPaths, maxDepth)
	}
	count := g.Path.Count
	if count == 0 {
		count = max(w.Preload.FilesPerNamespace, 1)
	}
	return g.Path.Pick.check("path.pick", count)
}

func (p *Pick) check(field string, count int) error {
	switch {
	case p == nil:
	case !exactlyOne(p.Uniform, p.Zipf != nil, p.Fixed != nil, p.Own):
		return fmt.Errorf("%s needs exactly one of uniform, zipf, fixed and own", field)
	case p.Zipf != nil && *p.Zipf < 0:
		return fmt.Errorf("%s: the exponent must not be negative", field)
	case p.Fixed != nil && (*p.Fixed < 0 || *p.Fixed >= count):
		return fmt.Errorf("%s: the index must be from 0 to %d", field, count-1)
	}
	return nil
}

func (a *Amount) check(field string) error {
	switch {
	case a == nil:
	case !exactlyOne(a.Fixed != nil, a.Uniform != nil, a.Lognormal != nil):
		return fmt.Errorf("%s needs exactly one of fixed, uniform and lognormal", field)
	case a.Uniform != nil && (len(a.Uniform) != 2 || a.Uniform[0] > a.Uniform[1]):
		return fmt.Errorf("%s: uniform takes [low, high]", field)
	case a.Lognormal != nil && (a.Lognormal.Median <= 0 || a.Lognormal.Sigma < 0 || a.Lognormal.Max < 1):
		return fmt.Errorf("%s: lognormal needs a median and a max above 0, and a sigma that is not negative", field)
	case a.Min() < 0 || a.Max() > 1<<50:
		return fmt.Errorf("%s must be from 0 to 2^50", field)
	}
	return nil
}

func exactlyOne(choices ...bool) bool {
	first := slices.Index(choices, true)
	return first >= 0 && !slices.Contains(choices[first+1:], true)
}
