package namespace

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file and uploads.go hold what only the S3 door asks of a namespace.

const (
	maxPageObjects = 1000
	// emptyMD5 is the one MD5 that is known without reading anything.
	emptyMD5 = "d41d8cd98f00b204e9800998ecf8427e"
)

// CheckKey reports why key can name neither a file nor a folder marker.
func CheckKey(key string) error {
	if tree.IsMarker(key) {
		return cmp.Or(names.CheckPrefix(key), names.CheckFolder(key))
	}
	return names.CheckPath(key)
}

// CheckLogged is CheckChange for a change as the log has it.
func CheckLogged(c *pb.Change) error {
	change := c.GetChange()
	switch {
	case len(c.GetMetadata()) > 0 && (change.GetPut() == nil || len(change.GetPut().Metadata) > 0 || !isMetadata(c.Metadata)):
		return errMetadata()
	case c.GetReuse() != pb.Reuse_REUSE_HINT && change.GetPut() == nil:
		return errs.New(errs.Invalid, "only a put reuses blocks")
	case c.GetObject() == nil || !tree.IsMarker(change.GetPath()) || change.Recursive:
		return CheckChange(change)
	case len(c.Blocks) > 0 || change.GetPut() == nil && change.GetDelete() == nil:
		return errs.New(errs.Invalid, "%q is a folder marker, which is empty", change.Path)
	}
	file := change.CloneVT()
	file.Path = strings.TrimSuffix(change.Path, "/")
	return cmp.Or(CheckKey(change.Path), CheckChange(file))
}

// checkEtag is checkCondition by contents. An empty etag asks nothing.
func (p *plan) checkEtag(path, want string) {
	if want == "" {
		return
	}
	if file := p.base.File(path); (file == nil || etag(file) != want) && !p.excusesCondition(path) {
		p.conflicts = append(p.conflicts, &varvepb.PathVersion{Path: path, Version: publicVersion(file)})
	}
}

// summary returns a file's ETag and checksum. The MD5 of one that came through another door is not known, so its ETag
// has the form of a multipart object's, which clients do not take for an MD5.
func summary(file *pb.File) *pb.Object {
	switch o := file.Object; {
	case o.GetEtag() != "":
		return &pb.Object{Etag: o.Etag, ChecksumAlgorithm: o.ChecksumAlgorithm, Checksum: o.Checksum, Upload: o.Upload, Slice: o.Slice}
	case file.Size == 0:
		return &pb.Object{Etag: emptyMD5}
	}
	return &pb.Object{Etag: fmt.Sprintf("%s-%d", etag(file), len(file.Blocks))}
}

func addDetail(found *pb.Located, file *pb.File, detail pb.Detail) {
	if detail == pb.Detail_DETAIL_FILE {
		return
	}
	found.Object = summary(file)
	found.Object.Headers = file.Object.GetHeaders()
	if detail != pb.Detail_DETAIL_OBJECT {
		found.Object.Parts, found.Blocks = file.Object.GetParts(), file.Blocks
	}
}

func listed(path string, file *pb.File) *pb.Listed {
	return &pb.Listed{File: publicFile(path, file), Object: summary(file)}
}

// objectPage is a listing in the making. Its After is the last path that it has dealt with.
type objectPage struct {
	*pb.Listing
	asked *pb.ListObjects
	limit int
}

// add reports whether there was room.
func (p objectPage) add(entry *pb.Listed) bool {
	p.More = len(p.Entries) == p.limit
	if !p.More {
		p.Entries, p.After, p.AfterVersion = append(p.Entries, entry), entry.File.Path, 0
		if p.asked.Versions {
			p.AfterVersion = entry.File.Version
		}
	}
	return !p.More
}

// RollUp returns the prefix that stands for a path in a listing, or "" if the path stands for itself.
func RollUp(path, prefix, delimiter string) string {
	rest, under := strings.CutPrefix(path, prefix)
	if i := strings.Index(rest, delimiter); under && i >= 0 && delimiter != "" {
		return path[:len(prefix)+i+len(delimiter)]
	}
	return ""
}

