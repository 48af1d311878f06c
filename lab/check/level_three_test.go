package check

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// appendix adds to the first story a version 4, which appends to a and has labels, and a tenant's calls.
type appendix struct {
	*story
	grown, stat, whole, found, beyond, absence, noLog *Call
}

func newAppendix() *appendix {
	s := &appendix{story: newStory()}
	grown, file := Content{Seed: 1, Size: 25, Kept: "10"}, File{"a", 4, 25}
	s.grown = s.write(Write{Labelled: true, Changes: []Change{{Path: "a", Content: &grown}}}, Call{Code: CodeOK, Version: 4, SkippedBytes: 10})
	s.Head = 4
	blocks := []Block{{10, "3x", s.Replicas}, {15, "3x", s.Replicas}}
	s.stat = s.call(Call{Kind: kindStat, Path: "a", Pin: 4, Code: CodeOK, Version: 4, Files: []File{file}, Blocks: blocks})
	entry := File{Path: s.Writes[s.grown.Write].description(), Version: 4}
	s.found = s.call(Call{Kind: kindLog, Pin: 4, Label: "kind", Code: CodeOK, Version: 4, Files: []File{entry}})
	s.beyond = s.call(Call{Kind: kindRead, Path: "d1/f0", Limited: true, Beyond: true, Code: client.Denied, Message: "d1/f0 is not opened"})
	s.absence = s.call(Call{Kind: kindRead, Path: "d0/f0", Limited: true, Code: client.NotFound, Message: "there is no d0/f0"})
	s.noLog = s.call(Call{Kind: kindLog, Pin: 4, Path: "d0/", Limited: true, Code: client.NotFound, Message: "there is nothing at d0/"})
	s.list(Call{Final: true, Pin: 4, Version: 4}, s.grown, file, File{"c", 3, 20}, File{"lock", 2, 30})
	s.whole = s.read(Call{Final: true, Pin: 4, Version: 4}, file, grown)
	return s
}

func TestATrueRecordOfAnAppendLabelsAndATenantPasses(t *testing.T) {
	for _, breach := range Check(newAppendix().record, nil).Breaches {
		t.Error(breach)
	}
}

func TestDoctoredAppendsLabelsAndLimitsAreCaught(t *testing.T) {
	for name, c := range map[string]struct {
		promise string
		doctor  func(*appendix)
	}{
		"an append stores its whole file again": {appended, func(s *appendix) { s.stat.Blocks = []Block{{25, "3x", s.Replicas}} }},
		"an append loses the old bytes":         {rightBytes, func(s *appendix) { s.whole.Digest = digest(Content{Seed: 1, Size: 25}.Bytes()[10:]) }},
		"a filtered log leaves a commit out":    {labelled, func(s *appendix) { s.found.Files = nil }},
		"a filtered log shows another":          {labelled, func(s *appendix) { s.found.Files = append(s.found.Files, File{Version: 3}) }},
		"a commit has lost a label":             {labelled, func(s *appendix) { s.found.Files[0].Path = " kind=0" }},
		"a snapshot has gained a label":         {labelled, func(s *appendix) { s.Labels = map[string]map[string]string{"paper": {"a": "b"}} }},
		"a tenant learns that a file is absent": {limited, func(s *appendix) { s.beyond.Code = client.NotFound }},
		"a tenant's error names another folder": {limited, func(s *appendix) { s.absence.Message = "d2/f1 is in the way" }},
		"a path that exists has no log":         {trueErrors, func(s *appendix) { s.noLog.Path = "lock" }},
		"a deleted path has lost its log":       {trueErrors, func(s *appendix) { s.noLog.Path = "b" }},
		"a tenant is denied its own folder":     {trueErrors, func(s *appendix) { s.absence.Code = client.Denied }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAppendix()
			c.doctor(s)
			requireBreach(t, s.record, c.promise)
		})
	}
}

func TestAMergeOnAReviewedStateLosesToALaterWriteAndToNothingElse(t *testing.T) {
	outdated := func(lateCode string) *sequel {
		s := newSequel()
		s.write(Write{In: s.abandoned.Write, Late: true, Changes: []Change{{Path: "late", Content: &Content{Seed: 2, Size: 20}}}}, Call{Code: lateCode})
		s.write(Write{In: s.abandoned.Write, End: endCommit, IfState: "reviewed"}, Call{Code: client.Conflict})
		return s
	}
	for _, breach := range Check(outdated(CodeOK).record, nil).Breaches {
		t.Error(breach)
	}
	requireBreach(t, outdated(client.Unavailable).record, firstCommitter)
	s := outdated(CodeOK)
	s.Calls[len(s.Calls)-1].Code = codeLost
	s.landed(s.abandoned)
	requireBreach(t, s.record, reviewed)
}
