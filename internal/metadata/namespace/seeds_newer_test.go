package namespace

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// These histories also draw the fields that entries of format 2.10 lack: leaders that change, halve their pieces and run short of
// room; verification, and writes whose source changes on their way from it; sources such as ~1; and named calls.
// The other seeds draw none of this, so each of them stays the history that it has always been.
func TestRandomHistoriesWithTheFieldsOfFormat3(t *testing.T) {
	reached := runSeeds(t, func(s *sim) { s.newer = drawNewer(s) })
	if paused := reached["job paused"]; paused > 0 {
		t.Errorf("in %d seeds a job waited for room, though its trial sets that aside", paused)
	}
	for _, path := range []string{
		"vouched", "refused by the stores", "asked again when overtaken", "commit overtaken", "write overtaken", "call replayed",
		"repeat waits", "refused for room", "write refused for room", "said removed",
	} {
		if t.Logf("%8d  %s", reached[path], path); reached[path] == 0 && *seedCount >= seedsToReachAll && !t.Failed() {
			t.Errorf("no seed reached %q", path)
		}
	}
}

// A job with no trial has no room set aside, and pauses as every job of level 1 does. The model knows only the newest level.
func TestRandomHistoriesWithJobsThatPauseForRoom(t *testing.T) {
	reached := runSeeds(t, func(s *sim) {
		s.newer = drawNewer(s)
		s.newer.untried, s.newer.roomEnds = true, 20
	})
	if t.Logf("%8d  job paused", reached["job paused"]); reached["job paused"] == 0 && *seedCount >= 200 && !t.Failed() {
		t.Error("no job has paused")
	}
}

// These also draw what entries of format 3.10 lack: implicit transactions that watch their refs and wait for their twins, and searches
// that remember their version.
func TestRandomHistoriesWithTheFieldsOfFormat4(t *testing.T) {
	reached := runSeeds(t, func(s *sim) {
		s.newer = drawNewer(s)
		s.newer.watches = true
	})
	for _, path := range []string{"ref followed", "ref moved", "twin waits", "search remembers its version"} {
		if t.Logf("%8d  %s", reached[path], path); reached[path] == 0 && *seedCount >= seedsToReachAll && !t.Failed() {
			t.Errorf("no seed reached %q", path)
		}
	}
}

// In these every implicit transaction watches its copies, and so must publish no file about which the stores were not asked.
func TestSeededImplicitTransactionsThatWatchTheirCopies(t *testing.T) {
	runSeeds(t, func(s *sim) {
		s.newer = drawNewer(s)
		s.newer.watches, s.newer.watchesCopies = true, true
	})
}

// newer is what a seed needs in order to draw and judge those fields.
type newer struct {
	// Each happens at one entry in so many, or with 0 never.
	leaderChanges, roomEnds, halves int
	// watches is for the fields of seeds_sources_test.go.
	watches       bool
	watchesCopies bool
	// untried has nobody wait for the jobs of plain transactions, which then get no trial.
	untried bool

	clock, clockIndex uint64
	short             bool
	dressed           map[*pb.Command]bool
	// read has the files that a write would have put back when the stores were asked, by its nonce.
	read  map[string]files
	calls map[string]modelCall
	// words are by the commands that wait to commit.
	words map[*pb.Command]*word
	// undo has transactions as they were before the writes that wait for their jobs.
	undo map[*modelTxn]modelTxn
}

type modelCall struct {
	version uint64
	attempt *pb.Attempt
}

// word is what the stores have been asked about a waiting commit, and have said.
type word struct {
	read, refused             bool
	askedIndex, verifiedIndex uint64
	// putBack are the files that it would have put back when they were last asked.
	putBack files
}

func drawNewer(s *sim) *newer {
	return &newer{
		leaderChanges: oneOf(s, 0, 20, 100), roomEnds: oneOf(s, 0, 0, 20, 60), halves: oneOf(s, 0, 1, 3),
		dressed: map[*pb.Command]bool{}, read: map[string]files{}, calls: map[string]modelCall{}, words: map[*pb.Command]*word{}, undo: map[*modelTxn]modelTxn{},
	}
}

func (s *sim) atTimes(n int) bool { return n > 0 && s.oneIn(n) }

