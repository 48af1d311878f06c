package background

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// slowFile takes so long for each call, and has no time for any more.
type slowFile struct {
	calls []time.Duration
	err   error
}

func (f *slowFile) SyncTo(int64) (bool, error) {
	time.Sleep(f.calls[0])
	f.calls = f.calls[1:]
	return false, f.err
}

func TestAWriteBackRestsAsLongAsTheDiskIsBusy(t *testing.T) {
	for name, c := range map[string]struct {
		file slowFile
		want time.Duration
	}{
		"in memory":           {slowFile{calls: []time.Duration{0, 0}}, 0},
		"a busy disk":         {slowFile{calls: []time.Duration{0, 3 * time.Millisecond}}, 9 * time.Millisecond},
		"a disk that crawls":  {slowFile{calls: []time.Duration{time.Second}}, time.Second + longestDiskRest},
		"a disk that is dead": {slowFile{[]time.Duration{time.Millisecond}, io.ErrShortWrite}, time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if err := WriteBack(&c.file, WriteBackBytes); !errors.Is(err, c.file.err) || time.Since(began) != c.want || len(c.file.calls) > 0 {
				t.Errorf("%s: took %v and gave %v, with %d calls left; want %v", name, time.Since(began), err, len(c.file.calls), c.want)
			}
		})
	}
}

func TestAChoreWaitsForItsTurnUntilItWouldBeLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn, began := NewTurn(), time.Now()
		time.AfterFunc(3*time.Second, turn.Take(began.Add(time.Second)))
		for _, c := range []struct{ deadline, want time.Duration }{{time.Second, time.Second}, {time.Minute, 3 * time.Second}, {time.Hour, 3 * time.Second}} {
			if turn.Take(began.Add(c.deadline))(); time.Since(began) != c.want {
				t.Errorf("a chore that was due after %v began after %v, want %v", c.deadline, time.Since(began), c.want)
			}
		}
	})
}
