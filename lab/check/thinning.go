package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// This file has what a run does for thinning and for snapshots of one folder.

// These counts show that a run has met both.
const (
	VersionsKept = "versions kept by thinning"
	PartsRead    = "reads of folders' snapshots long expired"
)

const (
	// A snapshot whose name begins with partPrefix has only partFolder.
	partPrefix, partFolder = "part-", "d0/"
	// thinFor outlasts any run, so no version that thinning keeps may go.
	thinFor = 1000 * time.Hour
)

// folderOf returns the one folder that a snapshot has, or "".
func folderOf(snapshot string) string {
	if strings.HasPrefix(snapshot, partPrefix) {
		return partFolder
	}
	return ""
}

// seenAt returns what a version has, as far as a snapshot shows it. The name may be "".
func (c *checker) seenAt(snapshot string, version uint64) tree {
	folder := folderOf(snapshot)
	if folder == "" {
		return c.model[version]
	}
	seen := maps.Clone(c.model[version])
	for path := range seen {
		if !strings.HasPrefix(path, folder) {
			delete(seen, path)
		}
	}
	return seen
}

// mayLackFolder reports whether a snapshot may have been refused since its folder was empty.
func (c *checker) mayLackFolder(w *Write, call *Call) bool {
	for version := range c.Head + 1 {
		mayBeMeant := version == w.Of || w.Of == 0 && version > 0 && c.notBefore[version] < call.End
		if folderOf(w.Snapshot) != "" && mayBeMeant && len(c.seenAt(w.Snapshot, version)) == 0 {
			return true
		}
	}
	return false
}

// Thinned is what a namespace that keeps each hour's last version said of that at the end.
type Thinned struct {
	// Kept are before the version Oldest.
	Kept   []uint64
	Oldest uint64
	// Hours has the hour of each version that left a file in the ledger.
	Hours map[uint64]int64
}

// listKept goes by the log, which goes on behind retention with the kept versions.
func (r *Recorder) listKept(ctx context.Context, d ClientDoor) (kept []uint64, oldest uint64, _ error) {
	if !r.Thins {
		return nil, 0, nil
	}
	for entry, err := range d.Log(ctx, client.Address{Namespace: r.Name}, client.LogOptions{}) {
		if err != nil {
			return nil, 0, err
		}
		if entry.Thinned {
			kept = append(kept, entry.Version)
		} else {
			oldest = entry.Version
		}
	}
	return kept, oldest, nil
}

// readThinned returns the places that are to be read back for it.
func (r *Recorder) readThinned(ctx context.Context, d ClientDoor) (places []Call, _ error) {
	kept, oldest, err := r.listKept(ctx, d)
	if err != nil || !r.Thins {
		return nil, err
	}
	r.Thinned = &Thinned{Kept: kept, Oldest: oldest, Hours: map[uint64]int64{}}
	for file, err := range d.Files(ctx, client.Address{Namespace: r.Name, Path: ledgerFolder}, client.ListOptions{Recursive: true}) {
		if err != nil {
			return nil, err
		}
		r.Thinned.Hours[file.Version] = file.Modified.Truncate(time.Hour).Unix()
	}
	for _, version := range kept {
		places = append(places, Call{Final: true, Pin: version})
	}
	return places, nil
}

func (h *History) isKept(version uint64) bool {
	return h.Thinned != nil && slices.Contains(h.Thinned.Kept, version)
}

// keepsBetween reports whether thinning keeps a version after one, and up to another.
func (h *History) keepsBetween(after, upTo uint64) bool {
	return h.Thinned != nil && slices.ContainsFunc(h.Thinned.Kept, func(kept uint64) bool { return after < kept && kept <= upTo })
}

// checkThinned wants a version behind retention kept just if the next was made in another hour.
func (c *checker) checkThinned() {
	if c.Thinned == nil {
		return
	}
	for version := uint64(1); version < c.Thinned.Oldest; version++ {
		hour, known := c.Thinned.Hours[version]
		next, nextKnown := c.Thinned.Hours[version+1]
		switch {
		case !known || !nextKnown:
		case hour != next && !c.isKept(version):
			c.breach(retained, fmt.Sprintf("version %d was the last of its hour, and is not kept", version))
		case hour == next && c.isKept(version):
			c.breach(collected, fmt.Sprintf("version %d is kept, and was not the last of its hour", version))
		case hour != next:
			c.count(VersionsKept)
		}
	}
}