// stampNewer does what a leader does to an entry.
func (s *sim) stampNewer(entry *pb.Entry) {
	n := s.newer
	if n == nil {
		return
	}
	if s.atTimes(n.leaderChanges) {
		n.clock, n.clockIndex = n.clock+1, s.index()
	}
	if n.short {
		n.short = !s.oneIn(5)
	} else {
		n.short = s.atTimes(n.roomEnds) || n.roomEnds > 0 && len(s.machine.header.Working) > 0 && s.oneIn(8)
	}
	if s.atTimes(n.halves) {
		entry.Halvings = s.Uint32N(MaxHalvings + 2)
	}
	entry.Clock, entry.SeenIndex, entry.ShortOfRoom = n.clock, s.index(), n.short
}

// dress does what a gateway does to a command, once, and before any delay.
func (s *sim) dress(command *pb.Command) {
	n := s.newer
	if n == nil || n.dressed[command] {
		return
	}
	n.dressed[command] = true
	switch op := command.Op.(type) {
	case *pb.Command_Begin:
		op.Begin.Holder = oneOf(s, "", "ada", "bo")
		if n.watches && op.Begin.Kind == pb.Transaction_KIND_IMPLICIT {
			op.Begin.ExactConditions, op.Begin.WatchesSources, op.Begin.WaitsForTwins = true, true, true
		}
	case *pb.Command_DeleteSnapshot:
		op.DeleteSnapshot.SayRemoved = !s.oneIn(4)
	case *pb.Command_CommitTransaction:
		op.CommitTransaction.AskAgain = !s.oneIn(8)
		op.CommitTransaction.Unread = op.CommitTransaction.AskAgain && s.oneIn(3)
	case *pb.Command_Commit:
		// Only a waiter can be told that its job has found no room.
		commit := op.Commit
		commit.Awaited = commit.Transaction != "" && !(n.untried && s.open[commit.Transaction].isPlain())
		if n.watchesCopies && s.open[commit.Transaction].isImplicit() {
			commit.CopiesHead = new(s.newest())
		}
		if commit.Transaction == "" && !slices.ContainsFunc(commit.Changes, recursive) && len(commit.Call) == 0 && s.oneIn(3) {
			commit.Call = []byte{oneOf[byte](s, 1, 2)}
			commit.Attempt = oneOf(s, nil, &pb.Attempt{First: true}, &pb.Attempt{First: true, ResentAs: "today"}, &pb.Attempt{Reply: []byte{1}})
		}
		if _, again := n.read[string(command.Request.Nonce)]; !again {
			s.askStores(command)
		}
	}
}

func (s *sim) askStores(command *pb.Command) {
	commit := command.GetCommit()
	p, t := planner{model: s.model, tree: s.history[s.newest()].files, edits: edits{}, faults: faults{}}, s.open[commit.Transaction]
	putsBack := slices.ContainsFunc(commit.Changes, restores)
	if commit.Transaction != "" && (t == nil || t.kind != pb.Transaction_KIND_LONG || t.busy) {
		return
	}
	if putsBack && t == nil || slices.ContainsFunc(commit.Changes, slidesInSim) || t != nil && slices.ContainsFunc(commit.Changes, followsHead) {
		commit.AskedHead = new(s.newest())
	}
	if putsBack && t != nil {
		p.tree, commit.AskedStamp = s.seenBy(t), Stamp(s.machine.leases.Open[t.lease])
	}
	for _, change := range commit.Changes {
		p.add(change)
	}
	// A source that is not there yet is for the gateway to refuse.
	if putsBack && !p.faults.certain() {
		s.newer.read[string(command.Request.Nonce)] = putBackBy(p.edits)
	}
}

func slidesInSim(c *pb.Change) bool {
	return strings.HasPrefix(sourceRef(c.Change), "~") && sourceRef(c.Change) != "~0"
}

// countBack is versionOf for a ref such as ~1.
func (m *model) countBack(ref string) (version uint64, found bool) {
	back, err := strconv.ParseUint(ref[1:], 10, 64)
	mustHold(err)
	return m.newest() - back, back <= m.newest() && m.retained(m.newest()-back)
}

// drawSource is drawRef for a change.
func (s *sim) drawSource() string {
	if s.watches() && s.oneIn(4) {
		return "~0"
	}
	if s.newer != nil && s.oneIn(3) {
		return fmt.Sprint("~", 1+s.IntN(3))
	}
	return s.drawRef()
}

func putBackBy(all edits) files {
	putBack := files{}
	for path, e := range all {
		if e.restored && e.file != nil {
			putBack[path] = e.file
		}
	}
	return putBack
}

func wantRead(putBack, read files) {
	for _, path := range keysOf(putBack) {
		if !putBack[path].equals(read[path]) {
			breakf("%q is put back, and the stores were asked only about %v", path, keysOf(read))
		}
	}
}

