package fuzztest

import (
	"errors"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Image is the files under a folder, by path. A folder's path ends in a slash.
type Image map[string][]byte

// TakeImage reads all that is under a folder.
func TakeImage(t testing.TB, fs vfs.FS, dir string) Image {
	t.Helper()
	image := Image{dir + "/": nil}
	names, err := fs.List(dir)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			maps.Copy(image, TakeImage(t, fs, path))
			continue
		}
		file, openErr := fs.Open(path)
		if openErr != nil {
			t.Fatal(openErr)
		}
		data, readErr := io.ReadAll(file)
		image[path], err = data, errors.Join(err, readErr, file.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	return image
}

// Files returns the paths of the files that hold anything, in order.
func (image Image) Files() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(image)), func(path string) bool { return len(image[path]) == 0 })
}

// Damaged returns a copy in which files have been damaged or removed, for as long as the script lasts.
func (image Image) Damaged(s *Script) Image {
	damaged, paths := maps.Clone(image), image.Files()
	for s.More() {
		if path, remove := Pick(s, paths...), s.Byte() == 0xff; remove {
			delete(damaged, path)
		} else {
			damaged[path] = Damage(s, damaged[path])
		}
	}
	return damaged
}

// Restore returns a new disk with these files.
func (image Image) Restore(t testing.TB) vfs.FS {
	t.Helper()
	fs := vfs.NewMem()
	for _, path := range slices.Sorted(maps.Keys(image)) {
		var err error
		var file vfs.File
		if path[len(path)-1] == '/' {
			err = fs.MkdirAll(path[:len(path)-1], 0o700)
		} else if file, err = fs.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			_, err = file.Write(slices.Clone(image[path])) // A write may spoil its buffer.
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return fs
}
