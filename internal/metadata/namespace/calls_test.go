package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (b *rig) call(name, into string, change *pb.Change) *pb.Result {
	command := b.request(three(), change)
	command.GetCommit().Call, command.GetCommit().Transaction = []byte(name), into
	return b.apply(command)
}

func TestACallIsRememberedForASpanAndThenLeavesNoRow(t *testing.T) {
	b := newRig(t)
	b.nowMs += requests.CallSpanMs - b.nowMs%requests.CallSpanMs - 1000
	b.wantVersion(b.call("mine", "", put("a", "one")), 1)
	b.nowMs += requests.CallSpanMs
	b.wantVersion(b.commit(put("a", "two")), 2)
	b.restart()
	b.wantVersion(b.call("mine", "", put("a", "one")), 1)
	b.nowMs += 2000
	b.wantVersion(b.commit(put("a", "three")), 3)
	view := b.db.View(b.group)
	defer view.Close()
	rows := view.ScanPrefix(schema.TableKey(schema.Calls))
	defer rows.Close()
	if rows.Valid() {
		t.Errorf("%q is still there", rows.Key())
	}
}

func TestACallIsAppliedOnceThoughItTakesAnImplicitTransaction(t *testing.T) {
	b := newRig(t)
	for range 2 {
		implicit := b.beginWith(&pb.Begin{LifeMs: 60_000, Kind: pb.Transaction_KIND_IMPLICIT})
		b.wantVersion(b.call("mine", implicit, put("a", "one")), 0)
		b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: implicit}}}), 1)
	}
	b.wantVersion(b.call("mine", "", put("a", "one")), 1)
}

func TestACallThatKeepsItsReplyIsAppliedOnceWhateverItsChanges(t *testing.T) {
	b := newRig(t)
	attempt := func(into, content string) *pb.Result {
		command := b.request(three(), put("a", content))
		commit := command.GetCommit()
		commit.Call, commit.Transaction, commit.Attempt = []byte("mine"), into, &pb.Attempt{Reply: []byte(content)}
		return b.apply(command)
	}
	for _, content := range []string{"one", "two"} {
		implicit := b.beginWith(&pb.Begin{LifeMs: 60_000, Kind: pb.Transaction_KIND_IMPLICIT})
		b.wantVersion(attempt(implicit, content), 0)
		b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: implicit}}}), 1)
	}
	b.restart()
	b.wantVersion(attempt("", "three"), 1)
	if kept := b.ask(&pb.Query{Op: &pb.Query_FindCall{FindCall: &pb.FindCall{Call: []byte("mine")}}}).Call; string(kept.GetAttempt().GetReply()) != "one" {
		t.Errorf("the call has left %v", kept)
	}
}

func TestAFenceStopsAnAttemptThatHasStagedAlreadyAndOutlastsItsSpan(t *testing.T) {
	b := newRig(t)
	turn := func(number uint32) *pb.Turn { return &pb.Turn{Name: []byte("mine"), Number: number} }
	fence := func(number uint32) bool {
		return b.apply(&pb.Command{Op: &pb.Command_Fence{Fence: turn(number)}}).Outcome.Replayed
	}
	attempt := func(number uint32, into string) *pb.Result {
		command := b.request(three(), put("a", "one"))
		commit := command.GetCommit()
		commit.Call, commit.Transaction, commit.Attempt = []byte("mine"), into, &pb.Attempt{Turn: turn(number)}
		return b.apply(command)
	}
	implicit := b.beginWith(&pb.Begin{LifeMs: 60_000, Kind: pb.Transaction_KIND_IMPLICIT})
	b.wantVersion(attempt(1, implicit), 0)
	if fence(2) || fence(1) {
		t.Error("an attempt that has only staged counts as applied")
	}
	b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: implicit}}}).Error, errs.Unavailable)
	b.nowMs += requests.CallSpanMs
	b.restart()
	b.wantCode(attempt(2, "").Error, errs.Unavailable)
	if b.wantVersion(attempt(3, ""), 1); !fence(4) {
		t.Error("a fence that came too late does not say so")
	}
}
