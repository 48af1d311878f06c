package namespace

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	maxOpenInSim  = 5
	maxFilesInSim = 24
)

// act plays a history. Each seed weighs the actions in its own way, and leaves some out.
func (s *sim) act() {
	for node := uint32(1); node <= simNodes; node++ {
		s.deliver(s.news(node, 1, false))
	}
	s.configure()
	s.blocks = oneOf(s, 2, 6, 20, 200)
	for range oneOf(s, 2, 4, 8, 16) {
		// In byte order "s-" comes between the file "s" and the folder "s/", and "s0" just after that.
		s.paths = append(s.paths, s.drawFolder()+oneOf(s, "x", "y", "z", "s", "s-", "s0"))
	}
	var actions []func()
	for _, a := range []struct {
		weight int
		do     func()
	}{
		{8, s.commitSome}, {4, s.beginSome}, {9, s.writeSome}, {4, s.commitSomeTransaction}, {1, s.renewOrAbort}, {10, s.advanceSome},
		{2, s.snapshotSome}, {1, s.configure}, {3, s.passSomeTime}, {2, s.endSomeLease}, {2, s.changeSomeNode}, {2, s.rewriteSome},
		{3, s.deliverLate}, {1, s.settleSome}, {2, s.askSomeVerdicts}, {2, s.eraseSome}, {1, s.settleDown},
		{2, s.transactSome}, {2, s.raceStagedCommit}, {1, s.comeAndGo}, {1, s.writeFolder}, {1, s.offerPacksAgain},
		{1, s.raceImplicit}, {1, s.crowdImplicit}, {1, s.runAgain}, {1, s.fillJobs}, {1, s.passDays}, {1, s.mendSlowly},
		{1, s.branchSome}, {2, s.contestSome}, {5, s.batchSome}, {3, s.repairSome}, {2, s.reportSome}, {2, s.recodeSome},
		{2, s.releaseSomeCopies},
	} {
		for range a.weight * oneOf(s, 0, 1, 1, 1, 2, 4) {
			actions = append(actions, a.do)
		}
	}
	actions = append(actions, s.commitSome, s.advanceSome)
	if s.newer != nil {
		actions = append(actions, s.changeSomeSource, s.changeSomeSource, s.changeSomeSource, s.repeatSome)
	}
	if s.watches() {
		actions = append(actions, s.slideImplicit, s.slideImplicit, s.slideImplicit, s.askAboutVersion, s.askAboutVersion)
	}
	if s.thinning != nil {
		actions = append(actions, s.thinningActions()...)
	}
	for range 40 + s.IntN(160) {
		oneOf(s, actions...)()
		switch {
		case s.oneIn(16):
			s.checkAll()
		case s.oneIn(3):
			s.checkSome()
		}
	}
}

// send delivers a command now, or later, or both. The result is nil if not now.
func (s *sim) send(command *pb.Command) *pb.Result {
	if s.dress(command); s.oneIn(5) {
		if s.inFlight = append(s.inFlight, command); s.oneIn(2) {
			return nil
		}
	}
	return s.deliver(command)
}

func (s *sim) deliverLate() {
	if len(s.inFlight) > 0 {
		i := s.IntN(len(s.inFlight))
		if s.deliver(s.inFlight[i]); !s.oneIn(3) {
			s.inFlight = slices.Delete(s.inFlight, i, i+1)
		}
	}
}

func (s *sim) settleSome() {
	command := oneOf(s, s.log...).command
	if len(s.inFlight) > 0 && s.oneIn(2) {
		command = oneOf(s, s.inFlight...)
	}
	if t := s.open[s.drawTransaction()]; t != nil && t.waiting != nil {
		command = t.waiting
	}
	if command.Request != nil {
		s.send(&pb.Command{Request: command.Request, Op: &pb.Command_Settle{Settle: &pb.Settle{}}})
	}
}

func (s *sim) newID() *varvepb.RequestId {
	s.serial++
	return &varvepb.RequestId{BirthMs: s.nowMs, Nonce: fmt.Appendf(nil, "%0*d", requests.NonceBytes, s.serial)}
}

func (s *sim) drawFolder() string { return oneOf(s, "", "a/", "a/", "a/s/", "b/", "b/", "c/") }

