package faults

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// flipBits damages a node that runs, or one that is down.
func flipBits(s *scene) {
	folder := s.rotFolder()
	node, found := s.victim(!strings.HasPrefix(folder, "store"), s.aim())
	if !found {
		return
	}
	if s.oneIn(2) {
		s.down(s.anyEnding(), node)
	} else if s.Pause {
		s.freeze(node) // Or a file that it deletes meanwhile would be made anew.
	}
	flips := pick(s.dice, 1, 3, 30)
	s.rot(node, folder, func(files vfs.FS, path string, data []byte) error {
		file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		for range flips {
			at := s.IntN(len(data))
			_, failure := file.WriteAt([]byte{data[at] ^ 1<<s.IntN(8)}, int64(at))
			err = errors.Join(err, failure)
		}
		s.say(s.name, "flip %d bits among the %d bytes of %s", flips, len(data), path)
		return errors.Join(err, file.Sync(), file.Close())
	})
}

// cutFiles shortens files of a node that is down: by a few bytes, or by any number.
func cutFiles(s *scene) {
	folder := s.rotFolder()
	node, found := s.victim(!strings.HasPrefix(folder, "store"), s.aim())
	if !found {
		return
	}
	s.down(s.anyEnding(), node)
	s.rot(node, folder, func(files vfs.FS, path string, data []byte) error {
		size := pick(s.dice, s.IntN(len(data)), s.IntN(len(data)), max(0, len(data)-1-s.IntN(100)))
		s.say(s.name, "cut %s from %d bytes to %d", path, len(data), size)
		file, err := files.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.Write(data[:size])
		return errors.Join(err, file.Sync(), file.Close(), syncFolder(files, files.PathDir(path)))
	})
}

// rotFolder is "." for the node's own small files, and "" for any file at all.
func (s *scene) rotFolder() string {
	return pick(s.dice, "store", "store", "store/segments", "store/large", "meta/log", "meta/tables", "meta", ".", "")
}

// rot harms one or all of the files in a folder, each of which is given without the zeros at its end.
func (s *scene) rot(node, folder string, harm func(files vfs.FS, path string, data []byte) error) {
	const maxFiles = 40
	s.touch(node)
	s.edit(node, func(m *member) { m.since.rotten = true })
	files, dir := s.site.Files(node)
	paths := s.shuffled(listFiles(files, files.PathJoin(dir, folder), folder != "."))
	left := pick(s.dice, 1, 3, maxFiles)
	for _, path := range paths {
		if data := bytes.TrimRight(readFile(files, path), "\x00"); len(data) > 0 && left > 0 {
			under := func(part string) bool { return strings.HasPrefix(path, files.PathJoin(dir, part)+"/") }
			s.edit(node, func(m *member) {
				// Only for these does a running node open its parts anew.
				m.since.restarted = m.since.restarted || under("store/index") || under("meta")
				m.since.badLog = m.since.badLog || under("meta/log")
			})
			s.must(harm(files, path, data))
			left--
		}
	}
}

// listFiles passes over what cannot be listed, such as a folder that the node has not made yet.
func listFiles(files vfs.FS, dir string, deep bool) (paths []string) {
	names, _ := files.List(dir)
	slices.Sort(names)
	for _, name := range names {
		path := files.PathJoin(dir, name)
		if info, err := files.Stat(path); err == nil && !info.IsDir() {
			paths = append(paths, path)
		} else if err == nil && deep {
			paths = append(paths, listFiles(files, path, true)...)
		}
	}
	return paths
}

func readFile(files vfs.FS, path string) []byte {
	file, err := files.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	return data
}

func syncFolder(files vfs.FS, dir string) error {
	folder, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
