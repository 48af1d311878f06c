package namespace

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// deliver applies any command at any time, judges the result, and brings the model up to date.
func (s *sim) deliver(command *pb.Command) (result *pb.Result) {
	if s.dress(command); command.Request != nil {
		result = s.judgeRequest(command)
		// An implicit transaction is offered once, whatever the answer.
		if t := s.open[command.GetCommitTransaction().GetTransaction()]; t != nil && t.kind == pb.Transaction_KIND_IMPLICIT && t.waiting == nil {
			s.finish(t, ending{})
		}
	} else {
		result = s.judgeCommand(command)
	}
	for _, ref := range keysOf(s.open) {
		s.observeNewer(s.open[ref])
		s.observe(s.open[ref])
	}
	s.observeThinning()
	s.observeExpiry(command)
	s.checkHeader()
	if s.oneIn(3) {
		s.endBatch()
	}
	if result.GetSeekFrom() != "" {
		command = command.CloneVT()
		command.GetCommit().SeekFrom = result.SeekFrom
		if commit := command.GetCommit(); s.watches() {
			commit.SeekVersion, s.reached["search remembers its version"] = cmp.Or(commit.SeekVersion, &result.SeekVersion), true
		}
		return s.deliver(command)
	}
	return result
}

// judgeRequest holds the machine to rule 9: one answer for each request, or else no answer.
func (s *sim) judgeRequest(command *pb.Command) *pb.Result {
	id := command.Request
	first, old := s.outcomes[string(id.Nonce)], id.BirthMs+requests.OutcomeLifeMs < s.nowMs
	for _, t := range s.open {
		if t.waiting != nil && alike(t.waiting.Request, id) || t.writing != nil && alike(t.writing.Request, id) {
			return wantInProgress(s.apply(command), errs.Unknown)
		}
	}
	if first == nil && old && s.member == nil {
		// Whether the floor has passed it is up to the machine, which decides as it learns the time.
		s.deliver(&pb.Command{Op: &pb.Command_TellStores{TellStores: &pb.TellStores{}}})
	}
	if first == nil && id.BirthMs >= s.machine.header.FloorMs {
		result := s.judgeCommand(command)
		if result.Error == nil || result.Error.Settled {
			s.outcomes[string(id.Nonce)] = result
		} else if len(result.Refusals) == 0 && !result.TooLarge && !result.SourceChanged && !result.Error.InProgress && !result.Error.SendBytes {
			breakf("%v is not settled", result)
		}
		return result
	}
	result := s.apply(command)
	switch {
	case old && result.Error.GetStaleRequest() && result.Error.Code == errs.Unknown:
		s.reached["request forgotten"] = true
	case first != nil && endingOf(result) == endingOf(first) && result.Outcome.GetTransaction() == first.Outcome.GetTransaction():
		s.reached["request repeated"] = true
	default:
		breakf("a request got %v, and at first %v", result, first)
	}
	return result
}

func (s *sim) judgeCommand(command *pb.Command) *pb.Result {
	switch op := command.Op.(type) {
	case *pb.Command_Commit:
		if op.Commit.Transaction != "" {
			return s.judgeWrite(command)
		}
		return s.judgeCommit(command)
	case *pb.Command_Begin:
		return s.judgeBegin(command)
	case *pb.Command_CommitTransaction:
		return s.judgeCommitTransaction(command)
	case *pb.Command_Renew:
		if s.use(op.Renew.Transaction) == nil {
			return wantEnding(s.apply(command), ending{code: errs.NotFound})
		}
	case *pb.Command_Abort:
		return s.judgeAbort(command)
	case *pb.Command_Settle:
		return wantEnding(s.apply(command), ending{code: errs.Unavailable})
	case *pb.Command_CreateSnapshot, *pb.Command_DeleteSnapshot:
		return s.checkSaidRemoved(command, wantEnding(s.apply(command), s.changeSnapshots(command)))
	case *pb.Command_Configure:
		s.keepVersions, s.keepForMs, s.keepKeysForMs = *op.Configure.KeepVersions, *op.Configure.KeepForMs, *op.Configure.KeepKeysForMs
		s.configuredAt = s.index() + 1
		if s.thinning != nil {
			s.thinning.hourlyMs, s.thinning.dailyMs = *op.Configure.KeepHourlyMs, *op.Configure.KeepDailyMs
		}
		return wantEnding(s.apply(command), ending{version: s.newest()})
	case *pb.Command_Reserve:
		s.gatewayLeases[s.index()+1] = true
	case *pb.Command_EndLease:
		s.noteEndLease(op.EndLease)
	case *pb.Command_TellStores:
		for _, store := range op.TellStores.Stores {
			if store.Epoch > s.nodes[store.Node].GetEpoch() {
				s.nodes[store.Node] = store
			}
		}
	case *pb.Command_Verification:
		return s.judgeVerification(command)
	case *pb.Command_Batch:
		return s.judgeBatch(command)
	case *pb.Command_Swap:
		return s.judgeSwap(command)
	case *pb.Command_Repair:
		return s.judgeRepair(command)
	}
	return wantEnding(s.apply(command), ending{})
}

