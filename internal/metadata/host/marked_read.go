package host

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// markedRead is one replica's part in a cross-check: it answers a motion's query from the rows at the motion's entry.
// It waits for that entry, and then for a worker, without a goroutine.
type markedRead struct {
	server *Server
	motion *metapb.Motion
	query  *pb.Query
	// done is called once, with the encoded answer, and must not block.
	done func(answer []byte, opinion *metapb.Opinion, err error)

	rows    *tables.Reader
	claimed atomic.Bool
}

func (s *Server) opineOnQuery(motion *metapb.Motion, reply transport.Reply) {
	r := &markedRead{server: s, motion: motion, query: &pb.Query{}}
	if r.query.UnmarshalVT(motion.Query) != nil {
		r.query.Reset() // Its answer is an error.
	}
	r.done = func(_ []byte, opinion *metapb.Opinion, err error) {
		if err != nil {
			reply(nil, errs.From(err, errs.Unavailable))
		} else {
			reply(opinion, nil)
		}
	}
	r.start()
}

func (r *markedRead) start() {
	r.server.host.ViewAt(r.motion.Group, r.motion.Index, secondWait, r.enqueue)
}

// enqueue lets go of the rows in time, even if every worker is in a read that hangs.
func (r *markedRead) enqueue(rows *tables.Reader, err error) {
	if err != nil {
		r.done(nil, nil, err)
		return
	}
	r.rows = rows
	expiry := time.AfterFunc(route.AttemptTimeout, func() { r.giveUp(errBusy()) })
	select {
	case r.server.queries <- func() { expiry.Stop(); r.run() }:
	default:
		r.giveUp(errTooManyReads())
	}
	if r.server.ctx.Err() != nil {
		r.giveUp(errBusy()) // The workers may have ended.
	}
}

func (r *markedRead) giveUp(err error) {
	if !r.claimed.Swap(true) {
		r.rows.Close()
		r.done(nil, nil, err)
	}
}

func (r *markedRead) run() {
	if r.server.ctx.Err() != nil {
		r.giveUp(errBusy())
	} else if !r.claimed.Swap(true) {
		r.done(r.answer())
	}
}

func (r *markedRead) answer() ([]byte, *metapb.Opinion, error) {
	defer r.rows.Close()
	// A page that runs out of time is read twice, and the second time it should not.
	allowed := pageTime
	if r.motion.DueWork == 0 {
		allowed /= 2
	}
	later := consensus.IsPast(r.rows, r.motion.Index)
	r.rows.SetDue(time.Now().Add(allowed))
	r.rows.SetDueWork(int(r.motion.DueWork))
	scratch := namespace.TakeQueryScratch()
	defer scratch.GiveBack()
	answer, err := r.server.answerFrom(scratch, r.rows, r.query, r.motion.LoggedMs)
	if err != nil {
		return nil, nil, err
	}
	// Each replica reads the times of old versions at its own pace, so one that is not done yet disagrees with nobody.
	later = later || r.query.GetCheckDate() != nil && answer.Error.GetInProgress()
	encoded, sum := encodeAndSum(answer)
	return encoded, &metapb.Opinion{Sum: sum, Later: later, DueWork: uint64(r.rows.OverdueAt())}, nil
}

// encodeAndSum leaves out of the sum what a replica says of itself. Where the encoding is canonical, it serves for the sum too.
func encodeAndSum(answer *pb.Answer) (encoded []byte, sum uint64) {
	disputed, voters := answer.Disputed, answer.Voters
	answer.Disputed, answer.Voters = false, nil
	encoded = route.Encode(answer)
	switch held := answer.Held; {
	case held != nil:
		sum = route.SumOf(&pb.Held{Packs: held.Packs, Next: held.Next, Fallbacks: held.Fallbacks})
	case answer.Counted != nil:
		// Nobody acts on these, so a dispute over them must hold up no removal.
		counted := answer.Counted
		counted.StoredBytes, counted.PackBytes, counted.RawBytes, counted.RecodableBytes = 0, 0, 0, 0
		sum = route.SumOf(counted)
	case mayHaveUnorderedMaps(answer):
		sum = route.SumOf(answer)
	default:
		sum = xxh3.Hash(encoded)
	}
	if disputed || voters != nil {
		encoded = append(encoded, route.Encode(&pb.Answer{Disputed: disputed, Voters: voters})...) // Encodings in a row are merged.
	}
	return encoded, sum
}

// mayHaveUnorderedMaps knows every map that an Answer can hold. A test fails if one is added.
func mayHaveUnorderedMaps(answer *pb.Answer) bool {
	inFile := func(file *varvepb.File) bool { return len(file.GetMetadata()) > 1 || len(file.GetS3Headers()) > 1 }
	inLocated := func(found *pb.Located) bool { return inFile(found.GetFile()) }
	return inLocated(answer.Located) || slices.ContainsFunc(answer.Many, inLocated) || slices.ContainsFunc(answer.Listing.GetFiles(), inFile) ||
		answer.Inspection != nil || answer.Objects != nil || len(answer.References.GetJobs()) > 0
}
