package check

import "testing"

// s3Story goes on from version 3: a put takes the latch as version 4, another loses the race for it, and a listing shows it.
type s3Story struct {
	*story
	put, beaten, listed *Call
}

func newS3Story() s3Story {
	s := s3Story{story: newStory()}
	content, latch := Content{Seed: 4, Size: 40}, File{latchPath, 4, 40}
	take := Write{S3: true, Changes: []Change{{Path: latchPath, Content: &content, IfVersion: new(uint64)}}}
	s.put, s.beaten = s.write(take, Call{S3: true, Code: CodeOK, Version: 4}), s.write(take, Call{S3: true, Code: "conflict"})
	s.listed, s.Head = s.call(Call{S3: true, Kind: kindList, Code: CodeOK, Version: 4}), 4
	final := s.call(Call{Kind: kindList, Code: CodeOK, Final: true, Pin: 4, Version: 4})
	for _, file := range []File{{"a", 1, 10}, {"c", 3, 20}, latch, {"lock", 2, 30}, {signaturePath, 3, 0}} {
		s.listed.addFile(File{Path: file.Path, Size: file.Size}, "")
		final.addFile(file, s.Writes[map[uint64]int{3: s.doubted.Write, 4: s.put.Write}[file.Version]].signature())
	}
	s.read(Call{Final: true, Pin: 4, Version: 4}, latch, content)
	return s
}

func TestWhatTheS3DoorSaysIsJudgedToo(t *testing.T) {
	for _, breach := range Check(newS3Story().record, nil).Breaches {
		t.Error(breach)
	}
	for promise, doctor := range map[string]func(s3Story){
		linearizable:   func(s s3Story) { delay(s.beaten, s.outage) },
		durable:        func(s s3Story) { s.beaten.Code, s.beaten.Version = CodeOK, 4 },
		refusedIsFinal: func(s s3Story) { s.put.Code, s.put.Version = "unavailable", 0 },
		oneWinner:      func(s s3Story) { s.Writes[s.put.Write].Changes[0].IfVersion = new(uint64(2)) },
		wholeCommits:   func(s s3Story) { s.listed.Files[2].Size++ },
	} {
		s := newS3Story()
		if doctor(s); Check(s.record, nil).Broken[promise] == 0 {
			t.Errorf("no breach of %s was found", promise)
		}
	}
}
