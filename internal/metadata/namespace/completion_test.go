package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (b *rig) uploadOfOnePart(into string) (ref string, completion func() *pb.Change) {
	ref = b.beginWith(&pb.Begin{LifeMs: 60_000, Upload: &pb.Upload{Path: "big", Transaction: into}})
	b.wantVersion(b.writeInto(ref, asObject(put("00001", "one"))), 0)
	return ref, func() *pb.Change {
		change := reusing(pb.Reuse_REUSE_STAGED, put("big", "one"))
		change.Object, change.Completes = &pb.Object{Etag: "etag-1", Upload: ref}, true
		return change
	}
}

func (b *rig) endWithAbort(ref string) *errs.Error {
	return b.apply(&pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: ref}}}).Error
}

func TestAnUploadEndsInTheEntryThatAppliesItsPut(t *testing.T) {
	b := newRig(t)
	for _, into := range []string{"", b.beginWith(&pb.Begin{LifeMs: 60_000})} {
		ref, completion := b.uploadOfOnePart(into)
		b.wantCode(b.writeInto(into, completion()).Error, "")
		b.wantCode(b.writeInto(into, completion()).Error, errs.NotFound)
		b.wantCode(b.endWithAbort(ref), errs.NotFound)

		ref, completion = b.uploadOfOnePart(into)
		b.wantCode(b.endWithAbort(ref), "")
		b.wantCode(b.writeInto(into, completion()).Error, errs.NotFound)
	}
}

func TestOfTwoImplicitTransactionsThatCompleteAnUploadOneCommits(t *testing.T) {
	b := newRig(t)
	ref, completion := b.uploadOfOnePart("")
	var commits []*pb.Command
	for range 2 {
		implicit := b.beginWith(&pb.Begin{LifeMs: 60_000, Kind: pb.Transaction_KIND_IMPLICIT})
		b.wantVersion(b.writeInto(implicit, completion()), 0)
		commits = append(commits, &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: implicit}}})
	}
	b.wantVersion(b.apply(commits[0]), 1)
	b.wantCode(b.apply(commits[1]).Error, errs.NotFound)
	if done := b.ask(&pb.Query{Ref: ref, Op: &pb.Query_ListParts{ListParts: &pb.ListParts{}}}).Objects.GetCompleted(); done.GetVersion() != 1 {
		t.Errorf("the upload has become %v", done)
	}
}
