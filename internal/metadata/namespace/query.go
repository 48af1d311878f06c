package namespace

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Bounds on one query.
const (
	placesPerPage = 1024
	maxPageBlocks = 20_000
	// A page that has this many bytes takes no more files. With the largest one it still fits in a message.
	maxPageBytes = 4 << 20
	// So much metadata takes the room of one block in a page.
	listedBlockBytes = 64
)

// query is the answering of one.
type query struct {
	rows     *tables.Reader
	header   *pb.Header
	loggedMs uint64
	answer   *pb.Answer
	watch    *tree.Watch
	oldTimes *tree.OldTimes // nil if none are kept
	scratch  *QueryScratch
}

// Answer answers a query from one view of the rows, at a logged time that may be later than theirs.
// Believe it only if rows.Err is nil afterwards.
func Answer(rows *tables.Reader, asked *pb.Query, loggedMs uint64) *pb.Answer {
	return AnswerWith(&QueryScratch{}, rows, asked, loggedMs, nil)
}

// AnswerWith is Answer for a replica that keeps what it has read of old versions' times. The answer lies in the scratch.
func AnswerWith(scratch *QueryScratch, rows *tables.Reader, asked *pb.Query, loggedMs uint64, oldTimes *tree.OldTimes) (answer *pb.Answer) {
	// Rows that have gone wrong under a good checksum can break any assumption. That must fail this read, as it would
	// stop only this replica in Apply, and not end a node that has other groups and shards.
	defer func() {
		if p := recover(); p != nil {
			rows.Fail(fmt.Errorf("panic: %v\n%s", p, debug.Stack()))
			answer = &pb.Answer{Error: errs.New(errs.Unavailable, "a replica's rows make no sense")}
		}
	}()
	q := query{rows: rows, header: scratch.header.read(rows), answer: &scratch.answer, watch: &scratch.watch, oldTimes: oldTimes, scratch: scratch}
	q.loggedMs = max(loggedMs, q.header.LoggedMs)
	if err := q.run(asked); err != nil {
		return &pb.Answer{Error: errs.From(err, errs.Invalid), Withdrawn: q.withdrawn(asked), Awaited: q.awaited(asked)}
	}
	q.answer.Awaited = q.awaited(asked)
	return q.answer
}

