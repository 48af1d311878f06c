package cli

import (
	"cmp"
	"hash/maphash"
	"iter"
	"path"
	"slices"

	"github.com/tidewater-imaging/varve/client"
)

// wanted is the listing that a sync downwards goes by. It must be closed.
type wanted struct {
	// from is where the files are, at the version that was listed.
	from   client.Address
	at     uint64
	listed spool[wantedFile]
	// files and folders are their places on this machine, once the listing is whole.
	files, folders places
	// done is set for each file that has been counted, by its number.
	done []bool
}

// wantedFile is a seenFile as a spool can keep it.
type wantedFile struct {
	File  client.File
	Stamp client.Stamp
	Local string
}

func (w *wanted) add(file seenFile) {
	w.from, w.at = file.Address, file.stat.At
	w.listed.add(wantedFile{file.stat.File, file.stat.Stamp(), file.local})
}

func (w *wanted) finish() error {
	w.files, w.folders, w.done = newPlaces(w.listed.count), newPlaces(0), make([]bool, w.listed.count)
	var last string
	for file, err := range w.listed.all() {
		if err != nil {
			return err
		}
		w.files.add(file.Local)
		for folder := path.Dir(file.Local); folder != "." && !liesIn(last, folder); folder = path.Dir(folder) {
			w.folders.add(folder)
		}
		last = file.Local
	}
	w.files.finish()
	w.folders.finish()
	return nil
}

func liesIn(file, folder string) bool {
	return len(file) > len(folder) && file[len(folder)] == '/' && file[:len(folder)] == folder
}

// all yields the files in the order in which they were added.
func (w *wanted) all() iter.Seq2[seenFile, error] {
	return func(yield func(seenFile, error) bool) {
		number, suspects := 0, lookalikes{}
		for listed, err := range w.listed.all() {
			stat := client.Stat{File: listed.File.WithStamp(listed.Stamp), At: w.at}
			file := seenFile{Address: w.from.WithPath(stat.Path), stat: stat, local: listed.Local, number: number}
			if len(w.files.like(file.local)) > 1 {
				file.lookalikes = suspects.add(file.local)
			}
			if !yield(file, err) {
				return
			}
			number++
		}
	}
}

// places knows some paths, also as a file system that ignores case sees them. It keeps 16 bytes of hashes for each. If two paths'
// looks should have one hash, they are only suspected of being alike.
type places struct {
	seed   maphash.Seed
	sorted []placeHashes
}

type placeHashes struct{ looks, exact uint64 }

func newPlaces(room int) places {
	return places{seed: maphash.MakeSeed(), sorted: make([]placeHashes, 0, room)}
}

func (p *places) add(local string) {
	p.sorted = append(p.sorted, placeHashes{maphash.String(p.seed, looksOf(local)), maphash.String(p.seed, local)})
}

// finish comes between the last add and the first question.
func (p *places) finish() {
	slices.SortFunc(p.sorted, func(a, b placeHashes) int { return cmp.Compare(a.looks, b.looks) })
}

// like returns those that a file system might take for a path.
func (p *places) like(local string) []placeHashes {
	looks := maphash.String(p.seed, looksOf(local))
	start, _ := slices.BinarySearchFunc(p.sorted, looks, func(a placeHashes, looks uint64) int { return cmp.Compare(a.looks, looks) })
	end := start
	for end < len(p.sorted) && p.sorted[end].looks == looks {
		end++
	}
	return p.sorted[start:end]
}

func (p *places) hasLike(local string) bool { return len(p.like(local)) > 0 }

func (p *places) has(local string) bool {
	exact := maphash.String(p.seed, local)
	return slices.ContainsFunc(p.like(local), func(h placeHashes) bool { return h.exact == exact })
}
