package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"
)

// linkAdvice goes with the refusal of a link whose text would pass for the file that it points to.
const linkAdvice = "Give --follow-links to publish the files that links point to, or --keep-links to publish the links themselves."

// checkLink says why a link within dir would come back from a download without what it points to, if so.
// One that points to nothing here loses nothing, unless it is meant to find something outside.
func (s *selection) checkLink(dir, within, target string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	// Root follows links as the system does, and has an error of its own for one that is absolute or climbs out.
	info, err := root.Stat(within)
	_, bySystem := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil && s.leavesOut(dir, within, info):
		return fmt.Errorf("it is a link to %q, which --include or --exclude leaves out", target)
	case err != nil && (!bySystem || !filepath.IsLocal(path.Dir(within)+"/"+target)):
		return fmt.Errorf("it is a link to %q, which leads out of the folder", target)
	}
	return nil
}

// leavesOut is given a link that leads to something within dir.
func (s *selection) leavesOut(dir, within string, target fs.FileInfo) bool {
	top, topErr := filepath.EvalSymlinks(dir)
	end, endErr := filepath.EvalSymlinks(inFolder(dir, within))
	end, err := filepath.Rel(top, end)
	if errors.Join(topErr, endErr, err) != nil {
		return false
	}
	return matchesAny(s.exclude, end) || !target.IsDir() && !s.takes(end)
}