func (q query) run(asked *pb.Query) error {
	if q.header.SealIndex != 0 {
		return apply.ErrSealed()
	}
	if parts := asked.GetListParts(); parts != nil {
		return q.listParts(asked.Ref, parts)
	}
	if part := asked.GetLocate(); part.GetDetail() == pb.Detail_DETAIL_PART {
		return q.locatePart(asked.Ref, part)
	}
	t, err := q.tree(asked.Ref)
	if err != nil {
		return err
	}
	switch op := asked.Op.(type) {
	case *pb.Query_Locate:
		q.answer.Located, err = locateFile(t, q.scratch, op.Locate)
	case *pb.Query_LocateMany:
		q.answer.Many, q.answer.DatedVersion = locateMany(t, q.scratch, op.LocateMany), t.Version
	case *pb.Query_List:
		q.answer.Listing, err = watchedList(q.watch, t, op.List)
		if err == nil {
			q.answer.Listing.Branch, q.answer.Listing.Folder = q.answer.Branch, t.Folder
		}
	case *pb.Query_ListObjects:
		q.answer.Objects, err = watchedListObjects(q.watch, t, op.ListObjects)
	case *pb.Query_ListUploads:
		q.answer.Objects = listUploads(q.rows, q.header, asked.Ref, op.ListUploads)
	case *pb.Query_FindCall:
		q.answer.Call = requests.FindCall(q.rows, q.header, op.FindCall)
	case *pb.Query_CheckDate:
		q.answer.DatedVersion, err = tree.CheckDate(q.rows, q.header, q.oldTimes, op.CheckDate.GetUnixMs())
	case *pb.Query_Log:
		q.answer.Log, err = t.Log(op.Log)
	case *pb.Query_Diff:
		var before tree.Tree
		before, err = q.tree(op.Diff.GetFromRef())
		if err == nil {
			q.answer.Diff, err = watchedDiff(q.watch, t, before, op.Diff)
		}
	case *pb.Query_Find:
		q.answer.Found, q.answer.Places, err = blocks.Find(q.rows, q.header, op.Find)
	case *pb.Query_ListReferences:
		q.answer.References = q.listReferences(op.ListReferences)
	case *pb.Query_Describe:
		if asked.Ref != "" {
			q.answer.DatedVersion = t.Version
		}
		if op.Describe.GetOnlySettings() {
			q.answer.Description = &varvepb.Namespace{Settings: q.header.Settings}
		} else {
			q.answer.Description = q.describe()
		}
	case *pb.Query_ListSnapshots:
		q.answer.Snapshots, err = q.listSnapshots(op.ListSnapshots)
	case *pb.Query_Feed:
		q.answer.Feed, err = q.feed(op.Feed)
	case *pb.Query_News:
		q.answer.News, err = t.News(op.News)
	case *pb.Query_FeedKeys:
		q.answer.UsedKeys = requests.FeedKeys(q.rows, q.header, cmp.Or(op.FeedKeys.GetFrom(), &varvepb.KeysPlace{}))
	case *pb.Query_ListTransactions:
		q.answer.Transactions = q.listTransactions(op.ListTransactions)
	case *pb.Query_Census:
		q.answer.Counted = blocks.Census(q.rows, q.header, op.Census)
	case *pb.Query_Inspect:
		q.answer.Inspection = blocks.Inspect(q.rows, q.header, op.Inspect)
	case *pb.Query_TakeInventory:
		q.answer.Inventories = blocks.TakeInventory(q.rows, op.TakeInventory)
	case *pb.Query_ListHeld:
		q.answer.Held = blocks.ListHeld(q.rows, op.ListHeld)
	case *pb.Query_ListLost:
		q.answer.Lost = listLost(q.rows, q.header, op.ListLost.GetFrom(), asked.Unmarked, op.ListLost.GetUneven())
	case *pb.Query_Judge:
		q.answer.Verdicts, err = blocks.Judge(q.rows, q.header, op.Judge.GetNames())
		if op.Judge.GetFinal() && slices.Contains(q.answer.Verdicts, pb.Verdict_VERDICT_ERASE) {
			q.answer.ProvedAt = q.header.Applied
		}
	case *pb.Query_Survey:
		blocks.Survey(q.rows, q.header, op.Survey, &q.scratch.blocks, &q.scratch.arena, q.answer)
	case *pb.Query_MeasureHistory:
		q.answer.History, err = t.MeasureHistory(op.MeasureHistory)
	case *pb.Query_Review:
		q.answer.Reviewed, err = q.review(asked.Ref, op.Review, reviewWork)
	default:
		err = errUnknownQuery()
	}
	return err
}

func (q query) tree(ref string) (tree.Tree, error) {
	branch := names.IsName(ref) && tree.NamesBranch(q.rows, ref)
	q.answer.Branch = q.answer.Branch || branch
	if !branch && !names.IsTransaction(ref) {
		return tree.Open(q.rows, q.header, ref)
	}
	lease, err := readTransaction(q.rows, q.header, ref)
	if err != nil {
		return tree.Tree{}, err
	}
	if lease.Transaction.Upload != nil {
		return tree.Tree{}, errUpload(ref)
	}
	if lease.Transaction.LayerOf != nil { // Its importer compares it with the source.
		return tree.Of(q.rows, q.header, lease), nil
	}
	if q.header.Mirror != nil && lease.Transaction.Kind != pb.Transaction_KIND_READ_ONLY {
		return tree.Tree{}, errs.New(errs.Conflict, "%s may not be whole until the mirror is finished, and cannot be read before", ref)
	}
	t := tree.Of(q.rows, q.header, lease)
	if lease.Transaction.Kind != pb.Transaction_KIND_READ_ONLY {
		q.watch.Follow(t)
	}
	return t, nil
}

