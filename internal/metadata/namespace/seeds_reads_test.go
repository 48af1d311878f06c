package namespace

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// maxPages ends a listing that makes no progress.
const maxPages = 1000

// sight is what a ref must show.
type sight struct {
	ref   string
	at    uint64
	files files
}

// reader checks queries against one committed state.
type reader struct {
	*sim
	rows *tables.Reader
}

func (s *sim) read() reader {
	s.endBatch()
	return reader{s, s.db.View(s.group)}
}

func (r reader) ask(query *pb.Query, wantCode string) *pb.Answer {
	answer := Answer(r.rows, query, r.nowMs)
	if mustHold(r.rows.Err()); answer.Error.GetCode() != wantCode {
		breakf("%v gives %v, want the code %q", query, answer, wantCode)
	}
	return answer
}

// sights returns all that must be readable: retained versions, snapshots, and clients' transactions that are not at work.
func (s *sim) sights() (all []sight) {
	for version, v := range s.history {
		if s.retained(uint64(version)) {
			all = append(all, sight{names.VersionRef(uint64(version)), uint64(version), v.files})
		}
	}
	all = append(all, sight{"", s.newest(), s.history[s.newest()].files})
	for _, name := range keysOf(s.snapshots) {
		all = append(all, sight{name, s.snapshots[name], s.history[s.snapshots[name]].files.under(s.folders[name])})
	}
	for _, ref := range keysOf(s.open) {
		if t := s.open[ref]; !t.busy && t.kind != pb.Transaction_KIND_IMPLICIT {
			all = append(all, sight{ref, t.base, s.seenBy(t)})
		}
	}
	return all
}

// checkAll lists everything that is readable, and finds every block of it on the disks.
func (s *sim) checkAll() {
	r := s.read()
	defer r.rows.Close()
	located := map[*plainFile]bool{}
	for _, in := range s.sights() {
		r.checkList(in, &pb.List{Recursive: true, Blocks: true})
		for _, path := range keysOf(in.files) {
			if file := in.files[path]; !located[file] {
				located[file] = true
				r.checkFile(in, path)
			}
		}
	}
	r.checkImplicit()
	r.checkRows()
	r.checkTransactions()
}

// checkSome asks one question of each kind.
func (s *sim) checkSome() {
	r, sights := s.read(), s.sights()
	defer r.rows.Close()
	draw := func() sight { return sights[max(s.IntN(len(sights)), s.IntN(len(sights)))] }
	in, prefix, limit := draw(), oneOf(s, "", s.drawFolder(), "a", "a/s"), oneOf[uint32](s, 0, 0, 1, 3)
	r.checkList(in, &pb.List{Prefix: prefix, Recursive: s.oneIn(2), Limit: limit})
	r.checkFile(in, s.drawPath(in.files))
	r.checkDiff(draw(), in, &pb.Diff{Prefix: prefix, Limit: limit})
	r.checkLog(draw(), &pb.Log{Path: oneOf(s, s.drawFolder(), s.drawPath(in.files)), Limit: limit})

	if s.thinning != nil {
		r.checkThinned(draw())
	}

	list := &pb.Query_List{List: &pb.List{}}
	if version := s.Uint64N(s.newest() + 2); !s.retained(cmp.Or(version, s.origin)) {
		r.ask(&pb.Query{Ref: names.VersionRef(version), Op: list}, errs.NotFound)
	}
	if ref := s.drawTransaction(); strings.HasPrefix(ref, implicitPrefix) {
		r.ask(&pb.Query{Ref: ref, Op: list}, errs.Invalid)
	} else if ref != "" && s.open[ref] == nil {
		r.ask(&pb.Query{Ref: ref, Op: list}, errs.NotFound)
	} else if ref != "" && s.open[ref].busy {
		r.ask(&pb.Query{Ref: ref, Op: list}, errs.Overloaded)
	}
}

func wantSame[T marshaller](query *pb.Query, got, want []T) {
	if !slices.EqualFunc(got, want, alike) {
		breakf("%v gives\n%v, want\n%v", query, got, want)
	}
}

