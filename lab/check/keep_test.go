package check

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestAKeptRecordGetsTheSameVerdict(t *testing.T) {
	stale := newUntold()
	stale.fresh.Version = 2
	for _, record := range []*Record{stale.record, newSequel().record, newRecovery().record} {
		record.Format = recordFormat
		dir, verdict := t.TempDir(), Check(record, nil)
		if err := verdict.Keep(dir); err != nil {
			t.Fatal(err)
		}
		read, err := ReadRecord(dir)
		if err != nil {
			t.Fatal(err)
		}
		if again := Check(read, nil); !reflect.DeepEqual(again.Counts, verdict.Counts) || !reflect.DeepEqual(again.Broken, verdict.Broken) {
			t.Errorf("%v and %v became %v and %v", verdict.Broken, verdict.Counts, again.Broken, again.Counts)
		}
	}
}

func TestARecordThatIsCutShortIsNotJudged(t *testing.T) {
	s, dir := newStory(), t.TempDir()
	s.record.Format = recordFormat
	if err := s.record.Keep(dir); err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate(filepath.Join(dir, s.Name+linesEnd), 300); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadRecord(dir); err == nil {
		t.Error("it was read")
	}
}

func TestThePictureShowsTheFaultTheCallsAndPorcupinesView(t *testing.T) {
	s := newUntold()
	s.fresh.Version, s.fresh.Gateway = 2, "n3"
	s.killAround(s.listing, s.fresh, "n1")
	var page strings.Builder
	if err := Check(s.record, nil).draw(&page); err != nil {
		t.Fatal(err)
	}
	for _, part := range []string{"linearizable in story", "kill n1", `say-evidence">n3: read a → ok v2`, `say-evidence">client: list → ok v3`, "n1 led", "<iframe"} {
		if !strings.Contains(page.String(), part) {
			t.Errorf("it lacks %q", part)
		}
	}
}
