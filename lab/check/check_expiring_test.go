package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// sequel is a small, true record of a namespace that keeps two versions, with names for the parts that the tests doctor.
type sequel struct {
	*story
	ledger *Call

	early, own, base, pinned, held, gone, tooOld, show, diff, log, sheaf *Call
	winning, losing, idle, aborted, abandoned, hold                      *Call
	won, lost, expired, abort, skipped, large, removal                   *Call
	rest, audit, wiped                                                   *Call
}

// newSequel tells this: version 1 puts a and b, 2 overwrites b, 3 is a transaction from 1 that writes a and c, and 4 puts a sheaf.
// Of the other transactions, one loses to 3, one expires, one is aborted, one is abandoned, and one holds version 1.
func newSequel() *sequel {
	s := &sequel{story: &story{History: &History{Name: "sequel", Protection: "auto", KeepVersions: 2, KeepFor: time.Second, Head: 4}}}
	s.Snapshots, s.record = map[string]uint64{"paper": 1}, &Record{Namespaces: []*History{s.History}, Wiped: []string{"n1"}}
	one, two, three, four := Content{Seed: 1, Size: 10}, Content{Seed: 2, Size: 20}, Content{Seed: 3, Size: 30}, Content{Seed: 4, Size: 40}
	a1, b1, b2, a3, c3, x4 := File{"a", 1, 10}, File{"b", 1, 20}, File{"b", 2, 30}, File{"a", 3, 20}, File{"c", 3, 10}, File{"x/0", 4, 40}

	s.first = s.write(Write{Changes: []Change{{Path: "a", Content: &one}, {Path: "b", Content: &two}}}, Call{Code: CodeOK, Version: 1})
	s.write(Write{Snapshot: "paper"}, Call{Code: CodeOK, Version: 1})
	s.write(Write{Snapshot: "draft"}, Call{Code: CodeOK, Version: 1})
	s.winning, s.losing, s.aborted, s.abandoned = s.begin(time.Hour, "a"), s.begin(time.Hour, "c"), s.begin(time.Hour, "d"), s.begin(time.Hour, "e")
	s.idle, s.hold = s.begin(10*time.Second, "f"), s.write(Write{TTL: time.Hour, ReadOnly: true, Of: 1}, Call{Code: CodeOK, Version: 1, Ref: "txn-hold"})
	s.skipped = s.write(Write{Skip: true, Changes: []Change{{Path: "b", Content: &three}}}, Call{Gateway: "n1", Code: CodeSendBytes})
	s.winner = s.write(Write{Changes: []Change{{Path: "b", Content: &three}}}, Call{Code: CodeOK, Version: 2})
	s.early = s.read(Call{Pin: 1, Version: 1}, a1, one)
	s.write(Write{In: s.winning.Write, Changes: []Change{{Path: "c", From: "a", FromVersion: 1}}}, Call{Code: CodeOK})
	s.own, s.base = s.read(Call{In: s.winning.Write}, File{"a", 0, 20}, two), s.read(Call{In: s.winning.Write}, b1, two)
	s.fresh = s.read(Call{Version: 2}, a1, one)
	s.won, s.lost = s.end(s.winning, endCommit, Call{Code: CodeOK, Version: 3}), s.end(s.losing, endCommit, Call{Code: "conflict"})
	s.abort, s.expired = s.end(s.aborted, endAbort, Call{Code: CodeOK}), s.end(s.idle, endCommit, Call{Code: "not_found"})
	s.end(s.aborted, endCommit, Call{Code: codeLost})
	s.diff = s.call(Call{Kind: kindDiff, Snapshot: "paper", Version: 1, To: 2, Code: CodeOK, Differences: []client.Difference{{Path: "b", Kind: "modified", SizeBefore: 20, SizeAfter: 30}}})
	s.large = s.write(Write{Changes: []Change{{Path: x4.Path, Content: &four}}}, Call{Code: CodeOK, Version: 4})
	s.sheaf = s.call(Call{Kind: kindList, Path: sheafFolder, Code: CodeOK, Version: 4, Files: []File{x4}})
	s.gone = s.call(Call{Kind: kindRead, Path: "a", Pin: 2, Code: "not_found"})
	s.tooOld = s.write(Write{Changes: []Change{{Path: "g", From: "a", FromVersion: 2}}}, Call{Code: "not_found"})
	s.held, s.pinned = s.read(Call{In: s.hold.Write}, b1, two), s.read(Call{Snapshot: "draft", Version: 1}, b1, two)
	s.removal = s.write(Write{Snapshot: "draft", Remove: true}, Call{Code: CodeOK})
	s.rival = s.write(Write{Snapshot: "draft"}, Call{Code: "conflict"})
	s.log = s.call(Call{Kind: kindLog, Pin: 4, Version: 4, Code: CodeOK, Files: []File{{s.Writes[s.large.Write].message(), 4, 0}, {s.Writes[s.won.Write].message(), 3, 0}}})
	s.show = s.call(Call{Kind: kindShow, Code: CodeOK, Version: 4, Usage: &Usage{Oldest: 3}})
	s.rest = s.call(Call{Kind: kindShow, Code: CodeOK, Version: 4, Usage: &Usage{Oldest: 3, StoredBytes: 60 + 40*sheafFiles, AtRest: true, Cited: []uint64{1}}})
	s.audit = s.call(Call{Kind: kindAudit, Code: CodeOK, Audit: &client.Audit{Clean: true, Head: 4}})
	s.wiped = s.call(Call{Kind: kindAudit, Final: true, Code: CodeOK, Audit: &client.Audit{Faults: []string{"a shard is missing from n1"}, FaultCount: 1, MissingShards: 1}})

	s.ledger = s.call(Call{Kind: kindList, Final: true, Path: ledgerFolder, Pin: 4, Version: 4, Code: CodeOK})
	for i, author := range []*Call{s.first, s.winner, s.winning, s.large} {
		s.ledger.Files = append(s.ledger.Files, File{Path: fmt.Sprint(ledgerFolder, author.Write), Version: uint64(i + 1)})
	}
	for file, content := range map[File]Content{a3: two, b2: three, c3: one} {
		s.listing = s.read(Call{Final: true, Pin: 3, Version: 3}, file, content)
	}
	s.read(Call{Final: true, Snapshot: "paper", Version: 1}, a1, one)
	s.cited = s.read(Call{Final: true, Snapshot: "paper", Version: 1}, b1, two)
	s.lastRead = s.read(Call{Final: true, Pin: 4, Version: 4, Member: 7}, x4, four.member(7))
	return s
}

