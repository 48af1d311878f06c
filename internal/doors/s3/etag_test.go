package s3

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"slices"
	"testing"
)

func TestAnEtagIsTheMD5ThoughItsReaderReusesItsBuffer(t *testing.T) {
	data := make([]byte, 3*inlineBytes+7)
	_, _ = rand.Read(data)
	want := md5.Sum(data)
	for _, step := range []int{1000, 16 << 10, readBytes} {
		h, buffer := newEtagHash(), make([]byte, step)
		for piece := range slices.Chunk(data, step) {
			h.add(buffer[:copy(buffer, piece)])
		}
		if first := h.sum(); !bytes.Equal(first, want[:]) || !bytes.Equal(h.sum(), first) {
			t.Errorf("the sum is wrong after steps of %d", step)
		}
	}
}
