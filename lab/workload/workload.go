// Package workload owns the format of a workload file, its distributions and its tree of paths.
// A Workload that Parse returns is complete and consistent, so whoever runs it has nothing left to check.
// lab/load/README.md describes the format.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

// The operations that a group can perform.
const (
	Publish  = "publish"
	Read     = "read"
	List     = "list"
	Diff     = "diff"
	Snapshot = "snapshot"
	Copy     = "copy"
	Delete   = "delete"
)

// The conditions of a publish.
const (
	NoCondition = "none"
	OnPaths     = "paths"
	OnHead      = "head"
)

// The versions at which a read or a listing can be made.
const (
	AtHead     = "head"
	AtRecent   = "recent"
	AtSnapshot = "snapshot"
)

// smallPublishBytes is the size from which a group's publishes no longer have a deadline.
const smallPublishBytes = 256 << 10

// Workload is what a set of jobs does to a set of namespaces.
type Workload struct {
	Name       string  `json:"name"`
	About      string  `json:"about"`
	Seed       int64   `json:"seed"`
	DurationS  float64 `json:"duration_s"`
	Namespaces int     `json:"namespaces"`
	BlockSize  uint32  `json:"block_size"`
	Retain     Retain  `json:"retain"`
	Preload    Preload `json:"preload"`
	Groups     []Group `json:"groups"`
}

// Retain keeps a version while either limit covers it. With both 0, nothing expires.
type Retain struct {
	Versions uint64  `json:"versions"`
	Seconds  float64 `json:"seconds"`
}

// Preload is what each namespace holds before the timed part.
type Preload struct {
	FilesPerNamespace int     `json:"files_per_namespace"`
	Size              *Amount `json:"size"`
}

// Group is a number of jobs that share one stream of like operations.
type Group struct {
	Name string `json:"name"`
	Op   string `json:"op"`
	Jobs int    `json:"jobs"`
	// Rate is in operations a second for the whole group. 0 means closed loop.
	Rate      float64 `json:"rate"`
	Burst     *Burst  `json:"burst"`
	Namespace *Pick   `json:"namespace"`
	Path      *Paths  `json:"path"`

	Files            *Amount `json:"files"`
	Size             *Amount `json:"size"`
	Condition        string  `json:"condition"`
	Protection       string  `json:"protection"`
	NewPaths         float64 `json:"new_paths"`
	DuplicateContent float64 `json:"duplicate_content"`
	Abandon          float64 `json:"abandon"`
	AbandonTTLS      float64 `json:"abandon_ttl_s"`
	Resend           float64 `json:"resend"`
	At               string  `json:"at"`
	Range            *Amount `json:"range"`
	Limit            int     `json:"limit"`
	VersionsBack     *Amount `json:"versions_back"`
	// Keep is nil if no snapshot is ever to be deleted.
	Keep *int `json:"keep"`
}

// Burst multiplies the rate by Factor for the first ForS seconds of every EveryS.
type Burst struct {
	EveryS float64 `json:"every_s"`
	ForS   float64 `json:"for_s"`
	Factor float64 `json:"factor"`
}

// Paths is the part of the tree that a group works on.
type Paths struct {
	Count int   `json:"count"`
	Depth int   `json:"depth"`
	Pick  *Pick `json:"pick"`
}

// Parse reads a workload file, checks it, and fills in what may be left out.
func Parse(data []byte) (*Workload, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	var w Workload
	if err := decoder.Decode(&w); err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("something follows the workload")
	}
	if err := w.check(); err != nil {
		return nil, err
	}
	for i := range w.Groups {
		w.Groups[i].fillIn(&w)
	}
	return &w, nil
}

func (g *Group) fillIn(w *Workload) {
	if g.Namespace == nil {
		g.Namespace = &Pick{Uniform: true}
	}
	if g.Path == nil {
		g.Path = &Paths{}
	}
	if g.Path.Count == 0 {
		g.Path.Count = max(w.Preload.FilesPerNamespace, 1)
	}
	if g.Path.Pick == nil {
		g.Path.Pick = &Pick{Uniform: true}
	}
	if g.Files == nil {
		g.Files = &Amount{Fixed: new(int64(1))}
	}
	if g.VersionsBack == nil {
		g.VersionsBack = &Amount{Fixed: new(int64(1))}
	}
	if g.Condition == "" {
		g.Condition = NoCondition
	}
	if g.At == "" {
		g.At = AtHead
	}
	if g.Limit == 0 {
		g.Limit = 1000
	}
}

// WithLoad returns a copy whose rates and jobs are multiplied by factor. Every group keeps a job.
func (w *Workload) WithLoad(factor float64) *Workload {
	scaled := *w
	scaled.Groups = slices.Clone(w.Groups)
	for i := range scaled.Groups {
		g := &scaled.Groups[i]
		g.Rate *= factor
		g.Jobs = scale(g.Jobs, factor)
	}
	return &scaled
}

// WithData returns a copy whose preload and path counts are multiplied by factor.
func (w *Workload) WithData(factor float64) (*Workload, error) {
	scaled := *w
	scaled.Groups = slices.Clone(w.Groups)
	scaled.Preload.FilesPerNamespace = scale(w.Preload.FilesPerNamespace, factor)
	for i := range scaled.Groups {
		paths := *scaled.Groups[i].Path
		paths.Count = scale(paths.Count, factor)
		scaled.Groups[i].Path = &paths
	}
	if n := scaled.pathCount(); n > maxPaths {
		return nil, fmt.Errorf("that makes %d paths in a namespace, and the limit is %d", n, maxPaths)
	}
	return &scaled, nil
}

func scale(n int, factor float64) int {
	if n == 0 {
		return 0
	}
	return int(min(max(math.Round(float64(n)*factor), 1), math.MaxInt32))
}

// pathCount is the number of paths that are preloaded or that some group can pick.
func (w *Workload) pathCount() int {
	n := w.Preload.FilesPerNamespace
	for _, g := range w.Groups {
		n = max(n, g.Path.Count)
	}
	return n
}

// Commits reports whether the group's operations make versions.
func (g *Group) Commits() bool { return g.Op == Publish || g.Op == Copy || g.Op == Delete }

// Judged reports whether the group decides if a run holds: it publishes, and the median number of files
// times their median size is under 256 KiB.
func (g *Group) Judged() bool {
	return g.Op == Publish && max(g.Files.Median(), 1)*g.Size.Median() < smallPublishBytes
}
