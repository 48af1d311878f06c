package raftlog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
)

func fuzzConfig(fs vfs.FS, reached Position) Config {
	c := config(fs)
	c.SegmentBytes, c.Reached = 4<<10, reached
	return c
}

// contents reads all that a log holds.
func contents(t testing.TB, l *Log) string {
	var all bytes.Buffer
	for _, group := range slices.Sorted(slices.Values(l.Groups())) {
		r := l.Reader(group)
		fmt.Fprintf(&all, "group %d: %x\n", group, fuzztest.Encode(l.State(group)))
		first, _ := r.FirstIndex()
		last, _ := r.LastIndex()
		for index := first; index-first < last+1-first; index++ {
			entries, err := r.Entries(index, index+1, 0)
			must(t, err)
			if term, err := r.Term(index); err != nil || entries[0].GetIndex() != index || entries[0].GetTerm() != term {
				t.Fatalf("entry %d of group %d, of term %d, reads as %v (%v)", index, group, term, entries[0], err)
			}
			fmt.Fprintf(&all, "%d %d %q\n", index, entries[0].GetTerm(), entries[0].Data)
		}
	}
	return all.String()
}

// closedLog returns the files of a log of two groups and several segments, what it holds, and where it ends.
func closedLog(f *testing.F) (fuzztest.Image, string, Position) {
	fs := vfs.NewMem()
	l, err := Open(fuzzConfig(fs, Position{}))
	must(f, err)
	for group := uint64(1); group <= 2; group++ {
		must(f, l.Update(group, func(s *State) bool { s.Replica = 7; return true }))
	}
	for i := range uint64(12) {
		must(f, add(l, 1+i%2, 1+i/2*2, 3+i/2*2, 1+i, 150+int(i)))
	}
	must(f, l.Update(2, func(s *State) bool { s.BaseIndex, s.BaseTerm = 2, 2; return false }))
	held, end := contents(f, l), l.Synced()
	must(f, l.Close())
	return fuzztest.TakeImage(f, fs, "/log"), held, end
}

// FuzzDamagedLog wants a log whose files have been damaged to be refused, or to hold just what it held.
func FuzzDamagedLog(f *testing.F) {
	image, held, end := closedLog(f)
	f.Add([]byte{})
	for how := range byte(8) {
		f.Add([]byte{how, 0, how, 32 * how, 9, 20})
	}
	f.Fuzz(func(t *testing.T, damage []byte) {
		fs := image.Damaged(fuzztest.NewScript(damage, 48)).Restore(t)
		fuzztest.Bounded(t, 16<<20, func() {
			l, err := Open(fuzzConfig(fs, end))
			if err != nil && len(damage) > 0 {
				return
			}
			must(t, err)
			defer l.Close()
			if got := contents(t, l); got != held {
				t.Fatalf("the log holds\n%s\nand held\n%s", got, held)
			}
		})
	})
}

// FuzzLogRecords ends a log with any records under good checksums. It must be refused, or else be whole, and the same
// when it is opened again.
func FuzzLogRecords(f *testing.F) {
	image, _, end := closedLog(f)
	state, _ := appendState(nil, recordState, 1, &State{Replica: 7, BaseIndex: 3, BaseTerm: 3})
	reset, _ := appendState(nil, recordReset, 3, &State{Replica: 8, BaseIndex: 40})
	f.Add(uint8(frameRecords), appendHard(appendEntry(nil, recordEntry, 1, entry(9, 20, 5)), Append{Group: 1, Term: 20, Commit: 9}))
	f.Add(uint8(frameRecords), appendEntry(state, recordCarried, 1, entry(4, 3, 5)))
	f.Add(uint8(frameRecords), appendEntry(reset, recordEntry, 3, entry(41, 1, 5)))
	f.Add(uint8(frameSeal), []byte{})
	f.Fuzz(func(t *testing.T, kind uint8, records []byte) {
		files, path := maps.Clone(image), segmentPaths(t, image.Restore(t))[end.Segment-1]
		h, _ := parseHeader(files[path])
		frame := append(make([]byte, frameHeaderBytes), records...)
		h.kind, h.synced = frameKind(kind), end.Bytes
		h.put(frame)
		files[path] = slices.Concat(files[path][:end.Bytes], frame, make([]byte, 4<<10))
		fs, held := files.Restore(t), ""
		for opened := range 2 {
			fuzztest.Bounded(t, 16<<20+100*len(records), func() {
				l, err := Open(fuzzConfig(fs, end))
				if err != nil && held == "" {
					return
				}
				must(t, err)
				defer l.Close()
				got := contents(t, l)
				if opened > 0 && got != held {
					t.Fatalf("the log holds\n%s\nand held\n%s", got, held)
				}
				held = got
			})
		}
	})
}