func endingOf(result *pb.Result) ending {
	return ending{version: result.Outcome.GetVersion(), code: result.Error.GetCode()}
}

func wantEnding(result *pb.Result, want ending) *pb.Result {
	if endingOf(result) != want {
		breakf("got %v, want %+v", result, want)
	}
	return result
}

func wantInProgress(result *pb.Result, code string) *pb.Result {
	if !result.Error.GetInProgress() || result.Error.Code != code || result.Error.Settled {
		breakf("got %v, want %s and in progress", result, code)
	}
	return result
}

func (s *sim) changeSnapshots(command *pb.Command) ending {
	if name := command.GetDeleteSnapshot().GetName(); name != "" {
		version, found := s.snapshots[name]
		if s.lives[name] != nil {
			return ending{code: errs.Invalid}
		} else if !found {
			return ending{code: errs.NotFound}
		}
		delete(s.snapshots, name)
		s.removedSnapshots[name] = version
		return ending{version: version}
	}
	create := command.GetCreateSnapshot()
	if create.Folder != "" {
		return s.createFolderSnapshot(create)
	}
	version, found := s.versionOf(create.Ref)
	if named, taken := s.snapshots[create.Name]; taken && found && named == version {
		s.reached["snapshot made again"] = true
		return ending{version: version}
	}
	if s.isSnapshotsName(create.Name) || s.lives[create.Name] != nil {
		s.reachIf(s.lives[create.Name] != nil, "name refused to a snapshot")
		return ending{code: errs.Conflict}
	}
	if !found {
		return ending{code: errs.NotFound}
	}
	s.snapshots[create.Name] = version
	return ending{version: version}
}

func (s *sim) noteEndLease(end *pb.EndLease) {
	if end.RenewalsSeen != nil && *end.RenewalsSeen != s.machine.leases.Open[end.Lease].GetRenewals() {
		return
	}
	delete(s.gatewayLeases, end.Lease)
	for _, t := range s.open {
		if t.lease == end.Lease {
			s.expireIfIdle(t)
		}
	}
}

func (s *sim) judgeCommit(command *pb.Command) *pb.Result {
	commit := command.GetCommit()
	if version, found := s.repeatedCall(commit); found {
		return s.wantDecidedEarly(s.apply(command), ending{version: version})
	}
	if want, decided := s.decidedEarly(commit.Options, spellOut(commit.Changes)); decided {
		return s.wantDecidedEarly(s.apply(command), want)
	}
	p := planner{model: s.model, tree: s.history[s.newest()].files, edits: edits{}, faults: faults{}, protection: commit.Protection}
	for _, change := range commit.Changes {
		p.add(change)
	}
	if len(p.edits) == 0 && !slices.ContainsFunc(commit.Changes, restores) {
		p.faults.add(errs.NotFound)
	}
	gate, folding := s.foreseeGate(commit, nil), s.machine.header.StagedCommit.GetVersion() != 0
	switch result := s.apply(command); {
	case result.TooLarge && s.mayBeLarge(commit):
		return result
	case p.faults.certain():
		if !p.faults.has(result.Error.GetCode()) {
			breakf("got %v, want one of %v", result, p.faults)
		}
		return result
	case result.Error.GetInProgress() && s.mayHoldUp(p.edits):
		return wantInProgress(result, errs.Overloaded)
	case s.turnedBack(commit, result), s.turnedAway(gate, result):
		return result
	default:
		s.checkAsked(command, p.edits)
		s.makeVersion(p.edits, commit.Options, spellOut(commit.Changes), commit.Options.GetAuthor())
		s.noteCall(commit)
		s.reachIf(folding, "commit beside a fold")
		return wantEnding(result, ending{version: s.newest()})
	}
}

