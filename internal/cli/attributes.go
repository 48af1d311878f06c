package cli

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
)

// kind is a file's mode, of which Varve keeps as much as git does.
type kind uint32

const (
	kindPlain      kind = 0o100644
	kindExecutable kind = 0o100755
	kindLink       kind = 0o120777

	modeKey = "mode"
)

// attributes are what a file has on a disk besides its bytes. In a namespace they are metadata, spelt as rclone spells them.
type attributes struct {
	kind kind
	// modified is zero if it is not known. A link has none.
	modified time.Time
}

func attributesOf(info fs.FileInfo) attributes {
	switch mode := info.Mode(); {
	case mode&fs.ModeSymlink != 0:
		return attributes{kind: kindLink}
	case mode&0o100 != 0:
		return attributes{kindExecutable, info.ModTime()}
	}
	return attributes{kindPlain, info.ModTime()}
}

// with returns the attributes as metadata, beside the user's own. That wins, but cannot make a link into a file.
func (a attributes) with(own map[string]string) map[string]string {
	metadata := map[string]string{}
	if !a.modified.IsZero() {
		metadata[names.TimeKey] = decimalSeconds(a.modified)
	}
	maps.Copy(metadata, own)
	if a.kind == kindLink || a.kind == kindExecutable && metadata[modeKey] == "" {
		metadata[modeKey] = strconv.FormatUint(uint64(a.kind), 8)
	}
	return metadata
}

// decimalSeconds writes a plain number, whose fraction has its sign.
func decimalSeconds(t time.Time) string {
	sign := ""
	if t.Unix() < 0 {
		sign, t = "-", time.Unix(-t.Unix(), -int64(t.Nanosecond()))
	}
	return fmt.Sprintf("%s%d.%09d", sign, t.Unix(), t.Nanosecond())
}

// attributesIn ignores values that it cannot read, since another tool may have meant something else by them.
func attributesIn(metadata map[string]string) attributes {
	const typeBits = 0o170000
	a := attributes{kind: kindPlain}
	mode, _ := strconv.ParseUint(metadata[modeKey], 8, 32)
	switch k := kind(mode); {
	case k&typeBits == kindLink&typeBits:
		return attributes{kind: kindLink}
	case k&typeBits == kindPlain&typeBits && k&0o100 != 0:
		a.kind = kindExecutable
	}
	whole, fraction, _ := strings.Cut(metadata[names.TimeKey], ".")
	seconds, secondsErr := strconv.ParseInt(whole, 10, 34)
	nanoseconds, fractionErr := strconv.ParseUint((fraction + "000000000")[:9], 10, 32)
	if secondsErr == nil && fractionErr == nil {
		if a.modified = time.Unix(seconds, int64(nanoseconds)); strings.HasPrefix(whole, "-") {
			a.modified = time.Unix(seconds, -int64(nanoseconds))
		}
	}
	return a
}

// applyTo gives a regular file the attributes. Whoever may read it may run it, so the umask has its say.
func (a attributes) applyTo(root *os.Root, name string) error {
	info, err := root.Lstat(name)
	if err != nil {
		return err
	}
	has := attributesOf(info)
	if has.kind != a.kind {
		mode := info.Mode().Perm() &^ 0o111
		if a.kind == kindExecutable {
			mode |= mode & 0o444 >> 2
		}
		if err := root.Chmod(name, mode); err != nil {
			return err
		}
	}
	if a.modified.IsZero() || has.modified.Equal(a.modified) {
		return nil
	}
	return root.Chtimes(name, time.Time{}, a.modified)
}