// drawPath often takes one that is in the tree.
func (s *sim) drawPath(tree files) string {
	if len(tree) > 0 && s.oneIn(2) {
		return oneOf(s, keysOf(tree)...)
	}
	return oneOf(s, s.paths...)
}

// drawRef is mostly of a version that is retained, or has only just expired.
func (s *sim) drawRef() string {
	switch {
	case len(s.snapshotsOf(false)) > 0 && s.oneIn(3):
		return oneOf(s, s.snapshotsOf(false)...)
	case s.oneIn(6):
		return names.VersionRef(s.Uint64N(s.newest() + 2))
	}
	return names.VersionRef(s.oldest + s.Uint64N(s.newest()-s.oldest+1))
}

// drawTransaction is "" if there has been none.
func (s *sim) drawTransaction() string {
	switch {
	case len(s.ended) > 0 && s.oneIn(12):
		return oneOf(s, keysOf(s.ended)...)
	case len(s.open) > 0:
		return oneOf(s, keysOf(s.open)...)
	}
	return ""
}

func (s *sim) drawBlock() *blockpb.Block { return simBlock(s.IntN(s.blocks)) }

// simBlock gives one in four the size from which auto stripes it.
func simBlock(n int) *blockpb.Block {
	b := &blockpb.Block{Sha256: bytes.Repeat([]byte{byte(n)}, sha256.Size), Size: uint32(1 + 3*n)}
	if n%4 == 3 {
		b.Size = minBlockBytes
	}
	return b
}

func (s *sim) drawChange(tree files) *pb.Change {
	change := &varvepb.Change{Path: s.drawPath(tree)}
	c, from, missingOK, kind := &pb.Change{Change: change}, s.drawPath(tree), s.oneIn(2), s.IntN(16)
	if change.Recursive = kind >= 13 || len(tree) > maxFilesInSim; change.Recursive {
		change.Path, from = s.drawFolder(), s.drawFolder()
	}
	switch {
	case len(tree) > maxFilesInSim || kind >= 8 && kind <= 10 || kind == 13:
		change.Op = &varvepb.Change_Delete{Delete: &varvepb.Delete{MissingOk: missingOK}}
	case kind < 8:
		put := &varvepb.Put{ContentType: oneOf(s, "", "", "text/plain"), Metadata: oneOf(s, nil, nil, map[string]string{"k": "v"})}
		change.Op = &varvepb.Change_Put{Put: put}
		for range oneOf(s, 0, 1, 1, 1, 2, 3) {
			c.Blocks = append(c.Blocks, s.drawBlock())
		}
	case kind == 15:
		change.Op = &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: s.drawSource()}}
	default:
		copied := &varvepb.Copy{From: from, Move: s.oneIn(2), MissingOk: missingOK}
		if change.Op = (&varvepb.Change_Copy{Copy: copied}); !copied.Move && s.oneIn(2) {
			copied.FromRef = s.drawSource()
		}
	}
	s.maybeFromFolder(change)
	if s.oneIn(6) {
		change.IfVersion = new(oneOf(s, tree[change.Path].at()%uncommitted, tree[change.Path].at()%uncommitted, 0, s.newest()))
		if CheckChange(change) != nil {
			change.IfVersion = nil
		}
	}
	return c
}

// withoutDoorHeaders is for changes that may go into a plain commit. The S3 door takes no idempotency key, and its names for calls take in the headers.
func withoutDoorHeaders(changes []*pb.Change) (bare []*pb.Change) {
	for _, change := range changes {
		if change.Object != nil {
			change = change.CloneVT()
			change.Object = nil
		}
		bare = append(bare, change)
	}
	return bare
}

// drawChanges sometimes repeats an earlier request's, as a job that runs again would.
func (s *sim) drawChanges(tree files) (changes []*pb.Change) {
	if earlier := s.log[len(s.log)-1-s.IntN(min(len(s.log), 12))].command.GetCommit().GetChanges(); len(earlier) > 0 && len(earlier) < schema.MaxPieceChanges && s.oneIn(3) {
		return withoutDoorHeaders(earlier)
	}
	for range oneOf(s, 1, 1, 1, 2, 2, 3, 5) {
		change := s.drawChange(tree)
		if s.oneIn(8) || !slices.ContainsFunc(changes, func(c *pb.Change) bool { return c.Change.Path == change.Change.Path }) {
			changes = append(changes, change)
		}
	}
	return changes
}