func (s *sim) wantDecidedEarly(result *pb.Result, want ending) *pb.Result {
	if wantEnding(result, want); result.Outcome != nil && !result.Outcome.Replayed {
		breakf("%v is not marked as a replay", result)
	}
	s.reachIf(result.Outcome != nil, "key replayed")
	return result
}

func (s *sim) reachIf(reached bool, path string) {
	if reached {
		s.reached[path] = true
	}
}

// mayBeLarge reports whether the machine may find a commit too large for one entry. At the real size of a piece, none is.
func (s *sim) mayBeLarge(commit *pb.Commit) bool {
	return s.pieceWork < pieceWork && slices.ContainsFunc(commit.Changes, func(c *pb.Change) bool { return c.Change.Recursive })
}

// gateForecast is what rules 2 to 4 say of a commit's bytes.
type gateForecast struct {
	skips, mustSendBytes, mustRefuse, mayRefuse bool
	// outdone are the uploaded blocks that have a whole and stronger copy. No commit may rest on that in their stead.
	outdone []string
}

func (s *sim) foreseeGate(commit *pb.Commit, held map[string]bool) (g gateForecast) {
	if s.member != nil {
		return s.member.gate
	}
	uploaded := map[string]bool{}
	for _, pack := range commit.Packs {
		g.mustRefuse = g.mustRefuse || !s.gatewayLeases[pack.Id.Lease] || !s.isWhole(pack) || s.batch.Get(schema.PackKey(pack.Id), &pb.Pack{})
		for _, b := range pack.Blocks {
			uploaded[string(b.Sha256)] = true
			old, owed := s.packHolding(b), simScheme(commit.Protection, b)
			g.mustRefuse = g.mustRefuse || pack.Scheme.Parity < owed.Parity
			if old != nil && s.isWhole(old) && old.Scheme.Parity > pack.Scheme.Parity {
				g.outdone = append(g.outdone, string(b.Sha256))
			}
			s.reachIf(pack.Scheme.Parity < owed.Parity, "pack too weak")
			// Its gateway may have followed older settings, or it would replace a degraded copy that may have been asked to be stronger.
			g.mayRefuse = g.mayRefuse || !alike(pack.Scheme, owed) && pack.Id.Lease < s.configuredAt ||
				old != nil && !s.isWhole(old) && old.Scheme.Parity > pack.Scheme.Parity
		}
	}
	for _, change := range commit.Changes {
		for _, b := range change.Blocks {
			if !uploaded[string(b.Sha256)] {
				old := s.packHolding(b)
				strong := old != nil && old.Scheme.Parity >= simScheme(commit.Protection, b).Parity
				if strong && commit.Protection == "" && old.Scheme.Data == 1 && old.Scheme.Parity <= 2 {
					strong = blocks.ReadPack(&s.batch.Reader, old.Id).RecodableMs != 0 // Under auto, copies must be on their way to a stripe.
				}
				g.skips, g.mustSendBytes = true, g.mustSendBytes || !strong || !s.isWhole(old) && !held[string(b.Sha256)]
			}
		}
	}
	return g
}

// turnedAway reports whether the gate said no, which it must have had reason to, as to say yes.
func (s *sim) turnedAway(g gateForecast, result *pb.Result) bool {
	sendBytes, refused := result.Error.GetSendBytes(), len(result.Refusals) > 0
	g.mustRefuse = g.mustRefuse || len(g.outdone) > 0
	if sendBytes != g.mustSendBytes || !sendBytes && refused != g.mustRefuse && !(refused && g.mayRefuse) {
		breakf("got %v from the gate, want %+v", result, g)
	}
	s.reachIf(sendBytes, "skip refused")
	s.reachIf(refused, "pack refused")
	s.reachIf(g.skips && result.Error == nil, "upload skipped")
	return sendBytes || refused
}

