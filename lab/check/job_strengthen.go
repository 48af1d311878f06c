package check

import (
	"context"
	"fmt"
	"time"
)

const (
	// The files of one round fill two packs, which is enough for upkeep to pack what is left of them.
	strengthenedFiles = 2 * folders * filesPerFolder
	strengthenedBytes = 15 << 10
	strengthenRest    = 15 * time.Millisecond
	erasure           = "erasure"
)

// Strengthening is a namespace of copies, in which a job asks for stripes. It needs a stripe that can lose more than the copies.
func Strengthening() NamespaceLoad {
	return NamespaceLoad{Name: "raised", Protection: "replicated", KeepVersions: 1, Rest: 5 * time.Second, Jobs: Jobs{Strengtheners: 1}}
}

// runStrengthener puts many files as copies, and then each again as a stripe. That empties their first packs, so upkeep
// moves the rest of them just as they are being made stronger.
func (j *job) runStrengthener(ctx context.Context, stop <-chan struct{}) {
	put := func(protection string, changes ...Change) bool {
		return j.attempt(ctx, j.goClient(), j.newRequest(j.declare(Write{Changes: changes, Protection: protection})), kindWrite).Code == CodeOK
	}
	for j.rest(stop, j.load.Rest) {
		files := make([]Change, strengthenedFiles)
		for i := range files {
			files[i] = Change{Path: fmt.Sprintf("d%d/s%d", i%folders, i/folders), Content: &Content{Seed: j.random.Uint64(), Size: strengthenedBytes}}
		}
		if !put("", files...) {
			continue
		}
		for _, file := range files {
			if j.rest(stop, strengthenRest) {
				put(erasure, file)
			}
		}
		// The first half was done before upkeep had cause to begin.
		for _, file := range files[len(files)/2:] {
			if j.rest(stop, strengthenRest) {
				ctx, cancel := context.WithTimeout(ctx, glanceBound)
				j.Stat(ctx, j.goClient(), Call{Path: file.Path})
				cancel()
			}
		}
	}
}

// checkStrength requires that a file whose commit asked for a stripe is never seen as copies that can lose less.
func (c *checker) checkStrength(stat *Call) {
	version := stat.Files[0].Version
	if version == 0 || version > c.Head || c.authors[version].Protection != erasure || c.Stripe.Parity < c.Copies {
		return
	}
	for _, block := range stat.Blocks {
		if c.count("strengthened blocks"); block.Protection == fmt.Sprintf("%dx", c.Copies) {
			c.breach(neverWeaker, "a file that was put as a stripe lies as copies, which can lose less", stat, c.authors[version])
		}
	}
}