// begin returns the begin of a transaction at version 1 that has put one file.
func (s *sequel) begin(ttl time.Duration, path string) *Call {
	begin := s.write(Write{TTL: ttl}, Call{Code: CodeOK, Version: 1, Ref: "txn-" + path})
	s.write(Write{In: begin.Write, Changes: []Change{{Path: path, Content: &Content{Seed: 2, Size: 20}}}}, Call{Code: CodeOK})
	return begin
}

func (s *sequel) end(begin *Call, how string, answer Call) *Call {
	return s.write(Write{In: begin.Write, End: how}, answer)
}

// landed says that the transaction made a version 5.
func (s *sequel) landed(begin *Call) {
	s.Head++
	s.ledger.Files = append(s.ledger.Files, File{Path: fmt.Sprint(ledgerFolder, begin.Write), Version: s.Head})
}

// resolved says that the loser chose a side and made a version 5, in which this file was then read.
func (s *sequel) resolved(side string, file File, content Content) {
	s.lost.Version, s.lost.Files = 3, []File{{Path: "c", Version: 3}}
	s.write(Write{In: s.losing.Write, End: endCommit, OnConflict: side}, Call{Code: CodeOK, Version: 5})
	s.landed(s.losing)
	for kept, content := range map[File]Content{{"a", 3, 20}: {Seed: 2, Size: 20}, {"b", 2, 30}: {Seed: 3, Size: 30}, {"c", 3, 10}: {Seed: 1, Size: 10}} {
		s.read(Call{Final: true, Pin: 4, Version: 4}, kept, content)
	}
	s.read(Call{Final: true, Pin: 5, Version: 5}, file, content)
}

func TestATrueRecordOfAResolvedConflictPasses(t *testing.T) {
	ours, theirs := newSequel(), newSequel()
	ours.resolved("ours", File{"c", 5, 20}, Content{Seed: 2, Size: 20})
	theirs.resolved("theirs", File{"c", 3, 10}, Content{Seed: 1, Size: 10})
	for _, breach := range slices.Concat(Check(ours.record, nil).Breaches, Check(theirs.record, nil).Breaches) {
		t.Error(breach)
	}
}

func TestTheirsMayMeetAConflictWhereItMovedAFile(t *testing.T) {
	s := newSequel()
	s.write(Write{In: s.losing.Write, Changes: []Change{{Path: "c", From: "b", Move: true}}}, Call{Code: CodeOK})
	s.Writes[s.lost.Write].OnConflict, s.lost.Files = "theirs", []File{{Path: "c", Version: 3}}
	for _, breach := range Check(s.record, nil).Breaches {
		t.Error(breach)
	}
}

