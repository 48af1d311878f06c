package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// maxLinks is how many the system follows in one path.
const maxLinks = 40

// linkAdvice goes with the refusal of a link whose text would pass for the file that it points to.
const linkAdvice = "Give --follow-links to publish the files that links point to, or --keep-links to publish the links themselves."

// checkLinkedFolder is for a link that is not chosen by its own name. If it leads to a folder, files in that may be.
func (s *selection) checkLinkedFolder(ctx context.Context, dir, within string) error {
	name := inFolder(dir, within)
	if folder, err := leadsToFolder(name); !folder {
		return err // A sync asks again before it deletes behind a link that leads nowhere.
	}
	target, err := os.Readlink(name)
	if err != nil {
		return err
	}
	if refusal := s.checkLink(ctx, dir, within, target); refusal != nil && s.hasBehind(ctx, dir, within, s.takes, map[string]bool{}) {
		return refusal
	}
	return nil
}

// leadsToFolder fails if that cannot be known.
func leadsToFolder(link string) (bool, error) {
	info, err := os.Stat(link)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) {
		return false, nil
	}
	return err == nil && info.IsDir(), err
}

// hasBehind reports whether a linked folder has a file that is sought, also behind further links, or may have one where it cannot be listed.
// `above` has the folders that links have led to on the way there.
func (s *selection) hasBehind(ctx context.Context, dir, link string, sought func(string) bool, above map[string]bool) bool {
	folder, _ := filepath.EvalSymlinks(inFolder(dir, link))
	if above[folder] || !s.mayTakeIn(link) {
		return false
	} else if isFolder, err := leadsToFolder(inFolder(dir, link)); !isFolder {
		return err != nil
	}
	above[folder] = true
	defer delete(above, folder)
	return walkFolder(dir, link+"/", func(within string, entry fs.DirEntry, err error) error {
		switch {
		case ctx.Err() != nil, err != nil && s.mayTakeIn(within):
			return fs.SkipAll
		case err != nil || entry.IsDir():
		case sought(within), entry.Type() == fs.ModeSymlink && s.hasBehind(ctx, dir, within, sought, above):
			return fs.SkipAll
		}
		return nil
	}) != nil
}

// isAbsent is for a path that walkLocal has not visited. That passes over what downloads have left, and does not look behind links.
func (s *selection) isAbsent(ctx context.Context, dir, within string) (bool, error) {
	if isPartial(path.Base(within)) || slices.ContainsFunc(strings.Split(within, "/"), isAside) {
		_, err := os.Lstat(inFolder(dir, within))
		return err != nil, nil
	}
	for folder := path.Dir(within); folder != "." && !s.keepLinks && len(s.include) > 0; folder = path.Dir(folder) {
		name := inFolder(dir, folder)
		if target, notLink := os.Readlink(name); notLink == nil && !s.takes(folder) {
			if _, err := os.Stat(name); err != nil || s.followLinks || s.checkLink(ctx, dir, folder, target) != nil {
				return false, invalid("%s is a link to %q, which cannot be followed, so it is not known whether %q is gone; remove the link, or leave it out with --exclude",
					name, target, within)
			}
		}
	}
	return true, nil
}

// checkLink says why a link within dir would come back from a download without what it points to, if so.
// One that points to nothing here loses nothing, unless it is meant to find something outside.
func (s *selection) checkLink(ctx context.Context, dir, within, target string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	// Root follows links as the system does, and has an error of its own for one that is absolute or climbs out.
	info, err := root.Stat(within)
	_, bySystem := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil && (s.leavesOut(ctx, dir, within, info) || s.takes(within) && s.leavesOutAStep(dir, within)):
		return fmt.Errorf("it is a link to %q, which --include or --exclude leaves out", target)
	case err != nil && (!bySystem || !filepath.IsLocal(path.Dir(within)+"/"+target)):
		return fmt.Errorf("it is a link to %q, which leads out of the folder", target)
	}
	return nil
}

// leavesOutAStep reports whether the way to something within dir leads through a link that is not taken.
func (s *selection) leavesOutAStep(dir, way string) bool {
	for reached, links := ".", 0; way != "" && links < maxLinks; {
		var name string
		name, way, _ = strings.Cut(way, "/")
		step := path.Join(reached, name)
		if target, notLink := os.Readlink(inFolder(dir, step)); notLink != nil {
			reached = step
		} else if !s.takes(step) {
			return true
		} else {
			way, links = target+"/"+way, links+1
		}
	}
	return false
}

// leavesOut is given a link that leads to something within dir.
func (s *selection) leavesOut(ctx context.Context, dir, within string, target fs.FileInfo) bool {
	top, topErr := filepath.EvalSymlinks(dir)
	end, endErr := filepath.EvalSymlinks(inFolder(dir, within))
	end, err := filepath.Rel(top, end)
	if errors.Join(topErr, endErr, err) != nil {
		return false
	}
	if !target.IsDir() {
		return !s.takes(end)
	}
	onlyByLink := func(file string) bool {
		return s.takes(file) && !s.takes(path.Join(end, strings.TrimPrefix(file, within)))
	}
	return matchesAny(s.exclude, end) || len(s.include)+len(s.exclude) > 0 && s.hasBehind(ctx, dir, within, onlyByLink, map[string]bool{})
}
