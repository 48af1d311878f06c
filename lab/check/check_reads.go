package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/client"
)

// blockSizeBytes is small, so that files of several blocks are cheap.
const blockSizeBytes = 256 << 10

// span is some bytes of a Content.
type span struct {
	content        Content
	offset, length int64
}

func (c *checker) checkReads() {
	for _, call := range c.Calls {
		if call.Kind == kindWatch {
			c.checkWatch(call)
			continue
		}
		if call.isWrite() || call.In != 0 || call.Kind == kindAudit || call.Beyond || call.Code != CodeOK && call.Code != client.NotFound {
			continue
		}
		// Only versions and snapshots that a client has already been told of are asked for.
		asked := call.Pin
		if call.Snapshot != "" {
			asked = c.named[call.Snapshot]
		}
		absent := func(at uint64) bool { return call.isOfFile() && !c.seenAt(call.Snapshot, at).has(call.Path) }
		switch {
		case call.Version > c.Head || asked > c.Head || call.To > c.Head:
			c.breach(durable, "a version that had been seen is beyond the head at the end", call)
		case call.Code == client.NotFound && c.mayBeGone(call):
			c.count("reads of what had expired")
		case call.Code == client.NotFound && call.Kind == kindLog && c.folderMayBeForgotten(call):
			c.count("logs of a folder that had left no trace")
		case call.Code == client.NotFound && call.isFreshRead():
			c.sight(sighting{call: call, start: call.Start, end: call.End, fits: absent})
		case call.Code == client.NotFound && !absent(asked) && c.expires():
			c.breach(map[bool]string{true: held, false: retained}[call.Snapshot != ""], "what must be kept was not found", call)
		case call.Code == client.NotFound && !absent(asked):
			c.breach(trueErrors, "what exists was not found", call)
		case call.Code == client.NotFound:
		case call.Snapshot != "" && call.Version != asked:
			c.breach(fixedSnapshots, fmt.Sprintf("the snapshot names version %d, but another was read", asked), call)
		case call.Pin != 0 && call.Version != asked:
			c.breach(wholeCommits, "another version was read than was asked for", call)
		default:
			c.checkSuccess(call)
		}
	}
}

func (c *Call) isOfFile() bool { return c.Kind == kindRead || c.Kind == kindStat }

func (c *checker) checkSuccess(call *Call) {
	switch {
	case call.Kind == kindShow:
		c.checkOldest(call)
	case call.Kind == kindDiff:
		c.checkDiff(call)
	case call.Kind == kindLog && call.Label != "":
		c.checkFilteredLog(call)
	case call.Kind == kindLog && call.Limited:
		c.checkFoldersLog(call)
	case call.Kind == kindLog:
		c.checkLog(call)
	case call.Path != ledgerFolder:
		c.checkAnswer(call, c.seenAt(call.Snapshot, call.Version), wholeCommits)
	}
	if call.isFreshRead() {
		if call.Kind != kindShow {
			c.count("fresh reads")
		}
		c.sight(sighting{call: call, start: call.Start, end: call.End, version: call.Version})
	}
}

// checkAnswer compares a read, stat or listing with the tree that it is of.
func (c *checker) checkAnswer(call *Call, at tree, promise string) {
	paths, content := []string{call.Path}, at[call.Path].content.member(call.Member)
	if call.Kind == kindList {
		paths = slices.DeleteFunc(slices.Sorted(maps.Keys(at)), func(path string) bool { return !call.covers(path) })
		if call.Path == sheafFolder && len(paths) > 0 {
			c.count("large listings")
		}
	}
	var want []File
	for _, path := range paths {
		if file, ok := at[path]; ok {
			if call.S3 && call.Kind == kindList {
				file.version = 0
			}
			want = append(want, File{path, file.version, file.content.Size})
		}
	}
	switch {
	case !slices.Equal(call.Files, want):
		c.breach(promise, "an answer differs from its version, which holds the second line", call, want)
	case call.Kind == kindRead && call.Digest != c.digestOf(span{content, call.Offset, call.Length}):
		c.breach(rightBytes, "a read gave other bytes than were written", call)
	case call.Tag != 0:
		c.checkTag(call, fmt.Sprint(c.digestOf(span{content: content}), content.blockSizes()))
	case call.Kind == kindStat:
		c.checkBlocks(call)
		c.checkCut(call, content)
		c.checkReceipts(call)
		c.checkStrength(call)
	}
}

