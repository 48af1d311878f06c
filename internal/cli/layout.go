package cli

import (
	"fmt"
	"strings"
)

// layout gives each file of a listing a path that a file system can hold. A namespace may have both `a` and `a/b`, and
// the file then becomes `a~1`, or `a~2` if the listing has that name too, and so on. The script in docs/citing.md
// follows the same rule, so it can never change.
//
// A listing is in byte order, so all that begins with a file's path follows it at once. The file waits until that has passed.
type layout struct {
	// place is called once for each file.
	place func(path, local string)
	// Each waiting file's path begins with that of the one before.
	waiting []waitingFile
}

type waitingFile struct {
	path     string
	isFolder bool
	// taken holds the endings, such as "~1", that make its path into another file's or folder's.
	taken map[string]bool
}

func (l *layout) add(path string) {
	for len(l.waiting) > 0 && !strings.HasPrefix(path, l.waiting[len(l.waiting)-1].path) {
		l.placeLast()
	}
	for i := range l.waiting {
		l.waiting[i].notice(path)
	}
	l.waiting = append(l.waiting, waitingFile{path: path, taken: map[string]bool{}})
}

func (l *layout) finish() {
	for len(l.waiting) > 0 {
		l.placeLast()
	}
}

func (l *layout) placeLast() {
	file := l.waiting[len(l.waiting)-1]
	l.waiting = l.waiting[:len(l.waiting)-1]
	ending := ""
	for n := 1; file.isFolder && (ending == "" || file.taken[ending]); n++ {
		ending = fmt.Sprint("~", n)
	}
	l.place(file.path, file.path+ending)
}

func (f *waitingFile) notice(longer string) {
	ending, _, inFolder := strings.Cut(longer[len(f.path):], "/")
	if inFolder && ending == "" {
		f.isFolder = true
	} else if strings.HasPrefix(ending, "~") {
		f.taken[ending] = true
	}
}
