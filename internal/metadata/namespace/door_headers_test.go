package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// putByS3 writes a file to a transaction as the S3 door does, with that encoding unless it is empty.
func (b *rig) putByS3(ref, path, encoding string) {
	change := put(path, "bytes")
	if change.Object = (&pb.Object{}); encoding != "" {
		change.Object.Headers = []string{"Content-Encoding", encoding}
	}
	b.wantCode(b.writeInto(ref, change).Error, "")
}

func (b *rig) commitUnderKey(ref, key string) *pb.Result {
	commit := &pb.CommitTransaction{Transaction: ref, Options: &varvepb.CommitOptions{IdempotencyKey: key}}
	return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}})
}

// runS3Job writes a and b in one transaction.
func (b *rig) runS3Job(key, encodingOfA, encodingOfB string) *pb.Result {
	ref := b.beginAs(pb.Transaction_KIND_LONG)
	b.putByS3(ref, "a", "replaced in "+ref)
	b.putByS3(ref, "b", encodingOfB)
	b.putByS3(ref, "a", encodingOfA)
	return b.commitUnderKey(ref, key)
}

func TestAKeyComparesTheHeadersThatEachPathEndsWith(t *testing.T) {
	b := newRig(t)
	b.wantVersion(b.runS3Job("job", "gzip", ""), 1)
	b.wantVersion(b.runS3Job("job", "gzip", ""), 1)
	b.wantCode(b.runS3Job("job", "br", "").Error, errs.Invalid)
	b.wantCode(b.runS3Job("job", "", "gzip").Error, errs.Invalid)

	plain := func(key string) *pb.Result {
		request := b.request(three(), put("a", "bytes"), put("b", "bytes"))
		request.GetCommit().Options = &varvepb.CommitOptions{IdempotencyKey: key}
		return b.apply(request)
	}
	b.wantCode(plain("job").Error, errs.Invalid)
	b.wantVersion(plain("plain"), 2)
	b.wantVersion(b.runS3Job("plain", "", ""), 2)
	b.wantCode(b.runS3Job("plain", "gzip", "").Error, errs.Invalid)
}

func TestATrueRepeatIsReplayedAcrossTheRiseFromLevelZero(t *testing.T) {
	b := newRigAt(t, level.Zero)
	b.wantVersion(b.runS3Job("before", "gzip", "br"), 1)
	astride := []string{b.beginAs(pb.Transaction_KIND_LONG), b.beginAs(pb.Transaction_KIND_LONG)}
	for _, ref := range astride {
		b.putByS3(ref, "a", "replaced")
		b.putByS3(ref, "b", "br")
	}

	b.level = level.One
	for _, ref := range astride {
		b.putByS3(ref, "a", "gzip")
	}
	b.wantVersion(b.runS3Job("before", "gzip", "br"), 1)
	b.wantVersion(b.commitUnderKey(astride[0], "astride"), 2)
	b.wantVersion(b.runS3Job("astride", "gzip", "br"), 2)
	b.wantVersion(b.runS3Job("after", "gzip", "br"), 3)
	b.wantVersion(b.commitUnderKey(astride[1], "after"), 3)
}
