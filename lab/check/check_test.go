package check

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// story is a small, true record, with names for the parts that the tests doctor.
type story struct {
	*History
	record *Record
	now    time.Duration

	first, winner, replay, loser, doubted, refused, cancelled, settled, missing *Call
	fresh, absent, listing, ranged, named, rival, cited, probe, outage          *Call
	// listings are those of the read-back, by version, and lastRead is a file of it.
	listings map[uint64]*Call
	lastRead *Call
}

// newStory tells this: version 1 puts a and b, 2 wins the lock, and 3, whose reply is lost, moves b to c.
func newStory() *story {
	s := &story{History: &History{Name: "story", Protection: "auto", Replicas: []string{"n1", "n2", "n3"}, Head: 3, Snapshots: map[string]uint64{"paper": 2}}}
	s.record = &Record{Namespaces: []*History{s.History}, Zones: map[string]string{"n1": "x", "n2": "y", "n3": "z"}}
	a, b, lock := Content{Seed: 1, Size: 10}, Content{Seed: 2, Size: 20}, Content{Seed: 3, Size: 30}
	fileA, fileB, fileLock, fileC := File{"a", 1, 10}, File{"b", 1, 20}, File{"lock", 2, 30}, File{"c", 3, 20}
	takeLock := []Change{{Path: "lock", Content: &lock, IfVersion: new(uint64)}}
	putA := []Change{{Path: "a", Content: &b}}

	s.first = s.write(Write{Changes: []Change{{Path: "a", Content: &a}, {Path: "b", Content: &b}}}, Call{Code: CodeOK, Version: 1})
	s.absent = s.call(Call{Kind: kindRead, Path: "lock", Code: "not_found"})
	s.winner = s.write(Write{Changes: takeLock, Key: "k"}, Call{Code: CodeOK, Version: 2})
	s.replay = s.call(Call{Kind: kindWrite, Write: s.winner.Write, Request: 99, Code: CodeOK, Version: 2, Replayed: true})
	s.loser = s.write(Write{Changes: takeLock}, Call{Code: "conflict", Version: 2, Files: []File{{"lock", 2, 0}}})
	s.named = s.write(Write{Snapshot: "paper"}, Call{Code: CodeOK, Version: 2})
	s.rival = s.write(Write{Snapshot: "paper"}, Call{Code: "conflict"})
	s.write(Write{Snapshot: "paper", Of: 2}, Call{Code: CodeOK, Version: 2, Replayed: true})
	s.missing = s.write(Write{Changes: []Change{{Path: "c"}}}, Call{Code: "not_found"})
	s.doubted = s.write(Write{Changes: []Change{{Path: "c", From: "b", Move: true}}}, Call{Code: codeLost})
	s.refused = s.write(Write{Changes: putA}, Call{Code: "unavailable"})
	s.cancelled = s.write(Write{Changes: putA}, Call{Code: "unknown"})
	s.settled = s.call(Call{Kind: kindSettle, Write: s.cancelled.Write, Request: s.cancelled.Request, Code: "unavailable", Settled: true})
	s.listing = s.list(Call{Version: 3}, s.doubted, fileA, fileC, fileLock)
	s.fresh = s.read(Call{Version: 3}, fileA, a)
	s.ranged = s.call(Call{Kind: kindRead, Path: "b", Pin: 1, Offset: 15, Length: 9, Code: CodeOK, Version: 1, Files: []File{fileB}, Digest: digest(b.Bytes()[15:])})
	s.probe = s.call(Call{Kind: kindStat, Path: "a", Expect: ExpectSuccess, Code: CodeOK, Version: 3, Files: []File{fileA}, Blocks: []Block{{10, "3x", s.Replicas}}})
	s.outage = s.call(Call{Kind: kindList, Gateway: "n3", Expect: ExpectRefusal, Code: "unavailable"})
	s.record.Faults = []Fault{{Nodes: []string{"n1", "n2"}, From: s.outage.Start - 1, Until: s.outage.End + 1}}

	s.listings = map[uint64]*Call{
		1: s.list(Call{Final: true, Pin: 1, Version: 1}, s.first, fileA, fileB),
		2: s.list(Call{Final: true, Pin: 2, Version: 2}, s.winner, fileA, fileB, fileLock),
		3: s.list(Call{Final: true, Pin: 3, Version: 3}, s.doubted, fileA, fileC, fileLock),
	}
	for file, content := range map[File]Content{fileA: a, fileB: b, fileLock: lock} {
		s.read(Call{Final: true, Pin: file.Version, Version: file.Version}, file, content)
		s.cited = s.read(Call{Final: true, Snapshot: "paper", Version: 2}, file, content)
	}
	s.lastRead = s.read(Call{Final: true, Pin: 3, Version: 3}, fileC, b)
	return s
}

