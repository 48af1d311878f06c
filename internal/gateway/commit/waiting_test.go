package commit

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestALargeCopyOnABranchGoesOnBeingReadBetweenItsClientsAttempts(t *testing.T) {
	t.Parallel()
	r, data := newRig(t, &varvepb.Settings{Protection: new(block.Replicated)}, 0), random(wholeBlock)
	r.put(Destination{}, "old/a", random(block.MaxBytes))
	r.put(Destination{}, "old/z", data)
	to := Destination{Transaction: r.beginRef("branch")}
	clock, err := r.readClock(t.Context(), r.maps.Map().Namespace(tiles))
	must(t, err)
	r.readingTimeout = time.Nanosecond
	options, attempts := &varvepb.CommitOptions{RequestId: clock.mint()}, 0
	r.eventually("the copy is acknowledged", func() bool {
		_, err := r.publish(to, options, &pb.Change{Change: copyOf("old/", "new/", false)}, nil)
		if attempts++; err != nil && !errs.From(err, "").InProgress {
			t.Fatal(err)
		}
		return err == nil
	})
	must(t, r.merge(to.Transaction, ""))
	r.wantFile("new/z", data)
	t.Log(attempts, "attempts")
}

func TestAnUploadWhoseFirstBlockRotsUnseenIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(wholeBlock+1)
	p := r.begin("a", data)
	r.rotCopies(data[wholeBlock-100:])
	if _, err := p.Commit(nil); !errs.Is(err, errs.Unavailable) || r.describe().Head != 0 {
		t.Fatalf("got %v and version %d, for bytes that have rotted", err, r.describe().Head)
	}
}

// loseLeader cuts off the namespace's leader, which the gateway will still try first.
func (r *rig) loseLeader(p *Publish) {
	_, leader, err := r.meta.Query(r.t.Context(), p.ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	must(r.t, err)
	r.mesh.Cut(leader)
}

// Each case has its stores' word, and returns the rest of its commit.
func TestACommitThatWaitsForAnElectionAsksItsStoresAgain(t *testing.T) {
	t.Parallel()
	copying := func(r *rig, data []byte) *Publish {
		r.put(Destination{}, "a", data)
		p, err := r.Begin(r.t.Context(), Destination{Namespace: tiles}, 0)
		must(r.t, err)
		r.t.Cleanup(p.Close)
		must(r.t, p.Add(copyOf("a", "b", false), nil))
		_, err = p.confirmPiece(nil, false)
		must(r.t, err)
		return p
	}
	alone := func(r *rig, p *Publish) func(*request) (*pb.Result, error) {
		piece, err := p.takePiece()
		must(r.t, err)
		p.fresh = true
		return func(request *request) (*pb.Result, error) { return p.send(piece, request) }
	}
	for name, prepare := range map[string]func(*rig, []byte) (*Publish, func(*request) (*pb.Result, error)){
		"an upload": func(r *rig, data []byte) (*Publish, func(*request) (*pb.Result, error)) {
			p := r.begin("b", data)
			return p, alone(r, p)
		},
		"a copy": func(r *rig, data []byte) (*Publish, func(*request) (*pb.Result, error)) {
			p := copying(r, data)
			return p, alone(r, p)
		},
		"a copy in a batch": func(r *rig, data []byte) (*Publish, func(*request) (*pb.Result, error)) {
			p := copying(r, data)
			return p, func(request *request) (*pb.Result, error) {
				return p.shareEntry(p.describePiece(&pb.Commit{CopiesHead: p.asked.copiesHead}), request)
			}
		},
	} {
		for _, lost := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", lost ", lost), func(t *testing.T) {
				t.Parallel()
				r, data := newCopiesRig(t), random(wholeBlock)
				p, rest := prepare(r, data)
				request, err := r.newRequest(t.Context(), p.ns, nil)
				must(t, err)
				if lost {
					r.removeCopies(data)
				} else {
					r.mesh.Stop(r.holders(data)[0])
				}
				r.loseLeader(p)
				result, err := rest(request)
				if lost && err == nil && result != nil && result.Error == nil {
					t.Fatalf("version %d names bytes that were gone before its leader was elected", result.Outcome.Version)
				}
				if !lost {
					// An election may outlast one attempt.
					r.eventually("the commit succeeds", func() bool {
						if p.fresh = true; err != nil || result.GetOutcome() == nil {
							result, err = rest(request)
						}
						return err == nil && result.GetOutcome() != nil
					})
					r.wantFile("b", data)
				}
			})
		}
	}
}

