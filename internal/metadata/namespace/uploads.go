package namespace

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A multipart upload is a transaction whose intents are its parts. So it is renewed, bounded, repaired, aborted and
// collected as any other. It ends in the very entry that applies the put of its blocks, or by an abort, so only one of those succeeds.

func errUpload(ref string) error {
	return errs.New(errs.Invalid, "%s is an S3 multipart upload, which can only be aborted from here", ref)
}

// notAPart also keeps out the objects of one who has taken the upload for a bucket, since nobody could ever read them.
func notAPart(c *pb.Change) bool {
	return c.Object == nil || c.Object.Native || c.Change.GetPut() == nil || c.Completes || strings.Trim(c.Change.Path, "0123456789") != ""
}

// completedBy returns the object that the changes make of an upload, or nil.
func completedBy(changes []*pb.Change) *pb.Object {
	if len(changes) != 1 || !changes[0].Completes {
		return nil
	}
	o := changes[0].Object
	return &pb.Object{Etag: o.GetEtag(), ChecksumAlgorithm: o.GetChecksumAlgorithm(), Checksum: o.GetChecksum(), Upload: o.GetUpload()}
}

// checkCompletion reports why the object's upload can no longer become it. The object may be nil.
func (s step) checkCompletion(o *pb.Object) error {
	if o == nil {
		return nil
	}
	lease, err := s.use(o.Upload)
	if err == nil && lease.Transaction.Upload == nil {
		return errs.New(errs.NotFound, "%s is no upload", o.Upload)
	}
	return err
}

// complete ends the upload that has become an object, at a version or else in a transaction. It follows checkCompletion.
func (s step) complete(o *pb.Object, version uint64) {
	if o == nil {
		return
	}
	outcome, _ := readTransactionOutcome(s.Rows, s.Header, o.Upload)
	lease := s.leases.Open[outcome.GetLease()]
	u := lease.Transaction.Upload
	s.tree.AddCleanup(schema.NumberKey(schema.Intents, lease.Id))
	s.end(lease, &pb.TransactionOutcome{
		Error:     errs.New(errs.NotFound, "it was completed"),
		Completed: &pb.Completion{Upload: &pb.Upload{Path: u.Path, Transaction: u.Transaction}, Object: o, Version: version},
	})
}

// expireUploadsInto comes before a transaction's end. Its uploads can never be completed, and would keep their parts staged for
// the rest of its life, which may be a month.
func (s step) expireUploadsInto(ref string) {
	if s.Header.Level < level.Two || len(s.leases.UploadsInto[ref]) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.leases.UploadsInto[ref])) {
		upload := s.leases.Open[id]
		upload.LifeMs = 1
		s.leases.Renew(upload, upload.RenewedMs)
	}
}

// jobFor returns the lease of the transaction that an upload, which may be nil, is a part of; or else 0. One into a branch is a job of its own.
func (s step) jobFor(u *pb.Upload) uint64 {
	if s.Header.Level < level.Two {
		return 0
	}
	if into := s.leases.Open[s.leaseOf(u.GetTransaction())]; into != nil && !into.Transaction.Branch {
		return into.Id
	}
	return 0
}

// payerFor returns the lease of the job that a write to a transaction or a multipart upload counts for, or 0.
func (s step) payerFor(ref string) uint64 {
	id := s.leaseOf(ref)
	return cmp.Or(s.leases.Open[id].GetForTransaction(), id)
}

// inheritParts comes before an upload is completed in a transaction. Its bytes are staged still, and are now that one's.
func (s step) inheritParts(into *pb.Lease, o *pb.Object) {
	if o == nil || into.Transaction.Branch || s.Header.Level < level.Two {
		return
	}
	upload := s.leases.Open[s.leaseOf(o.Upload)]
	into.BudgetBytes, into.Uncapped = into.BudgetBytes+leases.StagedBytes(upload), into.Uncapped || upload.Uncapped
	s.leases.Renew(into, s.Header.LoggedMs)
}

