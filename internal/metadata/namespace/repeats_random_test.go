package namespace

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// rivalAttempt is a copy of a/ to a folder, under a key that copies to other folders use too.
type rivalAttempt struct {
	implicitCommit
	key, folder string
}

func (b *rig) sendRival(key, folder string) rivalAttempt {
	ref := b.beginAs(pb.Transaction_KIND_IMPLICIT)
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Transaction: ref, Changes: []*pb.Change{wholeFolder(cp("a/", folder, false))}}}})
	commit := &pb.CommitTransaction{Transaction: ref, AskAgain: true, Unread: true, Options: &varvepb.CommitOptions{IdempotencyKey: key}}
	s := implicitCommit{b, &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}}}
	b.apply(s.commit)
	return rivalAttempt{s, key, folder}
}

// applyHalved is apply by a leader that asks for smaller pieces.
func (b *rig) applyHalved(command *pb.Command, halvings uint32) {
	entry := b.entry(command)
	entry.Halvings = halvings
	b.applyEntry(fuzztest.Encode(entry))
}

func TestRepeatsApplyOnceAndAllGetAnswersWhateverBefallsThem(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const files = 40
			b, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
			b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
			b.wantVersion(b.commit(thousandPuts("a/", "first")[:files]...), 1)
			var attempts []rivalAttempt
			for range 20 + random.IntN(200) {
				b.machine.pieceWork = 100 // A restart forgets it.
				rows := b.db.View(b.group)
				open := VerifyRequests(rows)
				switch rows.Close(); {
				case len(attempts) == 0 || random.IntN(10) == 0:
					key := fmt.Sprint(random.IntN(3))
					attempts = append(attempts, b.sendRival(key, fmt.Sprintf("%s-%d/", key, random.IntN(4)/3)))
				case random.IntN(20) == 0:
					ref := attempts[random.IntN(len(attempts))].commit.GetCommitTransaction().Transaction
					b.apply(&pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: ref, ByClient: true}}})
				case random.IntN(20) == 0:
					b.restart()
				case len(open) > 0 && random.IntN(2) == 0:
					q := open[random.IntN(len(open))]
					verification := &pb.Verification{Lease: q.Lease, AskedIndex: q.AskedIndex}
					if random.IntN(4) == 0 {
						verification.Unconfirmed = errs.New(errs.Unavailable, "the stores are silent")
					}
					b.applyHalved(&pb.Command{Op: &pb.Command_Verification{Verification: verification}}, random.Uint32N(MaxHalvings+1))
				default:
					b.applyHalved(advancing(), random.Uint32N(MaxHalvings+1))
				}
			}
			b.leadToRest(nil)
			won, versions := map[string]string{}, map[uint64]bool{}
			for _, a := range attempts {
				result := b.apply(a.commit)
				if result.Error != nil && result.Error.Code == errs.Unknown {
					t.Fatalf("a copy to %s has no answer: %v", a.folder, result.Error)
				} else if result.Error != nil {
					continue
				}
				answer := fmt.Sprint(a.folder, result.Outcome.Version)
				if earlier, found := won[a.key]; found && earlier != answer {
					t.Fatalf("key %s was answered with %s and with %s", a.key, earlier, answer)
				}
				won[a.key], versions[result.Outcome.Version] = answer, true
			}
			if h := b.machine.header; len(h.Committing)+len(h.Working) > 0 || len(versions) != len(won) || int(h.Head) != 1+len(won) {
				t.Fatalf("the answers were %v, and the header is %v", won, h)
			}
			b.wantFiles(files * uint64(1+len(won)))
		})
	}
}
