package twin

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A record that is large, and changes a little all the time, would cost its whole length and two syncs in a row for each change.
// So once both files have a record, a Log puts additions into the room after it. An addition goes to both files at once, and
// begins on a page of its own, so a loss of power that tears both copies harms nothing that was confirmed. When the room is used
// up, whole records are written in turn again. model/notes.pml checks this.
//
// An addition has the form of a record. Its number is that of the older record of the two that it follows, and its body begins with
// its serial number, from 1. It proves that all before it were confirmed, so one of those that neither file has is a loss. The last has no
// such proof, and a seal is written for that: the next serial number, with nothing after it.

const (
	pageBytes   = 4096
	serialBytes = 4
	// A record is rewritten after additions of roomPerByte times its length, so that its length adds little to the cost of each.
	roomPerByte                 = 16
	leastLogBytes, mostLogBytes = 512 << 10, 16 << 20
)

// Log is Files for an owner whose state only rises, so that any of its records and additions can be merged in any order.
// It is for one goroutine at a time.
type Log struct {
	files Files
	// written has the last two records, if this process has saved them in a row and nothing has failed since.
	written []extent
	// These are set while there are additions. next is the page at which the next one goes.
	open   [2]vfs.File
	added  uint32
	next   int64
	sealed bool
}

// extent is how long a record is, and how long its file.
type extent struct{ record, file int64 }

// NewLog returns one whose files are stem-0 and stem-1. It must be loaded before anything is saved.
func NewLog(files vfs.FS, stem string) *Log { return &Log{files: Files{FS: files, Stem: stem}} }

// Contents are what a start finds.
type Contents struct {
	// Bodies are those of the records and additions that read.
	Bodies [][]byte
	// Harm says why a file, or its record, does not read. A file that is missing has none.
	Harm map[string]error
	// Blank says that neither file has a record. Incomplete says that something which was confirmed is in neither.
	Blank, Incomplete bool
}

// Load reads both files.
func (l *Log) Load() Contents {
	contents := Contents{Harm: map[string]error{}}
	var additions chain
	var numbers []uint64
	for _, path := range l.files.Paths() {
		file, err := readFile(l.files.FS, path, mostLogBytes)
		if errors.Is(err, syscall.EIO) {
			_ = l.files.FS.Remove(path) // A bad sector could not be overwritten in part. If this fails, so may a save.
		}
		number, body := uint64(0), []byte(nil)
		if err == nil {
			additions.takeFrom(file)
			number, body, err = parse(file)
		}
		if err == nil {
			numbers, contents.Bodies = append(numbers, number), append(contents.Bodies, body)
		} else if !errors.Is(err, fs.ErrNotExist) {
			contents.Harm[path] = err
		}
		l.files.saves = max(l.files.saves, number)
	}
	newest := l.files.saves
	contents.Blank = newest == 0
	switch {
	case additions.base == 0:
	case newest > additions.base+1:
		// A later record has all that came before it, but for what its owner gave up because those were incomplete.
		if i := slices.Index(numbers, newest); slices.Min(numbers) <= additions.base+1 {
			contents.Bodies = contents.Bodies[i : i+1]
		}
	case newest >= additions.base && additions.isWhole():
		contents.Bodies = append(contents.Bodies, additions.bodies...)
	default:
		contents.Incomplete = true
		l.files.saves = max(newest, additions.base) + 2 // The next record must be a later one.
	}
	return contents
}

// chain is what the two files have of the additions that follow one pair of records.
type chain struct {
	base   uint64
	bodies [][]byte
	has    map[uint32]bool
	// last is the highest serial number, be it a seal's. followed is the highest that has a page after it, or is a seal's.
	last, followed uint32
}