// DueForRenewal reports whether a transaction that has just been read should have its lease renewed. Every
// read is a use, after which it is owed its whole life; so only a renewal of this very moment will do instead.
func DueForRenewal(rows *tables.Reader, ref string, loggedMs uint64) bool {
	if !names.IsTransaction(ref) {
		return false
	}
	outcome, lease := &pb.TransactionOutcome{}, &pb.Lease{}
	return rows.Get(schema.TextKey(schema.TransactionOutcomes, ref), outcome) && rows.Get(schema.NumberKey(schema.Leases, outcome.Lease), lease) && lease.RenewedMs < loggedMs
}

func locateFile(t tree.Tree, scratch *QueryScratch, q *pb.Locate) (*pb.Located, error) {
	check := CheckKey
	if q.GetDetail() == pb.Detail_DETAIL_FILE {
		check = names.CheckPath
	}
	if err := check(q.GetPath()); err != nil {
		return nil, err
	}
	file, fileEtag := scratch.fileIn(t, q.Path)
	if file == nil {
		return nil, errNoSuchPath(q.Path)
	}
	room := scratch.found.New()
	found := &room.located
	if q.KnownVersion != 0 && q.KnownVersion == publicVersion(file) {
		found.At, found.Unchanged = t.Version, true
		return found, nil
	}
	found.File, found.At, found.Offset = stampInto(t, &room.file, q.Path, file), t.Version, min(q.Offset, file.Size)
	found.OnlyFolder = t.Folder != ""
	found.Expires = !found.OnlyFolder && (t.Header.Settings.GetKeepVersions() > 0 || t.Header.Settings.GetKeepForMs() > 0)
	found.File.Metadata, found.File.Etag = schema.MetadataMap(file.Metadata), fileEtag
	if headers := file.Object.GetHeaders(); len(headers) > 0 {
		found.File.S3Headers = schema.MetadataMap(headers)
	}
	if q.Etag != "" && q.Etag != found.File.Etag {
		return nil, errs.New(errs.Conflict, "%q has other contents than it had", q.Path)
	}
	addDetail(found, file, q.Detail)
	if q.FromEnd {
		found.Offset = file.Size - min(q.Length, file.Size)
	}
	found.Length = min(q.Length, file.Size-found.Offset)

	known, start := &scratch.blocks, uint64(0)
	for _, b := range file.Blocks {
		if found.Length == 0 || start >= found.Offset+found.Length || len(found.Places) == placesPerPage || len(found.Places) > 0 && t.Rows.Overdue() {
			break
		}
		start += uint64(b.Size)
		if start <= found.Offset {
			found.PlacesOffset = start
			continue
		}
		row := known.Named(t.Rows, b.Sha256)
		place := scratch.places.Add(&found.Places)
		place.Block, place.Pack, place.Offset, place.SliceHashes = b, known.PackOf(t.Rows, row), row.Offset, row.SliceHashes
	}
	if q.PreviousCopies && len(found.Places) > 0 && t.Header.PreviousCopies > 0 {
		first := found.Places[0]
		found.PreviousCopies = blocks.PreviousCopyPlaces(t.Rows, func(hash []byte) bool { return bytes.Equal(hash, first.Block.Sha256) })
		for _, place := range found.PreviousCopies {
			place.SliceHashes = first.SliceHashes
		}
	}
	return found, nil
}

func etag(file *pb.File) string {
	sum := sha256.New()
	for _, b := range file.Blocks {
		sum.Write(b.Sha256)
	}
	return hex.EncodeToString(sum.Sum(make([]byte, 0, sha256.Size))[:16])
}

