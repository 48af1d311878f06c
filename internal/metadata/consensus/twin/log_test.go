package twin

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// words is an owner whose state is a set of words.
type words struct {
	log                     *Log
	known, begun, confirmed map[string]bool
	lost                    bool
}

func loadWords(disk vfs.FS) *words {
	w := &words{log: NewLog(disk, "/words"), known: map[string]bool{}}
	contents := w.log.Load()
	for _, body := range contents.Bodies {
		for word := range strings.FieldsSeq(string(body)) {
			w.known[word] = true
		}
	}
	w.lost = contents.Blank || contents.Incomplete
	return w
}

// confirm returns once both files have a word.
func (w *words) confirm(word string) error {
	w.known[word] = true
	for !w.confirmed[word] {
		news := slices.DeleteFunc(slices.Sorted(maps.Keys(w.known)), func(word string) bool { return w.confirmed[word] })
		if body := strings.Join(news, " "); w.log.Fits(len(body)) {
			if err := w.log.Add([]byte(body)); err != nil {
				return err
			}
			w.begun = maps.Clone(w.known)
		} else if err := w.log.Save([]byte(strings.Join(slices.Sorted(maps.Keys(w.known)), " ")), false); err != nil {
			return err
		}
		w.confirmed, w.begun = w.begun, maps.Clone(w.known)
	}
	return nil
}

func (w *words) lacks(wanted map[string]bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(wanted)), func(word string) bool { return !w.known[word] })
}

func (w *words) confirmSome(t *testing.T, count int) {
	t.Helper()
	for range count {
		must(t, w.confirm(fmt.Sprint("word", len(w.known))))
	}
}

func spoil(t *testing.T, disk vfs.FS, file, page int) {
	t.Helper()
	f, err := disk.OpenReadWrite(fmt.Sprint("/words-", file), vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt(make([]byte, pageBytes), int64(page*pageBytes))
	must(t, errors.Join(err, f.Close()))
}

func TestALossOfPowerAtAnySyncKeepsWhatWasConfirmed(t *testing.T) {
	for seed := range uint64(100) {
		random, disk, confirmed := rand.New(rand.NewPCG(seed, 0)), disktest.New(), map[string]bool{}
		loadWords(disk).confirmSome(t, 1)
		for start := range 4 {
			w, syncsLeft := loadWords(disk), random.IntN(50)
			if w.lost || w.lacks(confirmed) {
				t.Fatalf("seed %d: start %d has %d of %d words, and says that it has lost some: %v", seed, start, len(w.known), len(confirmed), w.lost)
			}
			var mu sync.Mutex
			running := disk
			running.SetHook(func(op disktest.Op, _ string) error {
				mu.Lock()
				defer mu.Unlock()
				if op == disktest.Sync && syncsLeft == 0 && disk == running {
					disk = running.PowerLoss(50, seed)
				}
				if disk != running {
					return errors.New("no power")
				}
				if op == disktest.Sync {
					syncsLeft--
				}
				return nil
			})
			// Some words span pages, and the records grow over the additions.
			for w.confirm(fmt.Sprint(strings.Repeat("x", random.IntN(2)*random.IntN(6000)), len(w.known))) == nil {
				maps.Copy(confirmed, w.confirmed)
			}
		}
	}
}

func TestHarmToOneCopyCostsNothingAndHarmToBothIsTold(t *testing.T) {
	const additions, pages = 4, 7
	for first := range pages {
		for second := range pages {
			disk := vfs.NewMem()
			w := loadWords(disk)
			w.confirmSome(t, 1+additions)
			w.log.Seal()
			spoil(t, disk, 0, first)
			spoil(t, disk, 1, second)
			loaded, inBoth := loadWords(disk), first == second && first <= additions
			if loaded.lost != inBoth || !inBoth && loaded.lacks(w.confirmed) {
				t.Errorf("without pages %d and %d it has %d words, and says that it has lost some: %v", first, second, len(loaded.known), loaded.lost)
			}
		}
	}
}

func TestFilesThatAreBothCutShortAreIncomplete(t *testing.T) {
	disk := vfs.NewMem()
	loadWords(disk).confirmSome(t, 6)
	for _, path := range []string{"/words-0", "/words-1"} {
		whole, err := readFile(disk, path, mostLogBytes)
		must(t, err)
		f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write(whole[:3*pageBytes])
		must(t, errors.Join(err, f.Close()))
	}
	if !loadWords(disk).lost {
		t.Error("three additions are gone, and it does not say so")
	}
}

func TestWhatIsGivenUpAfterALossDoesNotComeBackFromTheOtherFile(t *testing.T) {
	disk := vfs.NewMem()
	loadWords(disk).confirmSome(t, 4)
	spoil(t, disk, 0, 2)
	spoil(t, disk, 1, 2)
	must(t, loadWords(disk).log.Save([]byte("anew"), false))
	if w := loadWords(disk); w.lost || len(w.known) != 1 || !w.known["anew"] {
		t.Errorf("it has %v, and says that it has lost some: %v", w.known, w.lost)
	}
}

func TestAnAdditionWhoseSyncHasFailedIsWrittenAgain(t *testing.T) {
	for file := range 2 {
		disk := disktest.NewPageCache()
		w := loadWords(disk)
		w.confirmSome(t, 3)
		disk.FailNextSync(fmt.Sprint("words-", file))
		if w.confirm("precious") == nil {
			t.Fatal("the failure went unnoticed")
		}
		w.confirmSome(t, 3)
		w.log.Close()
		must(t, errors.Join(disk.Reboot(), disk.Remove(fmt.Sprint("/words-", 1-file))))
		if loaded := loadWords(disk); loaded.lost || !loaded.known["precious"] || loaded.lacks(w.confirmed) {
			t.Errorf("file %d has %v", file, loaded.known)
		}
	}
}
