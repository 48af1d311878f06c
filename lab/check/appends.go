package check

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/client"
)

// An append names the blocks that a file has, and sends only what is new. A longer Content of the same seed begins with the shorter
// one's bytes, so the model takes it for a put whose Content also says where its blocks end.

// Appends counts those that made a version, or went into a transaction.
const Appends = "appends"

// recentWrites are searched for the content that a file has.
const recentWrites = 2000

// appendTo looks at a file as a client would, and returns the change that adds to it. It fails if it cannot tell what the file holds,
// or if the file would grow too large.
func (j *job) appendTo(ctx context.Context, file Call) (change Change, version uint64, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	stat, err := j.goClient().Stat(ctx, j.address(file))
	if err != nil {
		return Change{}, 0, false
	}
	content, found := j.contentOf(stat.Size, stat.Blocks)
	if !found {
		return Change{}, 0, false
	}
	kept := stat.Blocks
	// As the Python library does now and then, this joins short blocks at the end to the new bytes.
	for len(kept) > 0 && kept[len(kept)-1].Size < blockSizeBytes && j.oneIn(4) {
		kept = kept[:len(kept)-1]
	}
	var sizes []string
	for _, block := range kept {
		sizes = append(sizes, strconv.FormatInt(block.Size, 10))
	}
	content.Size, content.Kept = content.Size+1+j.random.Int64N(2<<10), strings.Join(sizes, " ")
	if j.oneIn(40) {
		content.Size += blockSizeBytes
	}
	// Jobs read any of their files together with others, which is refused for a larger one.
	if content.Size > client.MaxBatchedBytes {
		return Change{}, 0, false
	}
	return Change{Path: file.Path, Content: &content}, stat.Version, true
}

// appendSome adds to one file a few times. Some appends have no condition, and so may name blocks that are being collected.
func (j *job) appendSome(ctx context.Context, stop <-chan struct{}) {
	path := j.drawPath()
	if len(j.seen.Files) > 0 {
		if seen := j.seen.Files[j.random.IntN(len(j.seen.Files))].Path; strings.HasPrefix(seen, "d") {
			path = seen
		}
	}
	for range 1 + j.random.IntN(3) {
		change, version, ok := j.appendTo(ctx, Call{Path: path})
		if !ok {
			return
		}
		if !j.oneIn(4) {
			change.IfVersion = &version
		}
		if j.oneIn(3) && !j.rest(stop, 2*j.load.Rest) {
			return
		}
		j.submit(ctx, Write{Changes: []Change{change}})
	}
}

// contentOf finds a write of the bytes that have these blocks.
func (r *Recorder) contentOf(sizeBytes int64, blocks []client.Block) (Content, bool) {
	r.mu.Lock()
	recent := r.Writes[max(0, len(r.Writes)-recentWrites):]
	r.mu.Unlock()
	for _, w := range slices.Backward(recent) {
		for _, change := range w.Changes {
			if content := change.Content; content != nil && content.Size == sizeBytes && hasBlocks(content.Bytes(), blocks) {
				return *content, true
			}
		}
	}
	return Content{}, false
}

func hasBlocks(data []byte, blocks []client.Block) bool {
	for _, block := range blocks {
		if block.Size > int64(len(data)) || fmt.Sprintf("%x", sha256.Sum256(data[:block.Size])) != block.SHA256 {
			return false
		}
		data = data[block.Size:]
	}
	return len(data) == 0
}

func (c Content) keptSizes() (sizes []int64) {
	for _, text := range strings.Fields(c.Kept) {
		size, _ := strconv.ParseInt(text, 10, 64) // appendTo has written it.
		sizes = append(sizes, size)
	}
	return sizes
}

// blockSizes are those that were kept, and then the namespace's own cut of the rest.
func (c Content) blockSizes() []int64 {
	sizes, rest := c.keptSizes(), c.Size
	for _, size := range sizes {
		rest -= size
	}
	for ; rest > 0; rest -= blockSizeBytes {
		sizes = append(sizes, min(rest, blockSizeBytes))
	}
	return sizes
}

func (c Content) blocks() (blocks [][]byte) {
	data := c.Bytes()
	for _, size := range c.blockSizes() {
		blocks, data = append(blocks, data[:size]), data[size:]
	}
	return blocks
}

func (c Change) appends() bool { return c.Content != nil && c.Content.Kept != "" }

// appends reports whether the write needs a single attempt, since the Go client has no append.
func (w *Write) appends() bool { return slices.ContainsFunc(w.Changes, Change.appends) }

// checkCut requires that an append has kept the blocks that it named. Else it has stored the whole file again.
func (c *checker) checkCut(stat *Call, content Content) {
	isCut := slices.EqualFunc(stat.Blocks, content.blockSizes(), func(block Block, size int64) bool { return block.Size == size })
	if content.Kept != "" && !isCut {
		c.breach(appended, "a file does not have the blocks that its append named", stat, content)
	}
}
