package check

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// newCrowd tells of many puts to one path, each followed by reads of it, all overlapping. It spans many windows.
func newCrowd() (s *story, reads []*Call) {
	s = &story{History: &History{Name: "crowd", Protection: "auto", Head: 1000, Snapshots: map[string]uint64{}}}
	s.record = &Record{Namespaces: []*History{s.History}}
	random := rand.New(rand.NewPCG(1, 1))
	widen := func(call *Call) *Call {
		call.Start -= time.Duration(random.Int64N(int64(3 * time.Second)))
		call.End += time.Duration(random.Int64N(int64(3 * time.Second)))
		return call
	}
	s.now = time.Minute
	for version := uint64(1); version <= s.Head; version++ {
		content := Content{Seed: version, Size: int64(version)}
		file := File{"d0/f0", version, content.Size}
		put := widen(s.write(Write{Changes: []Change{{Path: file.Path, Content: &content}}}, Call{Code: CodeOK, Version: version}))
		reads = append(reads, widen(s.read(Call{Version: version}, file, content)))
		s.list(Call{Final: true, Pin: version, Version: version}, put, file)
		s.read(Call{Final: true, Pin: version, Version: version}, file, content)
	}
	return s, reads
}

func TestPorcupineFindsAnOrderForATrueRecord(t *testing.T) {
	s, _ := newCrowd()
	if verdict := Check(s.record, Floors{"Porcupine: windows": 30}); verdict.Err() != nil {
		t.Error(verdict.Err())
	}
}

func searchedRegisters(record *Record) (blamed string) {
	for _, breach := range Check(record, nil).Breaches {
		if breach.Promise == searchedOrder {
			blamed += breach.What
		}
	}
	return blamed
}

func TestPorcupineCatchesAStaleReadAtEveryPlaceInAWindow(t *testing.T) {
	for at := 3; at < 1000; at += 33 {
		s, reads := newCrowd()
		stale, old := reads[at], reads[at-3]
		stale.Version, stale.Files, stale.Digest = old.Version, old.Files, old.Digest
		if blamed := searchedRegisters(s.record); !strings.Contains(blamed, headRegister) || !strings.Contains(blamed, "d0/f0") {
			t.Errorf("for read %d it says only: %s", at, blamed)
		}
	}
}

func TestPorcupineCatchesOldContentUnderTrueVersionNumbers(t *testing.T) {
	s, reads := newCrowd()
	reads[500].Files[0].Size = 1
	if blamed := searchedRegisters(s.record); strings.Contains(blamed, headRegister) || !strings.Contains(blamed, "d0/f0") {
		t.Errorf("it says: %s", blamed)
	}
}

func TestPorcupineCatchesTwoWinnersOfALock(t *testing.T) {
	s := newStory()
	s.loser.Code, s.loser.Version = CodeOK, 3
	if blamed := searchedRegisters(s.record); !strings.Contains(blamed, "lock") {
		t.Errorf("it says: %s", blamed)
	}
}

func TestASearchThatRunsOutOfStepsIsInconclusive(t *testing.T) {
	// No order of so many writes at once explains the read, and there are too many to try.
	window := []access{{10, 11, 99, 99, false, &Call{}, 0}}
	for value := range int64(20) {
		window = append(window, access{0, 9, anything, value, true, &Call{}, 0})
	}
	c := newChecker(&Record{}, &History{})
	c.searchSteps = 10_000
	if c.search("a path", noFile, window) || c.verdict.Outcome() != Inconclusive {
		t.Errorf("the outcome is %s", c.verdict.Outcome())
	}
}

func TestThinningDropsOnlyReadsThatAnotherStandsFor(t *testing.T) {
	read := func(start, end time.Duration, value int64) access {
		return access{start, end, value, value, false, &Call{}, 0}
	}
	write := access{0, 9, 1, 2, true, &Call{}, 0}
	kept := []access{write, read(1, 8, 2), read(2, 4, 1), read(3, 5, 1)}
	if got := thin(append(slices.Clone(kept), read(1, 6, 1))); !slices.Equal(got, kept) {
		t.Errorf("it keeps %v", got)
	}
}

func TestAHintShortensALongSearchAndAWrongOneChangesNoVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		// The first of ten writes at once is read after them all.
		claimed uint64
		hints   int
	}{"a true hint": {20, 1}, "a wrong hint": {1, 0}} {
		window := []access{{0, 9, anything, 1, true, &Call{}, c.claimed}, {10, 11, 1, 1, false, &Call{}, 20}}
		for value := range int64(9) {
			window = append(window, access{1, 9, anything, 2 + value, true, &Call{}, uint64(2 + value)})
		}
		judge := newChecker(&Record{}, &History{})
		judge.searchSteps = 1000 * firstShare
		if !judge.search("a path", noFile, window) || judge.verdict.Counts["Porcupine: windows that took a hint"] != c.hints {
			t.Errorf("%s: %v, with %v", name, judge.verdict.Err(), judge.verdict.Counts)
		}
	}
}