func (s *sim) drawOptions(changes []*pb.Change) *varvepb.CommitOptions {
	options := &varvepb.CommitOptions{Message: fmt.Sprint("m", s.serial), Author: oneOf(s, "", "ada")}
	if s.oneIn(3) {
		options.IdempotencyKey = fmt.Sprintf("%.1x", sha256.Sum256([]byte(spellOut(changes))))
	} else if s.oneIn(12) {
		options.IdempotencyKey = "shared"
	}
	if s.oneIn(10) {
		options.IfHead = new(oneOf(s, s.newest(), s.newest(), s.newest()+1))
	}
	return options
}

// uploadFor writes the blocks of changes to the disks. It skips some, mostly those that the namespace has.
func (s *sim) uploadFor(changes []*pb.Change) *pb.Commit {
	commit := &pb.Commit{Changes: changes, Protection: oneOf(s, "", "", block.Replicated, block.Erasure)}
	var blocks []*blockpb.Block
	for _, change := range changes {
		for _, b := range change.Blocks {
			if skip := s.oneIn(40) || s.packHolding(b) != nil && s.oneIn(4); !skip {
				blocks = append(blocks, b)
			}
		}
	}
	protection := commit.Protection
	if s.oneIn(30) {
		protection = oneOf(s, block.Replicated, block.Erasure)
	}
	commit.Packs = s.writePacks(blocks, func(b *blockpb.Block) *block.Scheme { return simScheme(protection, b) })
	return commit
}

// publish sends a commit as a gateway would: again with new packs after a refusal, and as an implicit transaction if it is too large.
func (s *sim) publish(commit *pb.Commit) {
	id := s.newID()
	result := s.send(&pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}})
	if len(result.GetRefusals()) > 0 {
		commit = commit.CloneVT()
		for _, refusal := range result.Refusals {
			commit.Packs[refusal.Pack] = s.writePack(commit.Packs[refusal.Pack].Blocks, refusal.Scheme)
		}
		result = s.send(&pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}})
	}
	if result.GetSourceChanged() {
		commit = commit.CloneVT()
		commit.AskedHead, commit.AskedStamp = nil, nil
		result = s.send(&pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}})
	}
	if result.GetTooLarge() && len(s.open) < maxOpenInSim {
		piece := commit.CloneVT()
		piece.Options, piece.Transaction = nil, s.deliver(s.beginning(pb.Transaction_KIND_IMPLICIT)).Outcome.Transaction
		s.publish(piece)
		s.send(&pb.Command{Request: id, Op: &pb.Command_CommitTransaction{
			CommitTransaction: &pb.CommitTransaction{Transaction: piece.Transaction, Options: commit.Options},
		}})
		s.reached["spill after too large"] = true
	}
}

func (s *sim) commitSome() { s.write("", s.drawChanges(s.history[s.newest()].files)...) }

func (s *sim) beginning(kind pb.Transaction_Kind) *pb.Command {
	begin := &pb.Begin{Kind: kind, LifeMs: oneOf[uint64](s, 1000, 60_000, 3600_000, 3600_000, 30*dayMs), Author: oneOf(s, "", "bo"), Salt: s.Uint64()}
	begin.ExactConditions = kind == pb.Transaction_KIND_IMPLICIT && s.index()%4 != 0 // The rest are as in an older log.
	if kind == pb.Transaction_KIND_READ_ONLY {
		begin.Ref = s.drawRef()
	}
	command := &pb.Command{Op: &pb.Command_Begin{Begin: begin}}
	if kind == pb.Transaction_KIND_LONG {
		command.Request = s.newID()
	}
	return command
}

func (s *sim) beginSome() {
	if len(s.open) < maxOpenInSim {
		s.send(s.beginning(oneOf(s, pb.Transaction_KIND_LONG, pb.Transaction_KIND_LONG, pb.Transaction_KIND_LONG,
			pb.Transaction_KIND_IMPLICIT, pb.Transaction_KIND_IMPLICIT, pb.Transaction_KIND_READ_ONLY)))
	}
}

