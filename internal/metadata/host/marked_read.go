package host

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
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
	motion metapb.Motion
	query  *pb.Query
	// The outcome goes to the leader's own query, or else in a reply to the leader.
	leader *checkedQuery
	reply  transport.Reply

	rows    *tables.Reader
	opinion metapb.Opinion
	wait    backupWait
}

// opine is a follower's start.
func (r *markedRead) opine() {
	r.query = new(pb.Query)
	if r.query.UnmarshalVT(r.motion.Query) != nil {
		r.query.Reset() // Its answer is an error.
	}
	r.start()
}

func (r *markedRead) start() {
	r.server.host.ViewAt(r.motion.Group, r.motion.Index, secondWait, r.enqueue)
}

func (r *markedRead) enqueue(rows *tables.Reader, err error) {
	r.rows = rows
	if err != nil {
		r.end(nil, err)
	} else {
		r.server.shares.add(shareOf(r.motion.Group, r.query), r, isLookup(r.query), route.AttemptTimeout)
	}
}

// isLookup says that a query reads a few rows for each thing that it names, as a rule.
func isLookup(query *pb.Query) bool {
	switch query.Op.(type) {
	case *pb.Query_LocateMany, *pb.Query_Describe, *pb.Query_ListReferences:
		return true
	}
	return false
}

func (r *markedRead) refuse(err error) {
	r.rows.Close()
	r.end(nil, err)
}

func (r *markedRead) run() { r.end(r.answer()) }

func (r *markedRead) end(encoded []byte, err error) {
	switch {
	case r.leader != nil:
		r.leader.hearOwn(encoded, &r.opinion, err)
	case err != nil:
		r.reply(nil, errs.From(err, errs.Unavailable))
	default:
		recycle.Put(encoded)
		r.reply(&r.opinion, nil)
	}
}

// answer sets the opinion too.
func (r *markedRead) answer() (encoded []byte, err error) {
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
		return nil, err
	}
	if scratch.WasCostly() {
		r.server.shares.noteCostly(shareOf(r.motion.Group, r.query))
	}
	// Each replica reads the times of old versions at its own pace, so one that is not done yet disagrees with nobody.
	later = later || r.query.GetCheckDate() != nil && answer.Error.GetInProgress()
	r.wait = takeWait(answer)
	encoded, r.opinion.Sum = encodeAndSum(answer)
	r.opinion.Later, r.opinion.DueWork = later, uint64(r.rows.OverdueAt())
	return encoded, nil
}

// encodeAndSum leaves out of the sum what a replica says of itself. Where the encoding is canonical, it serves for the sum too.
func encodeAndSum(answer *pb.Answer) (encoded []byte, sum uint64) {
	disputed, voters := answer.Disputed, answer.Voters
	answer.Disputed, answer.Voters = false, nil
	encoded = route.EncodeBorrowing(answer)
	switch held := answer.Held; {
	case held != nil:
		sum = route.SumOf(&pb.Held{Packs: held.Packs, Next: held.Next, PreviousCopies: held.PreviousCopies})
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
	inVersion := func(v *varvepb.FeedVersion) bool {
		return slices.ContainsFunc(v.Changes, func(c *varvepb.FeedChange) bool { return inFile(c.File) })
	}
	return inLocated(answer.Located) || slices.ContainsFunc(answer.Many, inLocated) || slices.ContainsFunc(answer.Listing.GetFiles(), inFile) ||
		answer.Inspection != nil || answer.Objects != nil || len(answer.References.GetJobs()) > 0 || slices.ContainsFunc(answer.Feed.GetVersions(), inVersion)
}
