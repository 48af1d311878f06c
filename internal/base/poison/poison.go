// Package poison makes the misuse of recycled memory loud, in builds with the tag `poison` or the race detector. What is given back
// is overwritten, so a late read gets nonsense at once and not by chance. A second return panics, and so does a late write.
//
// In any other build it does nothing, and costs nothing.
package poison

import "bytes"

// mark is what fills memory that has been given back.
const mark = "\xdb<given back>\xbd\xfe\xed"

// Fill overwrites bytes whose life has ended.
func Fill(dead []byte) {
	if !On {
		return
	}
	for filled := copy(dead, mark); filled < len(dead); {
		filled += copy(dead[filled:], dead[:filled])
	}
}

func filled(buffer []byte) bool {
	return bytes.HasPrefix(buffer, []byte(mark)) && bytes.Equal(buffer[len(mark):], buffer[:len(buffer)-len(mark)])
}

// TakeBack is for a whole buffer that goes into a pool.
func TakeBack(buffer []byte) {
	if On && filled(buffer) {
		panic("a buffer was given back twice")
	}
	Fill(buffer)
}

// Lend is for one that comes out again.
func Lend(buffer []byte) {
	if !On {
		return
	}
	if !filled(buffer) {
		panic("a buffer was written after it was given back")
	}
	copy(buffer, "<lent, and unset>")
}