// lifeOf returns how long a new transaction may idle. An upload into another has that one's life, so that whoever renews
// the upload renews both in time.
func (s step) lifeOf(begin *pb.Begin) (lifeMs uint64, err error) {
	ref := begin.Upload.GetTransaction()
	if ref == "" {
		return begin.LifeMs, nil
	}
	into, err := s.use(ref)
	switch {
	case err != nil:
		return 0, err
	case into.Transaction.Kind != pb.Transaction_KIND_LONG || into.Transaction.Upload != nil:
		return 0, errs.New(errs.Invalid, "%s takes no uploads", ref)
	case into.Transaction.Branch:
		return begin.LifeMs, nil
	}
	return into.LifeMs, nil
}

func (q query) listParts(ref string, asked *pb.ListParts) error {
	if outcome, _ := readTransactionOutcome(q.rows, q.header, ref); outcome.GetCompleted() != nil {
		q.answer.Objects = &pb.Listing{Upload: outcome.Completed.Upload, Completed: outcome.Completed}
		return nil
	}
	lease, err := readTransaction(q.rows, q.header, ref)
	if err != nil {
		return err
	}
	t := lease.Transaction
	if t.Upload == nil {
		return errs.New(errs.NotFound, "%s is no upload", ref)
	}
	page, limit, blocks := &pb.Listing{Upload: t.Upload, After: asked.After}, min(int(asked.Limit), maxPageObjects), 0
	parts := q.rows.ScanPrefix(schema.NumberKey(schema.Intents, lease.Id))
	defer parts.Close()
	for parts.Seek(schema.NumberTextKey(schema.Intents, lease.Id, pastPath(asked.After))); parts.Valid(); parts.Next() {
		page.More = len(page.Entries) == limit || blocks > maxPageBlocks
		if page.More {
			break
		}
		intent := &pb.Intent{}
		parts.Read(intent)
		page.After = tree.PathOf(parts, schema.NumberedBytes, 0)
		part := listed(page.After, tree.Layer{UnixMs: t.BeganUnixMs}.File(intent))
		if asked.Blocks {
			part.Blocks = intent.File.Blocks
		}
		page.Entries, blocks = append(page.Entries, part), blocks+len(part.Blocks)
	}
	q.answer.Objects = page
	return nil
}

func (q query) locatePart(ref string, asked *pb.Locate) error {
	lease, err := readTransaction(q.rows, q.header, ref)
	if err == nil {
		parts := tree.At(q.rows, q.header, q.header.Origin)
		parts.Layers = []tree.Layer{{Lease: lease.Id, Birth: tree.Unborn}}
		q.answer.Located, err = locateFile(parts, q.scratch, asked)
	}
	return err
}

func listUploads(rows *tables.Reader, h *pb.Header, into string, asked *pb.ListUploads) *pb.Listing {
	page := &pb.Listing{}
	for lease := range leases.ReadKind(rows, h.Level, leases.OfUploads, 0) {
		t := lease.Transaction
		u := t.GetUpload()
		if u.Transaction != into || !strings.HasPrefix(u.Path, asked.GetPrefix()) {
			continue
		}
		if u.Path > asked.GetAfter() || u.Path == asked.GetAfter() && asked.GetAfterRef() != "" && t.Ref > asked.AfterRef {
			page.Entries = append(page.Entries, &pb.Listed{
				File:   &varvepb.File{Path: u.Path, ModifiedUnixMs: t.BeganUnixMs},
				Object: &pb.Object{Upload: t.Ref, ChecksumAlgorithm: u.Object.GetChecksumAlgorithm()},
			})
		}
	}
	slices.SortFunc(page.Entries, func(a, b *pb.Listed) int {
		return cmp.Or(cmp.Compare(a.File.Path, b.File.Path), cmp.Compare(a.Object.Upload, b.Object.Upload))
	})
	if limit := min(int(asked.GetLimit()), maxPageObjects); len(page.Entries) > limit {
		page.Entries, page.More = page.Entries[:limit], true
	}
	return page
}