func publicFile(path string, file *pb.File) *varvepb.File {
	return describeInto(&varvepb.File{}, path, file)
}

func describeInto(public *varvepb.File, path string, file *pb.File) *varvepb.File {
	public.Path, public.Size, public.Version = path, file.Size, publicVersion(file)
	public.ContentType, public.ModifiedUnixMs = file.ContentType, file.UnixMs
	return public
}

// stamped also says which write made a transaction's own file, since that has no version.
func stamped(t tree.Tree, path string, file *pb.File) *varvepb.File {
	return stampInto(t, &varvepb.File{}, path, file)
}

func stampInto(t tree.Tree, public *varvepb.File, path string, file *pb.File) *varvepb.File {
	describeInto(public, path, file)
	if file.Birth == tree.Unborn {
		intent, _ := t.Intent(path)
		public.Written = intent.GetWritten()
	}
	return public
}

// listFiles passes over a folder in one step, whatever lies in it.
func listFiles(t tree.Tree, q *pb.List) (*varvepb.ListResponse, error) {
	prefix, from := q.GetPrefix(), string(q.GetFrom())
	if err := cmp.Or(names.CheckPrefix(prefix), names.CheckPrefix(from)); err != nil {
		return nil, err
	}
	page, limit, blocks, bytes := &varvepb.ListResponse{At: t.Version}, tree.PageFiles(q.GetLimit()), 0, 0
	w := t.Walk(prefix, from)
	defer w.Close()
	for path := w.Peek(); path != ""; path = w.Peek() {
		file := w.Take(path)
		if file != nil && len(page.Files) == limit || path != from && (schema.PageIsSpent(t.Rows) || blocks > maxPageBlocks || bytes > maxPageBytes) {
			page.Next = []byte(path)
			break
		}
		if file == nil || tree.IsMarker(path) {
			continue
		}
		if slash := strings.IndexByte(path[len(prefix):], '/'); slash >= 0 && !q.GetRecursive() {
			folder := path[:len(prefix)+slash+1]
			page.Files, bytes = append(page.Files, &varvepb.File{Path: folder}), bytes+len(folder)
			w.SkipTo(string(tables.After([]byte(folder))))
			continue
		}
		listed := stamped(t, path, file)
		for i := 0; q.GetBlocks() && i < len(file.Blocks); i++ {
			listed.Blocks = append(listed.Blocks, &varvepb.Block{Sha256: hex.EncodeToString(file.Blocks[i].Sha256), Size: uint64(file.Blocks[i].Size)})
		}
		if q.GetMetadata() {
			listed.Metadata, listed.S3Headers = schema.MetadataMap(file.Metadata), schema.MetadataMap(file.Object.GetHeaders())
			blocks += len(strings.Join(file.Metadata, "")) / listedBlockBytes
		}
		page.Files, blocks, bytes = append(page.Files, listed), blocks+len(listed.Blocks), bytes+listed.SizeVT()
	}
	return page, nil
}

func (q query) describe() *varvepb.Namespace {
	h, open := q.header, q.header.Open
	if open == nil {
		open = leases.Load(q.rows, h.Level).Counts()
	}
	return &varvepb.Namespace{
		Head: h.Head, Oldest: h.Oldest, Settings: h.Settings, LoggedMs: q.loggedMs, Files: h.Files, Bytes: h.Bytes,
		HistoricalBytes: h.HistoricalBytes, StoredBytes: h.StoredBytes, ReclaimableBytes: h.PackBytes - h.StoredBytes, RawBytes: h.RawBytes,
		Snapshots: h.Snapshots, StagedBytes: open.StagedBytes, Transactions: open.Transactions, Branches: open.Branches, Recoveries: schema.RecoveriesOf(h),
		UncappedBytes: open.UncappedBytes, Origin: new(h.Origin), Mirror: h.Mirror, ThinnedVersions: h.Thinning.GetCount(),
	}
}
