package block

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"testing"
)

func TestAHasherGivesTheSameHashesHoweverFarItHasFollowed(t *testing.T) {
	for _, size := range []int{SliceBytes, 2 * SliceBytes, 2*SliceBytes + 5} {
		want := make([]byte, size)
		_, _ = rand.Read(want)
		var sliceHashes []byte
		for slice := range slices.Chunk(want, SliceBytes) {
			if hash := HashSlice(slice); size > SliceBytes {
				sliceHashes = append(sliceHashes, hash[:]...)
			}
		}
		for _, step := range []int{1000, LargeBytes, SliceBytes - 1, size} {
			var h Hasher
			buffer := make([]byte, size)
			for n := copy(buffer[:step], want); n < size; n += copy(buffer[n:min(n+step, size)], want[n:]) {
				h.Follow(buffer[:n])
			}
			if b := h.Describe(buffer); Hash(b.Sha256) != sha256.Sum256(want) || !bytes.Equal(b.SliceHashes, sliceHashes) {
				t.Errorf("the hashes of %d bytes are wrong after steps of %d", size, step)
			}
		}
	}
}

func TestTheHashOfASliceIsPartOfTheStoredFormat(t *testing.T) {
	hash := HashSlice(bytes.Repeat([]byte("varve"), SliceBytes)[:SliceBytes])
	if got := hex.EncodeToString(hash[:]); got != "b494df70ee82f728610e6c3568d4fe9b" {
		t.Errorf("a slice hashes to %s", got)
	}
}