// turnedBack reports whether a write's source has changed, which takes another that came after its verification.
func (s *sim) turnedBack(commit *pb.Commit, result *pb.Result) bool {
	if !result.SourceChanged {
		return false
	}
	t := s.open[commit.Transaction]
	written := len(commit.AskedStamp) > 0 && !slices.Equal(commit.AskedStamp, Stamp(s.machine.leases.Open[t.lease]))
	if result.Error.GetCode() != errs.Unavailable || result.Error.Settled || !written && (commit.AskedHead == nil || *commit.AskedHead == s.newest()) {
		breakf("got %v, and nothing has overtaken it", result)
	}
	s.reachIf(t == nil, "commit overtaken")
	s.reachIf(t != nil, "write overtaken")
	return true
}

// checkAsked is for a write that is taken, before the model has it.
func (s *sim) checkAsked(command *pb.Command, all edits) {
	commit := command.GetCommit()
	if s.newer == nil || s.open[commit.Transaction].isImplicit() {
		return
	}
	if commit.AskedHead != nil && *commit.AskedHead != s.newest() && slices.ContainsFunc(commit.Changes, slidesInSim) {
		breakf("its source has slid since the stores were asked, at version %d", *commit.AskedHead)
	}
	if read, asked := s.newer.read[string(command.Request.Nonce)]; asked && (commit.AskedHead != nil || len(commit.AskedStamp) > 0) {
		wantRead(putBackBy(all), read)
	}
}

func (t *modelTxn) isImplicit() bool { return t != nil && t.kind == pb.Transaction_KIND_IMPLICIT }

func (t *modelTxn) isPlain() bool { return t != nil && t.kind == pb.Transaction_KIND_LONG && !t.branch }

func callOf(commit *pb.Commit) string {
	if len(commit.Attempt.GetReply()) > 0 {
		return string(commit.Call)
	}
	return string(commit.Call) + " " + spellOut(commit.Changes)
}

// repeatedCall returns the version of a call that a commit repeats. One is kept through its hour and the next.
func (s *sim) repeatedCall(commit *pb.Commit) (version uint64, found bool) {
	if len(commit.Call) == 0 {
		return 0, false
	}
	now := s.nowMs / requests.CallSpanMs
	for span := max(now, 1) - 1; span <= now; span++ {
		done, made := s.newer.calls[fmt.Sprint(span, callOf(commit))]
		bothFirst := commit.Attempt.GetFirst() && done.attempt.GetFirst()
		if made && (!bothFirst || commit.Attempt.ResentAs != "" && commit.Attempt.ResentAs == done.attempt.ResentAs) {
			s.reached["call replayed"] = true
			return done.version, true
		}
	}
	return 0, false
}

func (s *sim) noteCall(commit *pb.Commit) {
	if len(commit.Call) > 0 {
		s.newer.calls[fmt.Sprint(s.nowMs/requests.CallSpanMs, callOf(commit))] = modelCall{version: s.newest(), attempt: commit.Attempt}
	}
}

// answerSome has the leader bring the stores' word. It may come late, or twice.
func (s *sim) answerSome() {
	if s.newer == nil || !s.machine.Progress().Asking || s.oneIn(3) {
		return
	}
	s.endBatch()
	for _, q := range VerifyRequests(&s.batch.Reader) {
		verification := &pb.Verification{Lease: q.Lease, AskedIndex: q.AskedIndex}
		if s.oneIn(10) {
			verification.Unconfirmed = errs.New(errs.Damaged, "the stores lack it")
		}
		s.send(&pb.Command{Op: &pb.Command_Verification{Verification: verification}})
	}
}

// judgeVerification looks first at the commit that it is for, since the same entry may go on to publish the next.
func (s *sim) judgeVerification(command *pb.Command) *pb.Result {
	var refused *modelTxn
	verification := command.GetVerification()
	for _, t := range s.open {
		if t.lease != verification.Lease || t.waiting == nil {
			continue
		}
		w := s.wordOn(t.waiting)
		first := t.waiting.GetCommitTransaction().Unread && !w.read && s.log[verification.AskedIndex-1].command == t.waiting
		second := w.askedIndex == verification.AskedIndex && w.verifiedIndex == 0
		w.refused, w.read = (first || second) && verification.Unconfirmed != nil, w.read || first
		if second {
			w.verifiedIndex = s.index() + 1
		}
		if w.refused {
			refused = t
		}
	}
	result := wantEnding(s.apply(command), ending{})
	if refused != nil {
		if s.observe(refused); refused.waiting != nil {
			breakf("%s still waits, although the stores have not found its bytes", refused.ref)
		}
	}
	return result
}