func (s *sim) writeSome() {
	ref, tree := s.drawTransaction(), files{}
	if ref == "" {
		s.beginSome()
		return
	}
	if t := s.open[ref]; t != nil {
		tree = s.seenBy(t)
	}
	s.write(ref, s.drawChanges(tree)...)
}

// write commits changes, or with a ref writes them to that transaction, at times with their packs ahead.
func (s *sim) write(ref string, changes ...*pb.Change) {
	commit := s.uploadFor(changes)
	if commit.Transaction = ref; ref == "" {
		commit.Options = s.drawOptions(changes)
	} else if len(commit.Packs) > 0 && s.oneIn(6) {
		s.publish(&pb.Commit{Transaction: ref, Packs: commit.Packs, Protection: commit.Protection})
		commit.Packs = nil
	}
	commit.Awaited = ref != "" && s.index()%2 == 0 // The rest are as in an older log.
	s.publish(commit)
}

func (s *sim) commitSomeTransaction() {
	ref := s.drawTransaction()
	if t := s.open[ref]; ref == "" || t != nil && len(t.changes) == 0 && !s.oneIn(4) {
		s.writeSome()
	} else {
		s.commitTransaction(ref)
	}
}

func (s *sim) commitTransaction(ref string) {
	var changes []*pb.Change
	if t := s.open[ref]; t != nil {
		changes = t.changes
	}
	s.send(&pb.Command{Request: s.newID(), Op: &pb.Command_CommitTransaction{
		CommitTransaction: &pb.CommitTransaction{
			Transaction: ref, BranchId: s.branchID(ref), Options: s.drawOptions(changes), OnConflict: oneOf(s, "", "", ours, theirs),
		},
	}})
}

func aborting(ref string) *pb.Command {
	return &pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: ref}}}
}

func (s *sim) abortingOwn(ref string) *pb.Command {
	command := aborting(ref)
	command.GetAbort().BranchId = s.branchID(ref)
	return command
}

func (s *sim) renewOrAbort() {
	if ref := s.drawTransaction(); ref != "" {
		s.send(oneOf(s, s.abortingOwn(ref), s.abortingOwn(ref), &pb.Command{Op: &pb.Command_Renew{Renew: &pb.Renew{Transaction: ref}}}))
	}
}

func (s *sim) advanceOnce() {
	s.answerSome()
	s.deliver(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
}

func (s *sim) advanceSome() {
	for range oneOf(s, 1, 1, 2, 3) {
		s.advanceOnce()
	}
}

func (s *sim) removingSnapshot(name string) *pb.Command {
	return &pb.Command{Request: s.newID(), Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: name}}}
}

func (s *sim) snapshotSome() {
	name := fmt.Sprint("paper-", s.IntN(30))
	if len(s.snapshots) > 0 && s.oneIn(3) {
		s.send(s.removingSnapshot(oneOf(s, append(keysOf(s.snapshots), name)...)))
		return
	}
	s.send(&pb.Command{Request: s.newID(), Op: &pb.Command_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Name: name, Ref: oneOf(s, "", s.drawRef())}}})
}

func (s *sim) retaining(versions, forMs, keysForMs uint64) *pb.Command {
	settings := &varvepb.Settings{KeepVersions: &versions, KeepForMs: &forMs, KeepKeysForMs: &keysForMs}
	if s.thinning != nil {
		settings.KeepHourlyMs, settings.KeepDailyMs = new(uint64), new(uint64)
	}
	return &pb.Command{Request: s.newID(), Op: &pb.Command_Configure{Configure: settings}}
}

func (s *sim) configure() {
	command := s.retaining(oneOf[uint64](s, 0, 1, 1, 1, 2, 5), oneOf[uint64](s, 0, 0, 0, 1000, 30_000), oneOf[uint64](s, 0, 0, 5000))
	s.drawThinning(command.GetConfigure())
	s.send(command)
}

func (s *sim) passSomeTime() {
	s.nowMs += oneOf[uint64](s, 1, 1, 499, 500, 500, 1000, 5000, 16_000, 30_000, 100_000)
}

func (s *sim) endSomeLease() {
	if open := s.machine.leases.Open; len(open) > 0 {
		id := oneOf(s, keysOf(open)...)
		s.send(&pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: id, RenewalsSeen: oneOf(s, nil, new(open[id].Renewals))}}})
	}
}
