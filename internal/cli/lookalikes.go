package cli

import (
	"crypto/rand"
	"errors"
	"hash/maphash"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Some file systems take IMG.tif and img.tif for one name, or the two forms of é, and each has its own rules, which may
// differ from folder to folder. So names that any might confuse are only suspects, and the folder itself is asked.

// lookalikes holds the suspects of one download, by what is left of them without case and form.
type lookalikes map[string][]string

// add returns the earlier paths that a file system might take for this one.
func (l lookalikes) add(local string) (earlier []string) {
	key := looksOf(local)
	earlier = slices.Clip(l[key])
	l[key] = append(l[key], local)
	return earlier
}

// sieve finds the lookalikes in a listing that may have millions of files, while that is being downloaded. In memory it keeps only a
// hash of each path's looks. A file whose hash has come before waits for the listing's end, when the earlier paths are looked up.
type sieve struct {
	pass     func(seenFile)
	seed     maphash.Seed
	seen     map[uint64]struct{}
	passed   spool[string]
	suspects []seenFile
}

// newSieve gives `pass` each file once, with its lookalikes. It must be closed.
func newSieve(pass func(seenFile)) *sieve {
	return &sieve{pass: pass, seed: maphash.MakeSeed(), seen: map[uint64]struct{}{}}
}

func (s *sieve) add(file seenFile) {
	hash := maphash.String(s.seed, looksOf(file.local))
	if _, found := s.seen[hash]; found {
		s.suspects = append(s.suspects, file)
		return
	}
	s.seen[hash] = struct{}{}
	s.passed.add(file.local)
	s.pass(file)
}

func (s *sieve) finish() error {
	if len(s.suspects) == 0 {
		return nil
	}
	earlier := lookalikes{}
	for _, file := range s.suspects {
		earlier[looksOf(file.local)] = nil
	}
	for local, err := range s.passed.all() {
		if err != nil {
			return err
		}
		if _, suspected := earlier[looksOf(local)]; suspected {
			earlier.add(local)
		}
	}
	for _, file := range s.suspects {
		file.lookalikes = earlier.add(file.local)
		s.pass(file)
	}
	return nil
}

func (s *sieve) close() { s.passed.close() }

// looksOf is the same for all paths that a file system might confuse.
func looksOf(local string) string {
	parts := strings.Split(local, "/")
	for i, part := range parts {
		parts[i] = strings.TrimRight(fold(part), ". ") // FAT drops final dots and spaces.
	}
	return strings.Join(parts, "\x00")
}

// fold also drops invisible characters, which HFS+ and ext4 pass over.
func fold(name string) string {
	if !strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
		return strings.ToLower(name)
	}
	return strings.Map(dropInvisible, norm.NFKD.String(cases.Fold().String(strings.ToUpper(norm.NFKD.String(name)))))
}

func dropInvisible(r rune) rune {
	if unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
		return -1
	}
	return r
}

// checkApart keeps a file from replacing an earlier one of the same download.
func (f fetcher) checkApart(local string, earlier []string) error {
	for _, other := range earlier {
		same, err := f.isSamePlace(other, local)
		if err != nil {
			return err
		}
		if same {
			return invalid("%+q and %+q are one file in %s, whose file system does not tell such names apart, so the second was not saved; "+
				"download to another file system, or get it by itself under another name", other, local, f.root.Name())
		}
	}
	return nil
}

// isSamePlace is given two lookalikes, which have as many parts.
func (f fetcher) isSamePlace(a, b string) (same bool, err error) {
	ours, theirs := strings.Split(a, "/"), strings.Split(b, "/")
	for i := range ours {
		if ours[i] == theirs[i] {
			continue
		}
		if same, err = f.isSameName(path.Join(".", path.Join(ours[:i]...)), ours[i], theirs[i]); !same {
			return false, err
		}
	}
	return true, nil
}

// isSameName makes an empty file that is spelt like one name, and looks for it as the other. Only the parts that differ
// are used, so that a long name leaves room for the prefix.
func (f fetcher) isSameName(folder, a, b string) (bool, error) {
	root, err := enter(f.root, folder)
	if err != nil {
		return false, err
	}
	defer root.Close()
	x, y, prefix, suffix := []rune(a), []rune(b), partialPrefix+rand.Text()[:8], ""
	for len(x) > 0 && len(y) > 0 && x[0] == y[0] {
		x, y = x[1:], y[1:]
	}
	for len(x) > 0 && len(y) > 0 && x[len(x)-1] == y[len(y)-1] {
		x, y, suffix = x[:len(x)-1], y[:len(y)-1], partialSuffix
	}
	made, sought := prefix+string(x)+suffix, prefix+string(y)+suffix
	if f.spell != nil {
		made, sought = f.spell(made), f.spell(sought)
	}
	probe, err := root.OpenFile(made, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return false, err
	}
	defer func() { _ = errors.Join(probe.Close(), root.Remove(made)) }() // At worst an empty file stays.
	if _, err = root.Lstat(sought); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