// takeFrom keeps only the newest chain. Older ones leave their pages behind.
func (c *chain) takeFrom(file []byte) {
	for at := pageBytes; at < len(file); at += pageBytes {
		base, body, err := parse(file[at:])
		if err != nil || len(body) < serialBytes || base < c.base {
			continue
		}
		if base > c.base || c.has == nil {
			*c = chain{base: base, has: map[uint32]bool{}}
		}
		serial, addition := binary.LittleEndian.Uint32(body), body[serialBytes:]
		c.last = max(c.last, serial)
		if len(addition) == 0 || int64(at)+wholePages(headerBytes+len(body))+pageBytes <= int64(len(file)) {
			c.followed = max(c.followed, serial)
		}
		if len(addition) > 0 && !c.has[serial] {
			c.has[serial], c.bodies = true, append(c.bodies, addition)
		}
	}
}

// isWhole is false too if both files have been cut short, since each addition leaves room for its seal.
func (c *chain) isWhole() bool {
	for serial := uint32(1); serial < c.last; serial++ {
		if !c.has[serial] {
			return false
		}
	}
	return c.followed == c.last
}

// Save writes a whole record to the older file. With roomy it leaves room for many additions.
func (l *Log) Save(body []byte, roomy bool) error {
	if l.added > 0 {
		l.Close()
	}
	room := roomFor(headerBytes + len(body))
	if roomy {
		room = min(roundUp(int64((1+roomPerByte)*len(body)+1), leastLogBytes), mostLogBytes)
	}
	var written extent
	err := l.files.saveBy(func(path string, record []byte) (err error) {
		written.record = int64(len(record))
		written.file, err = l.files.overwrite(path, record, room)
		return err
	}, body)
	if err != nil {
		l.Close()
		return err
	}
	l.written = append(l.written[len(l.written)/2:], written)
	return nil
}

// Fits reports whether an addition of this length can be made now.
func (l *Log) Fits(bodyBytes int) bool {
	if len(l.written) < 2 {
		return false
	}
	end := l.nextPage() + wholePages(headerBytes+serialBytes+bodyBytes)
	return end+pageBytes <= min(l.written[0].file, l.written[1].file)
}

func (l *Log) nextPage() int64 {
	if l.added > 0 {
		return l.next
	}
	return roundUp(max(l.written[0].record, l.written[1].record), pageBytes)
}

// Add returns once both files have an addition, which must fit and not be empty. The first must have all that has changed since
// the older record. After a failure none fits until two records have been saved, so no page of a failed sync is believed.
func (l *Log) Add(body []byte) error {
	at, addition := l.nextPage(), l.addition(body)
	// A write of less than a page would first have to read it, if the kernel has dropped it.
	addition = append(addition, make([]byte, wholePages(len(addition))-int64(len(addition)))...)
	second := make(chan error, 1)
	go func() { second <- l.addTo(1, addition, at) }()
	if err := errors.Join(l.addTo(0, addition, at), <-second); err != nil {
		l.Close()
		return err
	}
	l.added, l.next, l.sealed = l.added+1, at+int64(len(addition)), false
	return nil
}

func (l *Log) addition(body []byte) []byte {
	return format(l.files.saves-1, binary.LittleEndian.AppendUint32(nil, l.added+1), body)
}

func (l *Log) addTo(file int, addition []byte, at int64) error {
	if l.open[file] == nil {
		f, err := l.files.FS.OpenReadWrite(l.files.Paths()[file], vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.open[file] = f
	}
	if _, err := l.open[file].WriteAt(addition, at); err != nil {
		return err
	}
	return l.open[file].SyncData()
}

// Seal is for when no addition is likely to follow soon. Nothing rests on it, so it is not synced, and may fail.
func (l *Log) Seal() {
	if l.added == 0 || l.sealed {
		return
	}
	for _, f := range l.open {
		_, _ = f.WriteAt(l.addition(nil), l.next)
	}
	l.sealed = true
}

// Close ends the additions. The Log can still save records, and then take new ones.
func (l *Log) Close() {
	for _, f := range l.open {
		if f != nil {
			_ = f.Close() // All that counts has been synced.
		}
	}
	*l = Log{files: l.files}
}

func wholePages(bytes int) int64 { return roundUp(int64(bytes), pageBytes) }

func roundUp(bytes, unit int64) int64 { return (bytes + unit - 1) / unit * unit }
