package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// maxLogPage is the most that a gateway gives at once.
const maxLogPage = 1000

// LogEntry describes one commit.
type LogEntry struct {
	Version uint64 `json:"version"`
	// Time is by a wall clock, for people.
	Time   time.Time `json:"time,omitzero"`
	Author string    `json:"author"`
	// Committer is the name of the key that made the commit. Unlike the author, it cannot be chosen.
	Committer string            `json:"committer"`
	Message   string            `json:"message"`
	Labels    map[string]string `json:"labels"`
	// Changes is how many paths the commit changed.
	Changes uint64 `json:"changes"`
	// Action is written or deleted, in a file's log.
	Action string `json:"action,omitempty"`
	// Expired says, in a file's log, that the version which wrote it is gone, and only its time is still known.
	Expired bool `json:"expired,omitempty"`
	// KeptIn is, beside Expired, a version that thinning keeps, and that has the file.
	KeptIn uint64 `json:"kept_in,omitempty"`
	// Thinned says that the commits between this version and the kept one before it are gone. A folder may have changed in any of
	// those, and a file that is "deleted" may have been in any.
	Thinned bool `json:"thinned,omitempty"`
}

// LogOptions shape a log.
type LogOptions struct {
	// Limit bounds the entries in all. 0 means as far back as versions are retained.
	Limit int
	// Labels keeps to the commits that have them all. Each is KEY=VALUE, or a KEY with any value.
	Labels []string
}

// Log yields, newest first from the address's version, the commits that changed a file, or anything in a folder, or with an
// empty path all commits. A folder needs its final "/" only if a file has had its name. A path that has no retained commit, and
// does not exist, is NotFound. An error ends it.
func (c *Client) Log(ctx context.Context, of Address, options LogOptions) iter.Seq2[LogEntry, error] {
	return func(yield func(LogEntry, error) bool) {
		ctx, meanings := WithSameNamespaces(ctx), []Address{of}
		if of.mayBeFolder() {
			meanings = append(meanings, of.WithPath(of.Path+"/"))
		}
		for _, meaning := range meanings {
			found := false
			for entry, err := range c.log(ctx, meaning, options) {
				if found = true; !yield(entry, err) {
					return
				}
			}
			if found {
				return
			}
		}
		if err := c.checkExists(ctx, of); err != nil {
			yield(LogEntry{}, err)
		}
	}
}

func (c *Client) log(ctx context.Context, of Address, options LogOptions) iter.Seq2[LogEntry, error] {
	return func(yield func(LogEntry, error) bool) {
		if err := of.check(names.CheckPrefix); err != nil {
			yield(LogEntry{}, err)
			return
		}
		limit := min(cmp.Or(max(options.Limit, 0), maxLogPage), maxLogPage)
		in := &varvepb.LogRequest{Namespace: of.Namespace, Ref: of.Ref, Path: of.Path, Limit: uint32(limit), Labels: options.Labels}
		for yielded := 0; ; {
			var out varvepb.LogResponse
			if err := c.query(ctx, c.near(of.Namespace), "Log", in, &out); err != nil {
				yield(LogEntry{}, err)
				return
			}
			for _, e := range out.Entries {
				if yielded++; !yield(decodeEntry(e), nil) || yielded == options.Limit {
					return
				}
			}
			if in.From = out.Next; in.From == 0 {
				return
			}
		}
	}
}

func decodeEntry(e *varvepb.LogEntry) LogEntry {
	return LogEntry{
		Version: e.GetVersion(), Time: decodeTime(e.GetUnixMs()), Author: e.GetAuthor(), Committer: e.GetCommitter(), Message: e.GetMessage(),
		Changes: e.GetChanges(), Action: e.GetAction(), Expired: e.GetExpired(), KeptIn: e.GetKeptIn(), Thinned: e.GetThinned(),
		Labels: names.SplitLabels(e.GetLabels()),
	}
}

// Difference is a path whose bytes, type or metadata differ between two versions.
type Difference struct {
	Path string `json:"path"`
	// Kind is added, deleted or modified.
	Kind       string `json:"kind"`
	SizeBefore int64  `json:"size_before"`
	SizeAfter  int64  `json:"size_after"`
	// SameBytes says that only the type or metadata was modified.
	SameBytes bool `json:"same_bytes,omitempty"`
}

// DiffOptions say what to compare. A ref may be empty for the newest version, a snapshot or a transaction.
type DiffOptions struct {
	FromRef, ToRef string
	// Path keeps to the file and the folder of that name, as an address does. If neither version has either, the diff is NotFound.
	Path string
	// Prefix, instead, keeps to the paths that start with it: "run1" takes in "run10/".
	Prefix string
	// Limit bounds a page: at most 10,000, and 0 means 1,000.
	Limit int
}

// DiffPage is part of a diff. It may be short, even empty, and still not be the last.
type DiffPage struct {
	// Differences are in byte order of their paths.
	Differences            []Difference
	FromVersion, ToVersion uint64
}

// DiffPages yields a whole diff, all of it between the two versions of its first page. An error ends it.
func (c *Client) DiffPages(ctx context.Context, namespace string, options DiffOptions) iter.Seq2[DiffPage, error] {
	return func(yield func(DiffPage, error) bool) {
		if options.Path != "" && options.Prefix != "" {
			yield(DiffPage{}, invalid("a diff takes a path or a prefix, and not both"))
			return
		}
		prefix := cmp.Or(options.Path, options.Prefix)
		from, to := Address{namespace, options.FromRef, prefix}, Address{namespace, options.ToRef, prefix}
		if err := cmp.Or(from.check(names.CheckPrefix), to.check(names.CheckPrefix)); err != nil {
			yield(DiffPage{}, err)
			return
		}
		in := &varvepb.DiffRequest{Namespace: namespace, Prefix: prefix, Limit: uint32(options.Limit)}
		for ctx, found := WithSameNamespaces(ctx), false; ; {
			in.FromRef, in.ToRef = from.Ref, to.Ref
			var out varvepb.DiffResponse
			if err := c.query(ctx, c.near(namespace), "Diff", in, &out); err != nil {
				yield(DiffPage{}, err)
				return
			}
			page := decodeDiff(&out, Address{Path: options.Path})
			from, to, in.From = from.Pin(out.FromVersion), to.Pin(out.ToVersion), out.Next
			if found = found || len(page.Differences) > 0; !found && len(out.Next) == 0 && options.Path != "" {
				if err := c.checkExists(ctx, to, from); err != nil {
					yield(DiffPage{}, err)
					return
				}
			}
			if !yield(page, nil) || len(out.Next) == 0 {
				return
			}
		}
	}
}

func decodeDiff(in *varvepb.DiffResponse, within Address) DiffPage {
	page := DiffPage{Differences: make([]Difference, 0, len(in.Differences)), FromVersion: in.FromVersion, ToVersion: in.ToVersion}
	for _, d := range in.Differences {
		if within.covers(d.Path) {
			page.Differences = append(page.Differences, Difference{
				Path: d.Path, Kind: d.Kind, SizeBefore: int64(d.SizeBefore), SizeAfter: int64(d.SizeAfter), SameBytes: d.SameBytes,
			})
		}
	}
	return page
}

// Diff is DiffPages, a difference at a time.
func (c *Client) Diff(ctx context.Context, namespace string, options DiffOptions) iter.Seq2[Difference, error] {
	return func(yield func(Difference, error) bool) {
		for page, err := range c.DiffPages(ctx, namespace, options) {
			if err != nil {
				yield(Difference{}, err)
				return
			}
			for _, d := range page.Differences {
				if !yield(d, nil) {
					return
				}
			}
		}
	}
}