func (s *story) call(call Call) *Call {
	s.now += 2 * time.Second
	call.Start, call.End = s.now, s.now+time.Second
	s.Calls = append(s.Calls, &call)
	return &call
}

func (s *story) write(w Write, call Call) *Call {
	w.ID, w.Ledger = len(s.Writes), s.expires()
	s.Writes = append(s.Writes, &w)
	call.Kind, call.Write, call.Request = kindWrite, w.ID, w.ID+1
	return s.call(call)
}

func (s *story) list(call Call, author *Call, files ...File) *Call {
	call.Kind, call.Code, call.Signature = kindList, CodeOK, s.Writes[author.Write].signature()
	call.Files = append(files, File{Path: signaturePath, Version: call.Version})
	return s.call(call)
}

func (s *story) read(call Call, file File, content Content) *Call {
	call.Kind, call.Code, call.Path, call.Files, call.Digest = kindRead, CodeOK, file.Path, []File{file}, digest(content.Bytes())
	return s.call(call)
}

// sign says that the call's write made version 3.
func (s *story) sign(author *Call) { s.listings[3].Signature = s.Writes[author.Write].signature() }

func (s *story) drop(call *Call) {
	s.Calls = slices.DeleteFunc(s.Calls, func(other *Call) bool { return other == call })
}

// delay makes the call happen just after another.
func delay(call, after *Call) { call.Start, call.End = after.End+10, after.End+20 }

func TestATrueRecordPassesButIsTooSmallToConclude(t *testing.T) {
	s := newStory()
	verdict := Check(s.record, FloorsOf(s.record))
	for _, breach := range verdict.Breaches {
		t.Error(breach)
	}
	if verdict.Outcome() != Inconclusive {
		t.Error("three versions and one fault passed for a conclusive run")
	}
}

func TestAStaleAnswerIsAllowedWhileItOverlapsTheNewerOne(t *testing.T) {
	s := newStory()
	s.fresh.Version, s.fresh.Start = 2, s.listing.End-1
	for _, breach := range Check(s.record, nil).Breaches {
		t.Error(breach)
	}
}

type doctored struct {
	promise string
	doctor  func(*story)
}

func doctoredOrders() map[string]doctored {
	return map[string]doctored{
		"a read misses an acknowledged commit":   {linearizable, func(s *story) { s.fresh.Version = 1; delay(s.fresh, s.winner) }},
		"a read goes back behind another":        {linearizable, func(s *story) { s.fresh.Version = 2 }},
		"a read sees a commit not yet sent":      {linearizable, func(s *story) { delay(s.fresh, s.missing) }},
		"versions are out of real order":         {linearizable, func(s *story) { delay(s.first, s.winner) }},
		"a read does not find what is there":     {linearizable, func(s *story) { delay(s.absent, s.winner) }},
		"a delete does not find what is there":   {linearizable, func(s *story) { delay(s.missing, s.listing) }},
		"a conflict is judged on an old head":    {linearizable, func(s *story) { delay(s.loser, s.listing) }},
		"a snapshot of the newest names an old":  {linearizable, func(s *story) { delay(s.named, s.listing) }},
		"a listing shows half a move":            {wholeCommits, func(s *story) { s.listing.Files[1] = File{"b", 1, 20} }},
		"a listing lacks a file":                 {wholeCommits, func(s *story) { s.listing.Files = s.listing.Files[1:] }},
		"a listing has a file too many":          {wholeCommits, func(s *story) { s.listing.addFile(File{"z/1", 1, 0}, "") }},
		"a pinned read is of another version":    {wholeCommits, func(s *story) { s.ranged.Version = 2 }},
		"a move is made without its source":      {wholeCommits, func(s *story) { s.sign(s.missing) }},
		"both rivals take the lock":              {oneWinner, func(s *story) { s.sign(s.loser) }},
		"a commit ignores if_head":               {oneWinner, func(s *story) { s.Writes[s.doubted.Write].IfHead = new(uint64(1)) }},
		"a request is applied twice":             {appliedOnce, func(s *story) { s.sign(s.first) }},
		"a key is applied to two commits":        {appliedOnce, func(s *story) { s.Writes[s.doubted.Write].Key = "k" }},
		"a replay gives another version":         {appliedOnce, func(s *story) { s.replay.Version = 3 }},
		"a replay passes for the original":       {appliedOnce, func(s *story) { s.replay.Replayed = false }},
		"a replay fails its own condition":       {appliedOnce, func(s *story) { s.replay.Code, s.replay.Files = "conflict", s.loser.Files }},
		"a write with no key is replayed":        {appliedOnce, func(s *story) { s.Writes[s.winner.Write].Key = "" }},
		"a refused write appears":                {refusedIsFinal, func(s *story) { s.doubted.Code = "overloaded" }},
		"a cancelled write appears":              {refusedIsFinal, func(s *story) { s.sign(s.cancelled) }},
		"a cancelled write is acknowledged":      {refusedIsFinal, func(s *story) { s.settled.Write, s.settled.Request = s.first.Write, s.first.Request }},
		"a refused snapshot appears":             {refusedIsFinal, func(s *story) { s.named.Code = "unavailable" }},
		"a version is missing":                   {gapless, func(s *story) { s.drop(s.listings[2]) }},
		"a version is made by a stranger":        {gapless, func(s *story) { s.listings[3].Signature = signaturePrefix + "77" }},
		"an acknowledged commit is lost":         {durable, func(s *story) { s.refused.Code, s.refused.Version = CodeOK, 3 }},
		"a version that was only read is undone": {durable, func(s *story) { s.Head = 2 }},
	}
}

