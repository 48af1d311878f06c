package s3

import (
	"bytes"
	"crypto/md5"
	"math/rand/v2"
	"testing"
)

func TestAnETagIsTheMD5WhicheverOfItsBytesAreLent(t *testing.T) {
	t.Parallel()
	for seed := range byte(20) {
		source := rand.NewChaCha8([32]byte{seed})
		random, b, want := rand.New(source), &body{md5: newEtagHash()}, md5.New()
		give := func(into []byte) {
			_, _ = source.Read(into)
			want.Write(into)
			b.md5.add(into)
		}
		reused, lent := make([]byte, readBytes), make([]byte, 4*readBytes)
		for range random.IntN(12) {
			for range random.IntN(8) {
				give(reused[:random.IntN(readBytes+1)])
			}
			b.Borrow()
			for i := range random.IntN(5) {
				give(lent[i*readBytes:][:random.IntN(readBytes+1)])
			}
			returned := b.Return()
			give(reused[:100])
			<-returned
			clear(lent)
		}
		if !bytes.Equal(b.md5.sum(), want.Sum(nil)) {
			t.Errorf("seed %d gives another sum", seed)
		}
	}
}