// judgeSwap wants each block moved if it still lay where it was read, in a pack no stronger, and else left.
func (s *sim) judgeSwap(command *pb.Command) *pb.Result {
	swap, want := command.GetSwap(), map[*blockpb.Block]*blockpb.PackId{}
	var blocks []*blockpb.Block
	var gate gateForecast
	for _, pack := range swap.Packs {
		gate.mustRefuse = gate.mustRefuse || !s.gatewayLeases[pack.Id.Lease] || !s.isWhole(pack) || s.batch.Get(schema.PackKey(pack.Id), &pb.Pack{})
		for _, b := range pack.Blocks {
			old := s.packHolding(b)
			if want[b] = old.GetId(); old != nil && alike(old.Id, swap.From[len(blocks)]) && old.Scheme.Parity <= pack.Scheme.Parity {
				want[b] = pack.Id
			}
			blocks = append(blocks, b)
		}
	}
	awaited := slices.Clone(s.machine.header.StagedCommit.GetMend())
	mending, result := len(awaited) > 0, s.apply(command)
	if s.turnedAway(gate, result) {
		return result
	}
	s.renewTimeout(awaited, swap.From...)
	for i, b := range blocks {
		// If the same entry has collected the block, reads will tell whether it was needed.
		if got := s.packHolding(b).GetId(); !alike(got, want[b]) && (got != nil || !s.mayCollect) {
			breakf("after a swap block %x is in pack %v, want %v", b.Sha256[0], got, want[b])
		}
		moved := slices.ContainsFunc(swap.Packs, func(pack *blockpb.Pack) bool { return pack.Id == want[b] })
		s.reachIf(moved, "swap moved")
		s.reachIf(moved && mending, "staged commit mended")
		s.reachIf(!moved && !alike(swap.From[i], want[b]), "swap stale")
	}
	return wantEnding(result, ending{})
}

// observeExpiry lets the machine expire versions and keys when it likes, but never early. Only while
// collection is behind, or after a wait, may an entry other than Advance expire a version.
func (s *sim) observeExpiry(command *pb.Command) {
	if oldest := s.machine.header.Oldest; oldest != s.oldest {
		if command.GetAdvance() == nil && !s.mayCollect {
			breakf("versions have expired beside a command, and collection was neither behind nor had waited")
		}
		s.reachIf(command.GetAdvance() == nil, "expiry beside a command")
		if oldest < s.oldest || oldest > s.mustKeepFrom() {
			breakf("the oldest version went from %d to %d, and %d must be kept", s.oldest, oldest, s.mustKeepFrom())
		}
		s.oldest = oldest
	}
	for key, used := range s.keys {
		if s.keepKeysForMs != 0 && s.nowMs-used.usedMs >= s.keepKeysForMs && !s.batch.Get(schema.TextKey(schema.Keys, key), &pb.Key{}) {
			delete(s.keys, key)
			s.reached["key forgotten"] = true
		}
	}
}

func (s *sim) checkHeader() {
	mustHold(s.machine.leases.CheckTotals())
	h, head, bytes := s.machine.header, s.history[s.newest()].files, uint64(0)
	for _, file := range head {
		bytes += file.size()
	}
	got := [...]uint64{h.Head, h.Files, h.Bytes, h.Snapshots, h.LoggedMs, uint64(len(s.machine.leases.Open))}
	want := [...]uint64{s.newest(), uint64(len(head)), bytes, uint64(len(s.snapshots)), s.nowMs, uint64(len(s.open) + len(s.gatewayLeases))}
	if got != want {
		breakf("head, files, bytes, snapshots, time and leases are %v, want %v", got, want)
	}
}

// outcomeOf finds what the log recorded for a request that had to wait.
func (s *sim) outcomeOf(id *varvepb.RequestId) *pb.Result {
	reader := &Machine{header: s.machine.header, outcomes: requests.LoadOutcomes(&s.batch.Reader)}
	result := reader.newStep(&scratch{}, apply.Context{Rows: &s.batch.Reader}).requests.Recorded(id)
	if result == nil {
		breakf("a commit has stopped waiting, and has no outcome")
	}
	s.outcomes[string(id.Nonce)] = result
	return result
}

func authorOf(t *modelTxn, options *varvepb.CommitOptions) string {
	return cmp.Or(options.GetAuthor(), t.author)
}