func (s *sim) wordOn(waiting *pb.Command) *word {
	if s.newer.words[waiting] == nil {
		s.newer.words[waiting] = &word{}
	}
	return s.newer.words[waiting]
}

// wouldPutBack returns the old files that a transaction's commit would publish just now, and that depend on the head.
func (s *sim) wouldPutBack(t *modelTxn, onConflict string) files {
	if t.isImplicit() && !s.newer.watchesCopies {
		return putBackBy(s.asOneCommit(t, s.newest()).edits)
	}
	putBack := files{}
	if t.isImplicit() {
		for path, e := range s.asOneCommit(t, s.newest()).edits {
			if e.file != nil {
				putBack[path] = e.file
			}
		}
		return putBack
	}
	for path, e := range s.resolve(t, onConflict).edits {
		if _, written := t.edits[path]; !written && e.file != nil {
			putBack[path] = e.file
		}
	}
	return putBack
}

// mayAwaitStores reports whether a small transaction may wait for the stores: for their verification of itself, or an implicit
// transaction for that on another which holds it up.
func (s *sim) mayAwaitStores(t *modelTxn, commit *pb.CommitTransaction) bool {
	return commit.Unread || commit.AskAgain && commit.OnConflict == ours && slices.ContainsFunc(t.changes, restores) ||
		s.newer != nil && t.isImplicit() && s.machine.header.StagedCommit.GetHoldingIndex() != 0 && s.mayHoldUp(t.edits)
}

// mayDoubtCopy reports whether an implicit transaction may wait to plan a copy again, as it does before it calls that one's condition
// false.
func (s *sim) mayDoubtCopy(t *modelTxn) bool {
	return t.isImplicit() && t.exact && s.asOneCommit(t, s.newest()).faults.has(errs.Conflict)
}

// refusedByNewer reports whether a commit has been refused by the stores or for want of room. One that is published must have their word.
func (s *sim) refusedByNewer(t *modelTxn, waited *pb.Command, commit *pb.CommitTransaction, result *pb.Result) bool {
	if s.newer == nil {
		return false
	}
	w, code := s.wordOn(waited), result.Error.GetCode()
	switch {
	case w.refused && code == errs.Damaged:
		s.reached["refused by the stores"] = true
		return true
	case code == errs.Full && s.newer.short:
		s.reached["refused for room"] = true
		return true
	case code != "":
		return false
	case w.refused || commit.Unread && !w.read:
		breakf("%s is published, although the stores have not found its bytes", t.ref)
	case waited != nil && commit.AskAgain && w.verifiedIndex <= s.newer.clockIndex:
		breakf("%s is published on the word of entry %d, and its leader came after entry %d", t.ref, w.verifiedIndex, s.newer.clockIndex)
	case waited != nil && commit.AskAgain:
		wantRead(s.wouldPutBack(t, commit.OnConflict), w.putBack)
		s.reached["vouched"] = true
	}
	all := s.resolve(t, commit.OnConflict).edits
	if t.isImplicit() {
		all = s.asOneCommit(t, s.newest()).edits
	}
	if s.newer.short && slices.ContainsFunc(keysOf(all), func(path string) bool { return all[path].file != nil }) {
		breakf("%s has added files while room was short", t.ref)
	}
	return false
}

// keepForUndo comes before the model takes a write that waits for its job.
func (s *sim) keepForUndo(t *modelTxn) {
	if s.newer != nil {
		was := *t
		was.edits, was.faults, was.since, was.conditional = maps.Clone(t.edits), maps.Clone(t.faults), maps.Clone(t.since), maps.Clone(t.conditional)
		s.newer.undo[t] = was
	}
}