func doctoredAnswers() map[string]doctored {
	return map[string]doctored{
		"a file cannot be read back":           {durable, func(s *story) { s.lastRead.Code = "unavailable" }},
		"a version's file is not read back":    {durable, func(s *story) { s.drop(s.lastRead) }},
		"a snapshot's file is not read back":   {durable, func(s *story) { s.drop(s.cited) }},
		"a file has another's bytes":           {rightBytes, func(s *story) { s.lastRead.Digest = s.fresh.Digest }},
		"two contents share an ETag":           {rightBytes, func(s *story) { s.fresh.Tag, s.ranged.Tag = 1, 1 }},
		"a content has two ETags":              {rightBytes, func(s *story) { s.lastRead.Tag, s.ranged.Tag = 1, 2 }},
		"a range is off by one":                {rightBytes, func(s *story) { s.ranged.Offset-- }},
		"a snapshot reads another version":     {fixedSnapshots, func(s *story) { s.cited.Version = 3 }},
		"a snapshot is lost":                   {fixedSnapshots, func(s *story) { clear(s.Snapshots) }},
		"a snapshot's own version is refused":  {trueErrors, func(s *story) { s.Writes[s.rival.Write].Of = 2 }},
		"a snapshot's name is given twice":     {fixedSnapshots, func(s *story) { s.rival.Code, s.rival.Version = CodeOK, 2 }},
		"two copies share a node":              {protected, func(s *story) { s.probe.Blocks[0].Nodes = []string{"n1", "n1", "n2"} }},
		"all copies share a zone":              {protected, func(s *story) { clear(s.record.Zones) }},
		"copies stand in for a stripe":         {protected, func(s *story) { s.Protection = "erasure" }},
		"a conflict has no cause":              {trueErrors, func(s *story) { s.loser.Version = 1 }},
		"a conflict blames a wrong version":    {trueErrors, func(s *story) { s.loser.Files[0].Version = 1 }},
		"an old version's file is not found":   {trueErrors, func(s *story) { s.ranged.Code = "not_found" }},
		"a whole file is called damaged":       {trueErrors, func(s *story) { s.fresh.Code = "damaged" }},
		"an error has no code":                 {trueErrors, func(s *story) { s.refused.Code = codeMalformed }},
		"a minority answers a fresh read":      {needsMajority, func(s *story) { s.fresh.Start, s.fresh.End = s.outage.Start, s.outage.End }},
		"a minority acknowledges a commit":     {needsMajority, func(s *story) { s.record.Faults[0].From, s.record.Faults[0].Until = 0, s.first.End+1 }},
		"a minority hangs up with no error":    {needsMajority, func(s *story) { s.outage.Code = codeLost }},
		"a minority takes too long to refuse":  {boundedTime, func(s *story) { s.outage.End += GatewayBound }},
		"a group with a majority does not act": {carriesOn, func(s *story) { s.probe.Code = "unavailable" }},
	}
}

func TestEveryDoctoredRecordIsCaught(t *testing.T) {
	cases := doctoredOrders()
	maps.Copy(cases, doctoredAnswers())
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			c.doctor(s)
			requireBreach(t, s.record, c.promise)
		})
	}
}

func requireBreach(t *testing.T, record *Record, promise string) {
	t.Helper()
	breaches := Check(record, nil).Breaches
	if !slices.ContainsFunc(breaches, func(b Breach) bool { return b.Promise == promise }) {
		t.Errorf("no breach of %s among %v", promise, breaches)
	}
}