// inArray has the commit of version 2 write an array's metadata, and the given transaction a chunk.
func (s *sequel) inArray(begin *Call) {
	w := s.Writes[s.winner.Write]
	w.Changes = append(w.Changes, Change{Path: arrayMetadata, Content: &Content{Seed: 3, Size: 30}})
	s.put(begin).Path = arrayFolder + "f0"
}

func TestATransactionInAChangedArrayMayLoseButNotWin(t *testing.T) {
	breaches := func(side string, wins bool) (n int) {
		s := newSequel()
		s.inArray(s.losing)
		s.Writes[s.lost.Write].OnConflict, s.lost.Files = side, []File{{Path: arrayMetadata, Version: 2}}
		if wins {
			s.lost.Code = codeLost
			s.landed(s.losing)
		}
		return len(slices.DeleteFunc(Check(s.record, nil).Breaches, func(b Breach) bool { return b.Promise != firstCommitter }))
	}
	for _, side := range []string{"", "ours", "theirs"} {
		if losing, winning := breaches(side, false), breaches(side, true); losing != 0 || winning != 1 {
			t.Errorf("with the side %q, to lose makes %d breaches, and to win %d", side, losing, winning)
		}
	}
}

func TestATransactionThatRemovesAnArrayLosesToAChunkEvenWithTheirsAndOnlyThen(t *testing.T) {
	for _, c := range []struct {
		side, others string
		mayLose      bool
	}{{"theirs", arrayFolder + "f0", true}, {"ours", arrayFolder + "f0", false}, {"theirs", "elsewhere", false}} {
		removal, commit, rival := &Write{ID: 1, Changes: []Change{{Path: arrayFolder}}}, &Write{In: 1, OnConflict: c.side}, &Write{Changes: []Change{{Path: c.others}}}
		txn, base := &transaction{base: 1, commit: commit, staged: []*Write{removal}}, tree{arrayMetadata: entry{version: 1}}
		record := newSequel().record
		judge := newChecker(record, record.Namespaces[0])
		judge.checkNamespace()
		judge.transactions[1], judge.attempts[1], judge.authors[2] = txn, attempts{{Code: CodeOK}}, rival
		judge.model[1] = base
		if got := judge.outlastsASide(txn, &Call{End: never, Files: []File{{Path: arrayMetadata}}}); got != c.mayLose {
			t.Errorf("with %q, beside a write to %q, it may lose: %t", c.side, c.others, got)
		}
	}
}

// put returns the one change that begin made.
func (s *sequel) put(begin *Call) *Change { return &s.Writes[begin.Write+1].Changes[0] }

func TestATrueRecordOfExpiringVersionsPasses(t *testing.T) {
	for _, breach := range Check(newSequel().record, nil).Breaches {
		t.Error(breach)
	}
}

type doctoredSequel struct {
	promise string
	doctor  func(*sequel)
}