func listObjects(t tree.Tree, q *pb.ListObjects) (*pb.Listing, error) {
	if err := cmp.Or(names.CheckPrefix(q.GetPrefix()), names.CheckPrefix(q.GetAfter()), names.CheckPrefix(q.GetDelimiter())); err != nil {
		return nil, err
	}
	page := objectPage{&pb.Listing{At: t.Version, Folder: t.Folder, After: q.After, AfterVersion: q.AfterVersion}, q, min(max(1, int(q.Limit)), maxPageObjects)}
	from := q.After
	if folder := RollUp(q.After, q.Prefix, q.Delimiter); folder != "" && folder == q.After {
		from = string(tables.After([]byte(folder)))
	} else if q.AfterVersion == 0 {
		from = pastPath(from)
	}
	w := t.Walk(q.Prefix, from)
	if q.Versions {
		w.Close()
		w = t.WalkAllPaths(q.Prefix, from)
	}
	defer w.Close()
	for path := w.Peek(); path != "" && !page.More; path = w.Peek() {
		page.More = schema.PageIsSpent(t.Rows) && page.After != q.After
		if !page.More {
			page.visit(w, path)
		}
	}
	return page.Listing, nil
}

// pastPath is beyond a path and its dead files, and before any other path, since none holds a NUL.
func pastPath(path string) string { return path + "\x01" }

// visit lists what there is at the walk's next path, and moves the walk past it.
func (p objectPage) visit(w *tree.Walk, path string) {
	var first *pb.Listed
	if p.asked.Versions {
		first = versionUpTo(w.Tree, path, w.Version)
		w.SkipTo(pastPath(path))
	} else if file := w.Take(path); file != nil {
		first = listed(path, file)
	}
	switch folder := RollUp(path, p.asked.Prefix, p.asked.Delimiter); {
	case first == nil && folder != path:
		p.After, p.AfterVersion = path, 0
	case first == nil:
		// To go on after a deleted marker would be to pass over its folder.
	case folder != "":
		p.add(&pb.Listed{File: &varvepb.File{Path: folder}, RolledUp: true})
		w.SkipTo(string(tables.After([]byte(folder))))
	case !p.asked.Versions:
		p.add(first)
	default:
		entry := first
		first.Latest = true
		if path == p.asked.After {
			entry = versionUpTo(w.Tree, path, min(w.Version, p.asked.AfterVersion-1))
		}
		for entry != nil && p.add(entry) {
			entry = versionUpTo(w.Tree, path, entry.File.Version-1)
		}
	}
}

// versionUpTo returns the last change to a path up to a version, or nil if no retained version shows it.
func versionUpTo(t tree.Tree, path string, version uint64) *pb.Listed {
	if t.Folder != "" {
		return ownVersion(t, path, version)
	}
	h := t.Header
	version = t.ReadableUpTo(version)
	if version == 0 {
		return nil
	}
	file, changed := tree.At(t.Rows, h, version).LastChange(path)
	if file != nil {
		entry := listed(path, file)
		if version < h.Oldest && h.Thinning != nil {
			entry.KeptIn = version
		}
		return entry
	}
	if changed <= h.Oldest { // It hides nothing that can be read, unless thinning has kept that.
		changed = 0
		if h.Thinning != nil {
			_, changed = t.KeptChange(path, min(version, h.Oldest))
		}
	}
	if changed == 0 {
		return nil
	}
	return &pb.Listed{File: &varvepb.File{Path: path, Version: changed, ModifiedUnixMs: t.Entry(changed).GetUnixMs()}, Deleted: true}
}

// ownVersion is versionUpTo for a folder's snapshot, which has no history.
func ownVersion(t tree.Tree, path string, version uint64) *pb.Listed {
	file := t.File(path)
	if file == nil || file.Birth > version {
		return nil
	}
	return listed(path, file)
}
