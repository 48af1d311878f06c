package namespace

import (
	"bytes"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// member is a command of a batch that has been applied, while it is judged as if it had come alone.
type member struct {
	result *pb.Result
	gate   gateForecast
}

// batchSome sends commits that were all drawn from one tree, so that they meet on paths, blocks and keys. Some come
// twice in the batch, some have been sent before, and some come again later, alone.
func (s *sim) batchSome() {
	batch, tree := &pb.Batch{}, s.history[s.newest()].files
	var all []*pb.Change
	var commits []*pb.Commit
	for range oneOf(s, 1, 2, 3, 5, 8) {
		changes := s.drawChanges(tree)
		if len(commits) > 0 && s.oneIn(5) {
			changes = oneOf(s, commits...).Changes
		}
		commits, all = append(commits, &pb.Commit{Changes: changes, Options: s.drawOptions(changes)}), append(all, changes...)
	}
	shared := s.uploadFor(all)
	batch.Packs, batch.Protection = shared.Packs, shared.Protection
	for _, commit := range commits {
		commit.Protection = shared.Protection
		command := &pb.Command{Request: s.newID(), Op: &pb.Command_Commit{Commit: commit}}
		if batch.Commands = append(batch.Commands, command); s.oneIn(8) {
			batch.Commands = append(batch.Commands, oneOf(s, batch.Commands...))
		}
		if earlier := oneOf(s, s.log...).command; earlier.GetCommit() != nil && s.outcomes[string(earlier.Request.Nonce)] != nil {
			batch.Commands = append(batch.Commands, earlier)
		}
		if s.oneIn(8) {
			s.inFlight = append(s.inFlight, command)
		}
	}
	s.send(&pb.Command{Op: &pb.Command_Batch{Batch: batch}})
}

// judgeBatch holds each commit to all that it would be held to alone, after those before it.
func (s *sim) judgeBatch(command *pb.Command) *pb.Result {
	batch := command.GetBatch()
	if slices.ContainsFunc(batch.Commands, func(c *pb.Command) bool { return c.Request.BirthMs+requests.OutcomeLifeMs < s.nowMs }) {
		s.deliver(&pb.Command{Op: &pb.Command_TellStores{TellStores: &pb.TellStores{}}})
	}
	shared := s.foreseeGate(&pb.Commit{Packs: batch.Packs, Protection: batch.Protection}, nil)
	var withPacks, withoutPacks []gateForecast
	for _, c := range batch.Commands {
		with := s.foreseeGate(&pb.Commit{Changes: c.GetCommit().Changes, Packs: batch.Packs, Protection: batch.Protection}, nil)
		without := s.foreseeGate(c.GetCommit(), nil)
		for _, change := range c.GetCommit().Changes {
			for _, b := range change.Blocks {
				with.mustSendBytes = with.mustSendBytes || slices.Contains(shared.outdone, string(b.Sha256))
				without.mustSendBytes = without.mustSendBytes || s.liesOutside(batch.Packs, b)
			}
		}
		withPacks, withoutPacks = append(withPacks, gateForecast{mustSendBytes: with.mustSendBytes}), append(withoutPacks, without)
	}
	published := s.publishedBytes()
	result := wantEnding(s.apply(command), ending{})
	gates, entered := withoutPacks, s.publishedBytes() > published
	if entered {
		gates = withPacks
	}
	if entered && shared.mustRefuse || len(batch.Packs) > 0 && !entered && !shared.mustRefuse && !shared.mayRefuse && !s.offeredBefore(command) {
		breakf("a batch's packs entered: %v, want %+v", entered, shared)
	}
	if n := len(resultsOf(result)); n == 0 || n > len(batch.Commands) || n < len(batch.Commands) && s.pieceWork == pieceWork {
		breakf("a batch of %d has %d results", len(batch.Commands), n)
	}
	head := s.newest()
	for i, answer := range resultsOf(result) {
		s.member = &member{answer, gates[i]}
		s.judgeRequest(batch.Commands[i])
	}
	s.member = nil
	s.reachIf(s.newest() > head+1, "versions share an entry")
	s.reachIf(len(resultsOf(result)) < len(batch.Commands), "batch cut short")
	s.reachIf(len(batch.Packs) > 0 && !entered, "batch's packs refused")
	return result
}

// liesOutside reports whether a block came in one of some packs, and the rows have it in none of them.
func (s *sim) liesOutside(packs []*blockpb.Pack, b *blockpb.Block) (came bool) {
	for _, pack := range packs {
		if alike(pack.Id, s.packHolding(b).GetId()) {
			return false
		}
		came = came || slices.ContainsFunc(pack.Blocks, func(each *blockpb.Block) bool { return bytes.Equal(each.Sha256, b.Sha256) })
	}
	return came
}

func (s *sim) publishedBytes() (bytes uint64) {
	for _, lease := range s.machine.leases.Open {
		bytes += lease.PublishedBytes
	}
	return bytes
}

// offeredBefore reports whether the last entry is a second copy, whose packs may have rows already.
func (s *sim) offeredBefore(command *pb.Command) bool {
	return slices.ContainsFunc(s.log[:len(s.log)-1], func(l logged) bool { return l.command == command })
}