// The loss comes when the gateway has done its part, as if during the commit's turn and check.
func TestALargeCommitAsksItsStoresAgainAfterItsCheck(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(wholeBlock)
	ref := r.beginRef("")
	r.put(Destination{Transaction: ref}, "a", data)
	for piece := range slices.Chunk(make([]struct{}, 3000), 500) {
		p, err := r.Begin(t.Context(), Destination{Namespace: tiles, Transaction: ref}, upload.UnknownSize)
		must(t, err)
		for range piece {
			must(t, p.Add(putOf(fmt.Sprintf("small/%x", random(8))), upload.Whole{Reader: bytes.NewReader([]byte("x"))}))
		}
		_, err = p.Commit(nil)
		p.Close()
		must(t, err)
	}
	request, err := r.newRequest(t.Context(), r.maps.Map().Namespace(tiles), nil)
	must(t, err)
	commit := &pb.CommitTransaction{Transaction: ref}
	must(t, request.confirmTransaction(t.Context(), commit))
	r.removeCopies(data)
	commit.Unread, request.evidence = false, nil
	_, err = request.decide(t.Context(), &pb.Command{Op: &pb.Command_CommitTransaction{CommitTransaction: commit}})
	// The report of the loss begins the check again, which waits for repair in vain.
	if !errs.Is(err, errs.Unavailable) && !errs.Is(err, errs.Damaged) || r.describe().Head != 0 {
		t.Fatalf("got %v and version %d, for bytes that were gone before its check", err, r.describe().Head)
	}
}

// A store falls silent just after its receipt, as a machine that loses power does. The pack can still be read.
func TestAnUploadThatHasHadToWaitIsNotPublishedOnASilentStore(t *testing.T) {
	t.Parallel()
	r, data := newCopiesRig(t), random(wholeBlock)
	p := r.begin("a", data)
	request, err := r.newRequest(t.Context(), p.ns, nil)
	must(t, err)
	piece, err := p.takePiece()
	must(t, err)
	silent := piece.Packs[0].Shards[0].Node
	r.mesh.Cut(silent)
	p.fresh, p.heard = true, time.Now().Add(-2*route.EvidenceLife)
	result, err := p.send(piece, request)
	_, err = request.conclude(t.Context(), result, err)
	must(t, err)
	r.wantFile("a", data)
	stat, err := r.Stat(t.Context(), &varvepb.StatRequest{Namespace: tiles, Path: "a"})
	must(t, err)
	if nodes := stat.Blocks[0].Nodes; len(nodes) != 3 || slices.Contains(nodes, fmt.Sprint(silent)) {
		t.Errorf("the block lies on %v, and node %d is silent", nodes, silent)
	}
}

// The test is the batcher, which is held up between the stores and the log.
func TestABatchThatHasHadToWaitIsNotProposedOnASilentStore(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	s := r.beginSmall(t.Context(), putOf("a"), 1000)
	request, err := r.newRequest(t.Context(), s.ns, nil)
	must(t, err)
	m := &member{ns: s.ns, piece: s.describePiece(&pb.Commit{}), upload: s.upload}
	m.command.Request, m.command.Op = request.id, &pb.Command_Commit{Commit: m.piece}
	e := entriesOf([]*member{m})[0]
	must(t, r.packs.WriteAll(t.Context(), e.pack(nil)))
	r.mesh.Cut(e.packs[0].Pack.Shards[0].Node)
	e.packs[0].Heard = time.Now().Add(-2 * route.EvidenceLife)
	m.done.Add(1)
	e.propose(r.Pipeline, func() {})
	m.done.Wait()
	if m.result != nil || m.err != nil || r.describe().Head != 0 {
		t.Fatalf("got %v and %v, and the member should go on by itself", m.result, m.err)
	}
}
