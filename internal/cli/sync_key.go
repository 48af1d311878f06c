package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
)

// digest is what a sync's idempotency key compares: all that it is asked to bring about. Its changes would not do,
// since a repeat finds others, or none. Keys are kept for ever, so this encoding must not change.
func (s *syncer) digest(ctx context.Context, folder string, blockSize int64) ([]byte, error) {
	sum := sha256.New()
	fmt.Fprintf(sum, "sync %x\n", folder)
	if s.delete {
		fmt.Fprintf(sum, "delete %x %x\n", s.include, s.exclude)
	}
	// The files keep their hashes, so that what is sent is what the digest tells of.
	var hashed plan
	defer hashed.close()
	for chunk, err := range s.local.chunks() {
		if err == nil {
			err = hashAll(ctx, chunk, blockSize)
		}
		if err != nil {
			return nil, err
		}
		for _, file := range chunk {
			hashed.add(file)
			fmt.Fprintf(sum, "file %x %o\n", file.path, file.kind)
			for _, b := range file.blocks {
				fmt.Fprintf(sum, "block %s\n", b.SHA256)
			}
		}
	}
	s.local, hashed = hashed, s.local
	return sum.Sum(nil), nil
}