func doctoredTransactions() map[string]doctoredSequel {
	return map[string]doctoredSequel{
		"a transaction misses its own write":     {isolated, func(s *sequel) { s.own.Files, s.own.Digest = s.early.Files, s.early.Digest }},
		"a transaction sees a later commit":      {isolated, func(s *sequel) { s.base.Files = []File{{"b", 2, 30}} }},
		"a hold sees a later commit":             {isolated, func(s *sequel) { s.held.Files = []File{{"b", 2, 30}} }},
		"a transaction deletes what it lacks":    {isolated, func(s *sequel) { s.put(s.abandoned).Content = nil }},
		"a ref is used twice":                    {isolated, func(s *sequel) { s.losing.Ref = s.winning.Ref }},
		"a write shows before its commit":        {wholeCommits, func(s *sequel) { s.fresh.Files = []File{{"a", 2, 20}} }},
		"half of a transaction appears":          {wholeCommits, func(s *sequel) { s.read(Call{Version: 4}, File{"a", 1, 10}, Content{Seed: 1, Size: 10}) }},
		"a transaction begins at an old version": {linearizable, func(s *sequel) { delay(s.abandoned, s.winner) }},
		"the second committer wins too":          {firstCommitter, func(s *sequel) { s.lost.Code = codeLost; s.landed(s.losing) }},
		"a transaction overwrites a commit":      {firstCommitter, func(s *sequel) { s.put(s.winning).Path = "b" }},
		"a transaction deletes a changed folder": {firstCommitter, func(s *sequel) {
			*s.put(s.losing), s.lost.Code = Change{Path: sheafFolder}, codeLost
			s.landed(s.losing)
		}},
		"a transaction loses to no one": {firstCommitter, func(s *sequel) { s.put(s.losing).Path = "h" }},
		"theirs overwrites a commit":    {wholeCommits, func(s *sequel) { s.resolved("theirs", File{"c", 5, 20}, Content{Seed: 2, Size: 20}) }},
		"ours leaves a commit's file":   {wholeCommits, func(s *sequel) { s.resolved("ours", File{"c", 3, 10}, Content{Seed: 1, Size: 10}) }},
		"ours meets a conflict":         {firstCommitter, func(s *sequel) { s.Writes[s.lost.Write].OnConflict = "ours" }},
		"theirs meets a conflict, and moved nothing": {firstCommitter, func(s *sequel) {
			s.Writes[s.lost.Write].OnConflict, s.lost.Files = "theirs", []File{{Path: "c", Version: 3}}
		}},
		"theirs meets a conflict where it moved a file, and nobody else wrote": {firstCommitter, func(s *sequel) {
			s.write(Write{In: s.losing.Write, Changes: []Change{{Path: "h", From: "b", Move: true}}}, Call{Code: CodeOK})
			s.Writes[s.lost.Write].OnConflict, s.lost.Files = "theirs", []File{{Path: "h"}}
		}},
		"theirs meets a conflict for a move that was refused": {firstCommitter, func(s *sequel) {
			s.write(Write{In: s.losing.Write, Changes: []Change{{Path: "c", From: "h", Move: true}}}, Call{Code: "not_found"})
			s.Writes[s.lost.Write].OnConflict, s.lost.Files = "theirs", []File{{Path: "c", Version: 3}}
		}},
		"a conflict lists a path that nobody contests": {firstCommitter, func(s *sequel) {
			s.resolved("ours", File{"c", 5, 20}, Content{Seed: 2, Size: 20})
			s.lost.Files = []File{{Path: "b", Version: 2}}
		}},
		"a commit that is told of a conflict has made the version that its repeat claims": {endedIsFinal, func(s *sequel) {
			s.resolved("ours", File{"c", 5, 20}, Content{Seed: 2, Size: 20})
			s.lost.Version, s.lost.Files = 5, []File{{Path: "c", Version: 5}}
		}},
		"a transaction that is said to be gone resolves a conflict": {endedIsFinal, func(s *sequel) {
			s.resolved("ours", File{"c", 5, 20}, Content{Seed: 2, Size: 20})
			s.lost.Code = "not_found"
		}},
		"a branch expires": {held, func(s *sequel) {
			*s.Writes[s.idle.Write] = Write{ID: s.idle.Write, Ledger: true, TTL: endless, Branch: s.idle.Ref}
		}},
		"a loser appears":                     {endedIsFinal, func(s *sequel) { s.landed(s.losing) }},
		"an expired transaction appears":      {endedIsFinal, func(s *sequel) { s.landed(s.idle) }},
		"an aborted transaction appears":      {endedIsFinal, func(s *sequel) { s.landed(s.aborted) }},
		"an abandoned transaction appears":    {endedIsFinal, func(s *sequel) { s.landed(s.abandoned) }},
		"an acknowledged transaction is lost": {durable, func(s *sequel) { s.lost.Code, s.lost.Version = CodeOK, 4 }},
		"a refused transaction appears":       {refusedIsFinal, func(s *sequel) { s.won.Code = "unavailable" }},
		"an abort is refused for no reason":   {trueErrors, func(s *sequel) { s.abort.Code = "conflict" }},
		"a transaction expires early":         {held, func(s *sequel) { s.Writes[s.idle.Write].TTL = time.Minute }},
		"a transaction loses its own write":   {held, func(s *sequel) { s.own.Code = "not_found" }},
		"a large put meets a conflict":        {trueErrors, func(s *sequel) { s.write(*s.Writes[s.large.Write], Call{Code: "conflict", Version: 4}) }},
		"a large deletion loses to a commit beside it": {trueErrors, func(s *sequel) {
			lost := s.write(Write{Changes: []Change{{Path: s.Writes[s.large.Write].Changes[0].Path}}}, Call{Code: "conflict", Version: 4})
			lost.Start = s.large.Start
		}},
		"a sheaf's file has another's bytes": {rightBytes, func(s *sequel) { s.lastRead.Member++ }},
		"a commit is applied twice":          {gapless, func(s *sequel) { s.ledger.Files = slices.Delete(s.ledger.Files, 1, 2) }},
		"a write that lacked bytes appears":  {refusedIsFinal, func(s *sequel) { s.ledger.Files[1].Path = fmt.Sprint(ledgerFolder, s.skipped.Write) }},
		"the Go client gives up on a skip":   {trueErrors, func(s *sequel) { s.skipped.Gateway = "" }},
	}
}