// observeNewer comes before observe. A job that finds no room leaves no trace in a client's transaction, and dooms an implicit transaction.
func (s *sim) observeNewer(t *modelTxn) {
	if s.newer == nil {
		return
	}
	inside, l := s.machine.leases.Open[t.lease].GetTransaction(), s.machine.header.StagedCommit
	t.metFold = t.metFold || l.GetVersion() > 0
	if t.writing != nil && len(inside.GetJobs()) == 0 && s.newer.short && s.outcomeOf(t.writing.Request).Error.GetCode() == errs.Full {
		was := s.newer.undo[t]
		t.edits, t.faults, t.since, t.conditional, t.claims, t.writes, t.changes = was.edits, was.faults, was.since, was.conditional, was.claims, was.writes, was.changes
		t.writing, s.reached["write refused for room"] = nil, true
	}
	if t.isImplicit() && s.newer.short && inside.GetFailure().GetCode() == errs.Full {
		t.faults.add(errs.Full)
	}
	if t.waiting != nil && l.GetLease() == t.lease && l.Version == 0 && l.AskedIndex == 0 {
		s.wordOn(t.waiting).askedIndex = 0 // Its check has begun again, so an answer to the last question counts for nothing.
	}
	if t.waiting != nil && l.GetLease() == t.lease && l.Version == 0 && l.AskedIndex == s.index() {
		w := s.wordOn(t.waiting)
		w.askedIndex, w.verifiedIndex, w.putBack = l.AskedIndex, 0, s.wouldPutBack(t, t.waiting.GetCommitTransaction().OnConflict)
		s.reachIf(l.HoldingIndex == s.index(), "asked again when overtaken")
	}
	s.reachIf(s.machine.follows(t.lease), "repeat waits")
	s.reachIf(s.machine.follows(t.lease) && inside.Commit.IdempotencyKey == "", "twin waits")
	s.reachIf(s.machine.Progress().Paused, "job paused")
}

// holdsWriters reports whether a transaction's source has changed, so that it may keep others from what it has claimed while it asks again.
func (s *sim) holdsWriters(t *modelTxn) bool {
	l := s.machine.header.StagedCommit
	return s.newer != nil && t.waiting != nil && l.GetLease() == t.lease && l.HoldingIndex != 0
}

// waitsForLeader reports whether work is left that Advance alone would not be sent for.
func (s *sim) waitsForLeader() bool {
	p := s.machine.Progress()
	return s.newer != nil && (p.Asking || p.Paused)
}

func (s *sim) checkSaidRemoved(command *pb.Command, result *pb.Result) *pb.Result {
	del, want := command.GetDeleteSnapshot(), ""
	if _, removed := s.removedSnapshots[del.GetName()]; removed && del.GetSayRemoved() {
		want, s.reached["said removed"] = del.Name, true
	}
	if result.RemovedSnapshot != want {
		breakf("got %v, want %q as the removed snapshot", result, want)
	}
	return result
}

// changeSomeSource has another write come between the stores' answer and a rollback, which is a commit, a write to a transaction, or
// one that waits.
func (s *sim) changeSomeSource() {
	if len(s.open) > maxOpenInSim {
		return
	}
	path, ref := s.drawPath(s.history[s.newest()].files), ""
	from := &varvepb.Restore{FromRef: oneOf(s, s.drawSource(), names.VersionRef(s.newest()))}
	restore := &pb.Change{Change: &varvepb.Change{Path: path[:strings.LastIndex(path, "/")+1], Recursive: true, Op: &varvepb.Change_Restore{Restore: from}}}
	if !s.oneIn(4) {
		ref = s.beginNow(oneOf(s, pb.Transaction_KIND_LONG, pb.Transaction_KIND_IMPLICIT)).ref
	}
	if t := s.open[ref]; t == nil || !t.isImplicit() && s.oneIn(2) {
		command := &pb.Command{Request: s.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Transaction: ref, Changes: []*pb.Change{restore}}}}
		s.dress(command)
		s.write(oneOf(s, ref, ref, ""), oneOf(s, s.putting(path), deleting(path)))
		s.deliver(command)
		return
	}
	s.write(ref, restore)
	s.deliver(&pb.Command{Request: s.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref, OnConflict: ours}}})
	for i := 0; i < 12 && s.open[ref] != nil && s.open[ref].waiting != nil; i++ {
		if s.advanceOnce(); s.machine.Progress().Asking || s.oneIn(4) {
			s.write("", s.putting(oneOf(s, path, s.drawPath(s.history[s.newest()].files))))
		}
	}
}

// repeatSome sends one large commit several times under its key, each as an implicit transaction of its own.
func (s *sim) repeatSome() {
	changes := s.drawChanges(s.history[s.newest()].files)
	options := s.drawOptions(changes)
	options.IdempotencyKey = fmt.Sprint("repeat", s.serial)
	if s.watches() && s.oneIn(2) {
		options.IdempotencyKey = ""
	}
	for i := 0; i < 3 && len(s.open) <= maxOpenInSim; i++ {
		ref := s.beginNow(pb.Transaction_KIND_IMPLICIT).ref
		s.write(ref, changes...)
		s.send(&pb.Command{Request: s.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref, Options: options}}})
		if s.oneIn(3) {
			s.advanceOnce()
		}
	}
}
