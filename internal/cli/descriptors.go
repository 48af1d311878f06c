package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"
)

var descriptorName = regexp.MustCompile(`^/dev/std(in|out|err)$|^/(dev|proc/[^/]+)/fd/\d+$`)

// isDescriptor finds the names of files that a process has open, whose holder would not see a new one.
func isDescriptor(name string) bool { return descriptorBehind(name) != "" }

// descriptorBehind follows links until it comes to such a name, or else returns "".
func descriptorBehind(name string) string {
	for range maxLinks {
		if clean := filepath.Clean(name); descriptorName.MatchString(clean) {
			return clean
		}
		target, err := os.Readlink(name)
		if err != nil {
			break
		}
		if dir, _ := filepath.Split(name); !filepath.IsAbs(target) {
			target = dir + target
		}
		name = target
	}
	return ""
}

// sharedOutput returns a copy of the descriptor that is named, if that is a job's log: a plain file that is standard output or error,
// or is open for appending. To open it anew would empty it. For any other name it returns nil.
func sharedOutput(name string) *os.File {
	var named, held unix.Stat_t
	if name = descriptorBehind(name); name == "" || unix.Stat(name, &named) != nil || named.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil
	}
	logs := []int{unix.Stdout, unix.Stderr}
	if fd, err := strconv.Atoi(filepath.Base(name)); err == nil {
		if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0); err == nil && flags&unix.O_APPEND != 0 {
			logs = []int{fd}
		}
	}
	for _, fd := range logs {
		if unix.Fstat(fd, &held) == nil && held.Dev == named.Dev && held.Ino == named.Ino {
			if copied, err := unix.Dup(fd); err == nil {
				return os.NewFile(uintptr(copied), name)
			}
		}
	}
	return nil
}
