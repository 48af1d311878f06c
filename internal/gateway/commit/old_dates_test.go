package commit

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// commitAsOldBuild logs an empty file as a leader of format 2.10 did, whose wall clock showed this time.
func (r *rig) commitAsOldBuild(path string, unixMs int64) {
	ns := r.describe()
	command, _ := (&pb.Command{Request: r.mintForAttempts(), Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{{Change: putOf(path)}}}}}).MarshalVT()
	entry, _ := (&pb.Entry{Format: namespace.EntryFormat, LoggedMs: ns.LoggedMs, UnixMs: unixMs, Command: command}).MarshalVT()
	r.eventually("the leader takes the entry", func() bool {
		for _, server := range r.metaServers {
			done := make(chan error, 1)
			server.Host().Propose(ns.Id, entry, func(_ any, err error) { done <- err })
			if <-done == nil {
				return true
			}
		}
		return false
	})
}

func TestADateAmongOldVersionsWhoseClockWentBackNamesOneVersionForEveryUse(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, nil, time.Minute), t.Context()
	for i, unixMs := range []int64{1000, 2000, 7_203_000, 4000, 6000} {
		r.commitAsOldBuild(string(rune('1'+i)), unixMs)
	}
	const date = "1970-01-01T00:00:05Z"
	wantListed := func(ref string, want uint64) {
		t.Helper()
		if page, err := r.List(ctx, &varvepb.ListRequest{Namespace: tiles, Ref: ref}); err != nil || uint64(len(page.Files)) != want {
			t.Errorf("%s lists %v (%v), and not the files of version %d", ref, page, err, want)
		}
	}
	wantListed(date, 4)
	wantListed(date+"~1", 3)

	_, err := r.CreateSnapshot(ctx, &varvepb.CreateSnapshotRequest{Namespace: tiles, Name: "paper", Ref: date})
	must(t, err)
	wantListed("paper", 4)
	_, err = r.BeginTransaction(ctx, &varvepb.BeginTransactionRequest{Namespace: tiles, Branch: "fix", Ref: date})
	must(t, err)
	wantListed("fix", 4)

	// The first attempt moves the head, and so what the log's own look-up would find.
	for range 2 {
		restore := &varvepb.Change{Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: date}}}
		outcome, err := r.publish(Destination{Namespace: tiles}, &varvepb.CommitOptions{IdempotencyKey: "back"}, &pb.Change{Change: restore}, nil)
		if err != nil || outcome.Version != 6 {
			t.Errorf("the rollback gives %v (%v)", outcome, err)
		}
		wantListed("", 4)
	}
}

// Whether a date is doubtful changes with an upgrade, and when the version that made it so expires.
func TestAKeyedWriteFromADateIsARepeatWhetherOrNotTheDateWasDoubtfulBefore(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, time.Minute)
	for i, unixMs := range []int64{1000, 2000, 7_203_000, 4000, 6000} {
		r.commitAsOldBuild(string(rune('1'+i)), unixMs)
	}
	const date = "1970-01-01T00:00:05Z"
	for key, change := range map[string]*varvepb.Change{
		"copy":    {Path: "copied", Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{From: "1", FromRef: date}}},
		"restore": {Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: date}}},
	} {
		options := &varvepb.CommitOptions{IdempotencyKey: key}
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, upload.UnknownSize)
		must(t, err)
		p.lastSource.given, p.lastSource.logged = date, date // As an older gateway did, it gives the log the date.
		must(t, p.Add(change.CloneVT(), nil))
		first, err := p.Commit(options)
		p.Close()
		must(t, err)
		if again, err := r.publish(Destination{}, options, &pb.Change{Change: change}, nil); err != nil || !again.Replayed || again.Version != first.Version {
			t.Errorf("the %s made version %d, and its repeat gives %v (%v)", key, first.Version, again, err)
		}
	}
}