func (r reader) described(path string, file *plainFile) *varvepb.File {
	described := &varvepb.File{Path: path, Size: file.size(), ContentType: file.put.ContentType}
	if file.version != uncommitted {
		described.Version, described.ModifiedUnixMs = file.version, r.history[file.version].unixMs
	}
	return described
}

// withoutOwnTime drops the time of what a transaction has written itself, of which nothing is promised, and its entry,
// which the model does not count.
func withoutOwnTime(file *varvepb.File) *varvepb.File {
	if file.Version == 0 {
		file.ModifiedUnixMs, file.Written = 0, 0
	}
	return file
}

func (r reader) checkList(in sight, list *pb.List) {
	var got, want []*varvepb.File
	for _, path := range keysOf(in.files) {
		rest, under := strings.CutPrefix(path, list.Prefix)
		if name, _, deeper := strings.Cut(rest, "/"); under && deeper && !list.Recursive {
			want = append(want, &varvepb.File{Path: list.Prefix + name + "/"})
		} else if under {
			file := r.described(path, in.files[path])
			for _, b := range in.files[path].blocks {
				if list.Blocks {
					file.Blocks = append(file.Blocks, &varvepb.Block{Sha256: hex.EncodeToString(b.Sha256), Size: uint64(b.Size)})
				}
			}
			want = append(want, file)
		}
	}
	query := &pb.Query{Ref: in.ref, Op: &pb.Query_List{List: list}}
	for range maxPages {
		answer := r.ask(query, "")
		if t := r.open[in.ref]; answer.Branch != (t != nil && t.branch) {
			breakf("%v does not say truly whether it has read a branch", query)
		}
		page := answer.Listing
		for _, file := range page.Files {
			got = append(got, withoutOwnTime(file))
		}
		if list.From = page.Next; len(page.Next) == 0 || page.At != in.at {
			break
		}
	}
	wantSame(query, got, slices.CompactFunc(want, alike))
}

// checkFile follows a file to the disks, as a gateway would.
func (r reader) checkFile(in sight, path string) {
	query, file := &pb.Query{Ref: in.ref, Op: &pb.Query_Locate{Locate: &pb.Locate{Path: path, Length: 1 << 60}}}, in.files[path]
	if file == nil {
		r.ask(query, errs.NotFound)
		return
	}
	r.checkLocated(query, r.ask(query, "").Located, file)
}

func (r reader) checkLocated(query *pb.Query, found *pb.Located, file *plainFile) {
	want := r.described(query.GetLocate().Path, file)
	want.Metadata, want.S3Headers, want.Etag = file.put.Metadata, schema.MetadataMap(file.object.GetHeaders()), found.File.Etag
	wantSame(query, []*varvepb.File{withoutOwnTime(found.File)}, []*varvepb.File{want})
	var blocks []*blockpb.Block
	for _, place := range found.Places {
		blocks = append(blocks, place.Block)
	}
	wantSame(query, blocks, file.blocks)
	for i, place := range found.Places {
		if r.checkOnDisks(place); place.Pack.Scheme.Parity < file.parity[i] {
			breakf("%v: block %d was asked to survive %d losses, and lies in %v", query, i, file.parity[i], place.Pack)
		}
	}
}

func (r reader) checkDiff(before, after sight, diff *pb.Diff) {
	var got, want []*varvepb.Difference
	before.files, after.files = before.files.under(r.folders[after.ref]), after.files.under(r.folders[before.ref])
	for _, path := range differingPaths(before.files, after.files, diff.Prefix) {
		difference := &varvepb.Difference{Path: path, Kind: "modified", SizeBefore: before.files[path].size(), SizeAfter: after.files[path].size()}
		if before.files[path] == nil {
			difference.Kind = "added"
		} else if after.files[path] == nil {
			difference.Kind = "deleted"
		} else {
			difference.SameBytes = slices.EqualFunc(before.files[path].blocks, after.files[path].blocks, alike)
		}
		want = append(want, difference)
	}
	diff.FromRef = before.ref
	query := &pb.Query{Ref: after.ref, Op: &pb.Query_Diff{Diff: diff}}
	for range maxPages {
		page := r.ask(query, "").Diff
		if got, diff.From = append(got, page.Differences...), page.Next; len(page.Next) == 0 {
			break
		}
	}
	wantSame(query, got, want)
}