func doctoredCollections() map[string]doctoredSequel {
	return map[string]doctoredSequel{
		"a hold loses a file":                       {held, func(s *sequel) { s.held.Code = "not_found" }},
		"a held file's block is erased":             {trueErrors, func(s *sequel) { s.held.Code = "damaged" }},
		"a held file has other bytes":               {rightBytes, func(s *sequel) { s.held.Digest = s.early.Digest }},
		"a snapshot loses a file before its end":    {held, func(s *sequel) { s.pinned.Code = "not_found" }},
		"a snapshot goes although it was kept":      {fixedSnapshots, func(s *sequel) { s.removal.Code = "unavailable" }},
		"a removed snapshot stays":                  {fixedSnapshots, func(s *sequel) { s.Snapshots["draft"] = 1 }},
		"a removed snapshot's name is given again":  {fixedSnapshots, func(s *sequel) { s.rival.Code, s.rival.Version = CodeOK, 4 }},
		"a snapshot is not read back":               {durable, func(s *sequel) { s.drop(s.cited) }},
		"a retained version is not read back":       {durable, func(s *sequel) { s.drop(s.listing) }},
		"one of the newest versions is gone":        {retained, func(s *sequel) { s.gone.Pin = 3 }},
		"a version goes before it is outnumbered":   {retained, func(s *sequel) { s.early.Code = "not_found" }},
		"a version goes before it is old":           {retained, func(s *sequel) { s.KeepFor = time.Minute }},
		"the oldest version is too new":             {retained, func(s *sequel) { s.show.Usage.Oldest = 4 }},
		"a retained version cannot be held":         {retained, func(s *sequel) { s.write(Write{TTL: 1, ReadOnly: true, Of: 3}, Call{Code: "not_found"}) }},
		"a retained version cannot be copied":       {linearizable, func(s *sequel) { s.Writes[s.tooOld.Write].Changes[0].FromVersion = 3 }},
		"a diff lacks a change":                     {trueHistory, func(s *sequel) { s.diff.Differences = nil }},
		"a log names another commit":                {trueHistory, func(s *sequel) { s.log.Files[1].Path = s.log.Files[0].Path }},
		"a log ends within retention":               {trueHistory, func(s *sequel) { s.log.Files = s.log.Files[:1] }},
		"a version never expires":                   {collected, func(s *sequel) { s.rest.Usage.Oldest = 2 }},
		"a transaction never expires":               {collected, func(s *sequel) { s.rest.Usage.Transactions = 1 }},
		"a block leaks":                             {collected, func(s *sequel) { s.rest.Usage.StoredBytes++ }},
		"a dead pack is never rewritten":            {collected, func(s *sequel) { s.rest.Usage.ReclaimableBytes = 1 << 20 }},
		"a shard is never erased":                   {collected, func(s *sequel) { s.audit.Audit.GarbageShards = 1 }},
		"a shard is missing before the wipe":        {cleanAudit, func(s *sequel) { s.audit.Audit = s.wiped.Audit }},
		"an audit has more faults than it explains": {cleanAudit, func(s *sequel) { s.wiped.Audit.FaultCount++ }},
		"a shard is missing from a whole disk":      {cleanAudit, func(s *sequel) { s.wiped.Audit.Faults[0] += "0" }},
	}
}

func TestEveryDoctoredRecordOfExpiringVersionsIsCaught(t *testing.T) {
	for _, cases := range []map[string]doctoredSequel{doctoredTransactions(), doctoredCollections()} {
		for name, c := range cases {
			t.Run(name, func(t *testing.T) {
				s := newSequel()
				c.doctor(s)
				requireBreach(t, s.record, c.promise)
			})
		}
	}
}

func TestAListingWithPartOfASheafIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		doctor func([]File) []File
		caught bool
	}{
		"all of it":             {func(files []File) []File { return files }, false},
		"the first thousand":    {func(files []File) []File { return files[:1000] }, true},
		"all but one":           {func(files []File) []File { return slices.Delete(files, 1500, 1501) }, true},
		"one of an old version": {func(files []File) []File { files[sheafFiles-1].Version--; return files }, true},
	} {
		s := newSequel()
		s.sheaf.Files = nil
		for member := range sheafFiles {
			s.sheaf.Files = append(s.sheaf.Files, File{memberPath("x/0", member), 4, 40})
		}
		s.sheaf.Files = c.doctor(s.sheaf.Files)
		s.sheaf.bindSheaves()
		if breaches := Check(s.record, nil).Breaches; (len(breaches) > 0) != c.caught {
			t.Errorf("%s: the breaches are %v", name, breaches)
		}
	}
}
