package read

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Range is a part of a file. It is clipped to the file.
type Range struct {
	Offset, Length uint64
	// FromEnd makes it the file's last Length bytes.
	FromEnd bool
}

// clip returns the part of a file of that size which the range means.
func (r Range) clip(size uint64) (offset, length uint64) {
	if offset = min(r.Offset, size); r.FromEnd {
		offset = size - min(r.Length, size)
	}
	return offset, min(r.Length, size-offset)
}

// parsePosition takes a number of any size, as HTTP asks. One that does not fit lies beyond every file.
func parsePosition(digits string) (uint64, error) {
	position, err := strconv.ParseUint(digits, 10, 63)
	if errors.Is(err, strconv.ErrRange) && strings.Trim(digits, "0123456789") == "" {
		return position, nil
	}
	return position, err
}

// ParseRange reads an HTTP header: "bytes=A-B", "bytes=A-" or "bytes=-N".
func ParseRange(header string) (Range, error) {
	if header == "" {
		return Range{Length: math.MaxUint64}, nil
	}
	spec, inBytes := strings.CutPrefix(header, "bytes=")
	from, to, dashed := strings.Cut(spec, "-")
	first, firstErr := parsePosition(from)
	last, lastErr := parsePosition(to)
	switch {
	case !inBytes || !dashed:
	case from == "" && lastErr == nil:
		return Range{Length: last, FromEnd: true}, nil
	case to == "" && firstErr == nil:
		return Range{Offset: first, Length: math.MaxUint64}, nil
	case firstErr == nil && lastErr == nil && first <= last:
		return Range{Offset: first, Length: last - first + 1}, nil
	}
	return Range{}, errs.New(errs.Invalid, "%.80q is not one range of bytes", header)
}