func (r reader) checkLog(in sight, log *pb.Log) {
	query := &pb.Query{Ref: in.ref, Op: &pb.Query_Log{Log: log}}
	var got []*varvepb.LogEntry
	for range maxPages {
		page := r.ask(query, "").Log
		if got, log.From = append(got, page.Entries...), page.Next; page.Next == 0 {
			break
		}
	}
	if r.folders[in.ref] != "" || r.thinning != nil && len(r.thinning.kept) > 0 {
		wantSame(query, got, r.thinnedLog(in, log.Path))
	} else if log.Path == "" || strings.HasSuffix(log.Path, "/") {
		wantSame(query, got, r.folderLog(in.at, log.Path))
	} else {
		wantSame(query, got, r.fileLog(in.at, log.Path))
	}
}

func (m *model) logEntry(version uint64) *varvepb.LogEntry {
	v := m.history[version]
	if !m.retained(version) {
		return &varvepb.LogEntry{Version: version, UnixMs: v.unixMs, Expired: true}
	}
	return &varvepb.LogEntry{Version: version, UnixMs: v.unixMs, Author: v.author, Message: v.message, Changes: uint64(len(v.changed))}
}

// folderLog goes back as far as retention. Of a version that is only pinned, the paths that it changed are forgotten.
func (m *model) folderLog(at uint64, folder string) (log []*varvepb.LogEntry) {
	for version := at; version > m.origin && (version >= m.oldest || version == at && folder == ""); version-- {
		if folder == "" || slices.ContainsFunc(m.history[version].changed, func(path string) bool { return strings.HasPrefix(path, folder) }) {
			log = append(log, m.logEntry(version))
		}
	}
	return log
}

// fileLog ends with the write, however old, that the oldest version in its reach still shows.
func (m *model) fileLog(at uint64, path string) (log []*varvepb.LogEntry) {
	for version := at; version > 0; version-- {
		if !slices.Contains(m.history[version].changed, path) {
			continue
		}
		entry := m.logEntry(version)
		if entry.Action = "written"; m.history[version].files[path] == nil {
			entry.Action = "deleted"
		}
		if version >= m.oldest || entry.Action == "written" {
			log = append(log, entry)
		}
		if version <= m.oldest {
			break
		}
	}
	return log
}

// voidEditsOf counts a branch's deletions of what neither its base has, nor a conflict that it has answered.
func (r reader) voidEditsOf(t *modelTxn) (count int) {
	for path, e := range t.edits {
		if t.branch && e.file == nil && r.history[t.base].files[path] == nil && t.since[path] == 0 {
			count++
		}
	}
	return count
}

func (r reader) checkTransactions() {
	list := func(branches bool) []*varvepb.Transaction {
		return r.ask(&pb.Query{Op: &pb.Query_ListTransactions{ListTransactions: &pb.ListTransactions{Branches: branches}}}, "").Transactions.Transactions
	}
	branches := list(true)
	listed := slices.Concat(branches, list(false))
	for i, got := range listed {
		t := r.open[got.Ref]
		if t == nil || t.branch != (i < len(branches)) || t.branch && got.StagedBytes != 0 || got.Base != t.base || !t.busy && len(t.faults) == 0 && got.Changes != uint64(r.intentsOf(t)-r.voidEditsOf(t)) {
			breakf("a transaction is listed as %v, want %+v", got, t)
		}
	}
	if len(listed) != len(r.open) {
		breakf("%d transactions are listed, want %d", len(listed), len(r.open))
	}
}