// checkTag requires equal ETags for equal contents, and only for those.
func (c *checker) checkTag(call *Call, content string) {
	if tag, ok := c.tags[content]; ok && tag != call.Tag || !ok && c.tagged[call.Tag] {
		c.breach(rightBytes, "an ETag does not stand for one content, or a content has two", call)
	}
	c.tags[content], c.tagged[call.Tag] = call.Tag, true
}

func (c *checker) digestOf(s span) string {
	if c.digests[s] == "" {
		data := s.content.Bytes()
		if s.length != 0 {
			data = data[min(s.offset, s.content.Size):min(s.offset+s.length, s.content.Size)]
		}
		c.digests[s] = digest(data)
	}
	return c.digests[s]
}

func (h *History) mayBeCopies(blockBytes int64) bool {
	return h.Protection == "replicated" || h.Protection == "auto" && blockBytes < blockSizeBytes
}

func (c *checker) checkBlocks(call *Call) {
	var sizeBytes int64
	for _, block := range call.Blocks {
		sizeBytes += block.Size
		if what := c.record.weakness(c.History, block, call.Final); what != "" {
			c.breach(protected, what, call)
		}
		c.count("blocks of " + block.Protection)
	}
	if sizeBytes != call.Files[0].Size {
		c.breach(protected, "a file's blocks do not add up to its size", call)
	}
}

// weakness says how a block has less protection than its namespace asks, or returns "".
// Where any fault may fall, a pack is spread over the zones only if they are enough, and once the cluster is whole.
func (r *Record) weakness(h *History, block Block, final bool) string {
	copies, stripe := cmp.Or(h.Copies, 3), cmp.Or(h.Stripe, client.Stripe{Data: 6, Parity: 3})
	shards, spare := int(stripe.Data+stripe.Parity), int(stripe.Parity)
	if block.Protection == fmt.Sprintf("%dx", copies) && h.mayBeCopies(block.Size) {
		shards, spare = int(copies), int(copies-1)
	} else if block.Protection == fmt.Sprintf("%dx", spare+1) && spare >= int(copies) && h.mayBeCopies(block.Size) {
		// Where equal bytes were asked for as copies and as a stripe, copies may stand for both if they survive as many losses.
		shards = spare + 1
	} else if block.Protection != fmt.Sprintf("%d+%d", stripe.Data, stripe.Parity) {
		return "a block has less protection than was asked"
	}
	nodes, zones, fullest := map[string]bool{}, map[string]int{}, 0
	for _, node := range block.Nodes {
		nodes[node] = true
		zones[r.Zones[node]]++
		fullest = max(fullest, zones[r.Zones[node]])
	}
	if len(nodes) != shards || fullest > spare && (!r.Untold || final && r.endsWithRoomFor(shards, spare)) {
		return "a block's shards are too few, or too close together"
	}
	return ""
}

// endsWithRoomFor reports whether the cluster was whole at the end, with nodes up in zones enough.
func (r *Record) endsWithRoomFor(shards, perZone int) bool {
	if len(r.Waits) == 0 || r.Waits[len(r.Waits)-1].Lack != "" {
		return false
	}
	zones := map[string]int{}
	for _, node := range r.Waits[len(r.Waits)-1].Last.Status.Nodes {
		if node.Up && !node.Draining && zones[node.Zone] < perZone {
			zones[node.Zone]++
			shards--
		}
	}
	return shards <= 0
}

// checkReadBack makes sure that, at the end, each file was read at the version that wrote it and in each snapshot.
// Where versions expire, that goes for those which are sure to be left, and for all the files of the first of them.
func (c *checker) checkReadBack() {
	type place struct {
		Snapshot, Path string
		Version        uint64
	}
	read := map[place]bool{}
	for _, call := range c.Calls {
		if call.Final && call.Kind == kindRead && call.Code == CodeOK {
			read[place{call.Snapshot, call.Path, call.Version}] = true
			c.count("files read back")
		}
	}
	need := func(snapshot string, version uint64) {
		for path, file := range c.seenAt(snapshot, version) {
			at := place{snapshot, path, version}
			if path != signaturePath && (snapshot != "" || file.version == version || version == c.firstKept() || c.isKept(version)) && !read[at] {
				c.breach(durable, "a file was not read back", at)
			}
		}
	}
	for version := uint64(1); version <= c.Head; version++ {
		if version >= c.firstKept() || c.isKept(version) {
			need("", version)
		}
	}
	c.checkThinned()
	for name, version := range c.Snapshots {
		if version > c.Head {
			c.breach(durable, "snapshot "+name+" names a version beyond the head")
			continue
		}
		need(name, version)
	}
}
