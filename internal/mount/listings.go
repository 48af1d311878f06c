package mount

import (
	"cmp"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

const (
	pageFiles = 10_000
	// listedBytes of listings are kept, which is about a million files.
	listedBytes = 384 << 20
	// entryBytes and blockBytes are about what those take, beside the path.
	entryBytes, blockBytes = 160, 130
)

// entry is a file, a link or a folder.
type entry struct {
	// path is the namespace's, and ends in "/" for a folder. name is what it is called here.
	path, name string
	mode       fs.FileMode
	size       int64
	modified   time.Time
	blocks     []client.Block
}

// listing is what one folder holds, or as much of that as begins with some letters. It is sorted by name.
type listing struct {
	entries []entry
	// partial is set if it is only the first page of a folder, and so has no entries.
	partial bool

	mu sync.Mutex
	// The rest is for fetching small files ahead (neighbours.go).
	lastOpened, opened int
	fetchedGroups      map[int]bool
}

type listingKey struct {
	prefix string
	// ifShort gives up after a page.
	ifShort bool
}

// listings are those that have been used of late.
type listings struct {
	mount *Mount
	known *recent[listingKey, *listing]
}

func newListings(m *Mount) *listings {
	return &listings{mount: m, known: newRecent[listingKey, *listing](listedBytes)}
}

func (ls *listings) get(key listingKey) (*listing, error) {
	return ls.known.get(key, func() (*listing, int64, error) { return ls.fetch(key) })
}

// whole returns all that a folder holds.
func (ls *listings) whole(folder string) (*listing, error) {
	if short, found := ls.known.peek(listingKey{folder, true}); found && !short.partial {
		return short, nil
	}
	return ls.get(listingKey{prefix: folder})
}

// find returns the listing that has a name, and its place there, which is negative if there is no such name. To open one file in a
// folder of millions, it lists only the names that begin alike. Those include all that decide what a file is renamed to.
func (ls *listings) find(folder, name string) (l *listing, place int, err error) {
	l, found := ls.known.peek(listingKey{prefix: folder})
	if !found {
		l, err = ls.get(listingKey{folder, true})
	}
	if err == nil && l.partial {
		stem := name
		if end := strings.LastIndexByte(name, '~'); end > 0 {
			stem = name[:end]
		}
		if names.CheckPrefix(folder+stem) != nil {
			return nil, -1, nil
		}
		l, err = ls.get(listingKey{prefix: folder + stem})
	}
	if err != nil {
		return nil, -1, err
	}
	place, found = slices.BinarySearchFunc(l.entries, name, func(e entry, name string) int { return strings.Compare(e.name, name) })
	if !found {
		return nil, -1, nil
	}
	return l, place, nil
}

func (ls *listings) fetch(key listingKey) (_ *listing, weight int64, _ error) {
	m, l := ls.mount, &listing{lastOpened: -2}
	var paths []string
	for page, err := range m.config.Client.Pages(m.ctx, m.at.WithPath(key.prefix), client.ListOptions{Blocks: true, Metadata: true, Limit: pageFiles}) {
		if err != nil {
			return nil, 0, err
		}
		if key.ifShort && len(page.Next) > 0 && len(paths)+len(page.Files) >= pageFiles {
			return &listing{partial: true}, entryBytes, nil
		}
		for _, file := range page.Files {
			e, err := m.entryOf(key.prefix, file)
			if err != nil {
				return nil, 0, err
			}
			l.entries, paths = append(l.entries, e), append(paths, e.path)
			weight += int64(entryBytes + len(e.path) + blockBytes*len(e.blocks))
		}
	}
	renamed := m.config.Rename(paths)
	for i := range l.entries {
		e := &l.entries[i]
		local := strings.TrimSuffix(cmp.Or(renamed[e.path], e.path), "/")
		e.name = local[strings.LastIndexByte(local, '/')+1:]
	}
	slices.SortFunc(l.entries, func(a, b entry) int { return strings.Compare(a.name, b.name) })
	return l, weight + int64(2*entryBytes+len(key.prefix)), nil
}

// entryOf takes nothing on trust that a read will rest on.
func (m *Mount) entryOf(prefix string, file client.File) (entry, error) {
	rest, within := strings.CutPrefix(strings.TrimSuffix(file.Path, "/"), prefix)
	if !within || strings.Contains(rest, "/") || names.CheckPath(strings.TrimSuffix(file.Path, "/")) != nil {
		return entry{}, fmt.Errorf("its listing holds the impossible path %q", file.Path)
	}
	if file.IsFolder() {
		return entry{path: file.Path, mode: fs.ModeDir | fs.ModePerm, modified: m.began}, nil
	}
	if err := checkBlocks(file); err != nil {
		return entry{}, err
	}
	mode, modified := m.config.Attributes(file.Metadata)
	if modified.IsZero() {
		modified = file.Modified
	}
	return entry{path: file.Path, mode: mode, size: file.Size, modified: modified, blocks: file.Blocks}, nil
}
