package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// trashTime is how long an erased shard still reads under `varve dev`.
const trashTime = 3 * time.Second

// mayHaveExpired reports whether both limits of retention may have let the version go by then.
func (c *checker) mayHaveExpired(version uint64, by time.Duration) bool {
	return c.expires() && version != 0 && version+c.KeepVersions <= c.Head &&
		c.notBefore[version+c.KeepVersions] < by && c.notBefore[version+1]+c.KeepFor < by
}

func (c *checker) sourceMayHaveExpired(w *Write, by time.Duration) bool {
	return slices.ContainsFunc(w.Changes, func(change Change) bool { return c.mayHaveExpired(change.FromVersion, by) })
}

// mayBeGone reports whether a read may have lost the version or snapshot that it was of.
// A fresh listing is of the version that its first page named. A fresh read of a file has no such excuse.
func (c *checker) mayBeGone(call *Call) bool {
	switch {
	case c.mayHaveExpired(call.To, call.End):
		return true
	case call.Snapshot != "":
		return c.mayBeRemoved(call.Snapshot, call.End)
	case call.Pin != 0:
		return c.mayHaveExpired(call.Pin, call.End)
	}
	return call.Kind == kindList && c.mayHaveExpired(call.Reached, call.End)
}

func (c *checker) checkOldest(show *Call) {
	if oldest := show.Usage.Oldest; oldest > 1 && (!c.mayHaveExpired(oldest-1, show.End) || oldest-1+c.KeepVersions > show.Version) {
		c.breach(retained, "a version expired while retention covered it", show)
	}
}

func (c *checker) checkDiff(call *Call) {
	c.count("diffs")
	if want := differences(c.model[call.Version], c.model[call.To], call.Path); !slices.Equal(call.Differences, want) {
		c.breach(trueHistory, "a diff is not that of its versions, which is the second line", call, want)
	}
}

func differences(before, after tree, prefix string) (want []client.Difference) {
	for _, path := range changed(before, after) {
		difference := client.Difference{Path: path, Kind: "modified", SizeBefore: before[path].content.Size, SizeAfter: after[path].content.Size}
		switch {
		case !strings.HasPrefix(path, prefix):
			continue
		case !before.has(path):
			difference.Kind = "added"
		case !after.has(path):
			difference.Kind = "deleted"
		case before[path].content.equals(after[path].content):
			continue
		}
		want = append(want, difference)
	}
	return want
}

// checkLog requires each version's own commit, newest first, as far back as was asked or is retained.
func (c *checker) checkLog(call *Call) {
	next := call.Pin
	for _, entry := range call.Files {
		if c.Thins && entry.Version < next && c.mayHaveExpired(next, call.End) {
			if c.keepsBetween(entry.Version, next) {
				c.breach(trueHistory, fmt.Sprintf("a log leaves out a version that thinning keeps, between %d and %d", entry.Version, next), call)
				return
			}
			next = entry.Version // Behind retention it goes on with the versions that are kept.
		}
		if next == 0 || entry != (File{Path: c.authors[next].description(), Version: next}) {
			c.breach(trueHistory, fmt.Sprintf("a log does not show the commit of version %d", next), call)
			return
		}
		next--
	}
	if c.count("logs"); len(call.Files) < logEntries && next != 0 && !c.mayHaveExpired(next, call.End) {
		c.breach(trueHistory, fmt.Sprintf("a log ends before version %d, which is retained", next), call)
	}
}

// checkAudits requires every audit to be clean. After a wipe whose repair is not waited for, each fault must name a wiped node.
func (c *checker) checkAudits() {
	for _, call := range c.Calls {
		if call.Audit == nil {
			continue
		}
		audit := call.Audit
		unexplained := slices.DeleteFunc(slices.Clone(audit.Faults), func(fault string) bool {
			words := strings.FieldsFunc(fault, func(r rune) bool { return strings.ContainsRune(" ,.:;()\"", r) })
			return call.Final && slices.ContainsFunc(c.record.Wiped, func(node string) bool { return slices.Contains(words, node) })
		})
		switch {
		case len(unexplained) > 0, audit.FaultCount > uint64(len(audit.Faults)), !call.Final && (!audit.Clean || audit.MissingShards > 0):
			c.breach(cleanAudit, "an audit found faults that no wipe explains", unexplained, call)
		case audit.MissingShards > 0:
			c.count("audits that found the wipe")
		}
	}
}

// leftover says what a namespace without load has yet to collect, or returns "".
func (h *History) leftover(show, audit *Call) string {
	switch usage := show.Usage; {
	case usage.Transactions > 0:
		return "transactions are still open"
	case h.expires() && usage.Oldest+h.KeepVersions <= show.Version:
		return "versions have outlived their retention"
	case usage.ReclaimableBytes > usage.StoredBytes:
		return "its packs are mostly dead"
	case audit.Audit.GarbageShards > 0:
		return "the disks hold shards that no row names"
	}
	return ""
}

// lastRest returns what the namespace said of itself at rest, or nil.
func (h *History) lastRest() *Call {
	for _, call := range slices.Backward(h.Calls) {
		if call.Usage != nil && call.Usage.AtRest {
			return call
		}
	}
	return nil
}

// checkCollection judges the namespace at rest, and counts the signs that collection ran while the faults did.
func (c *checker) checkCollection() {
	var shows, audits []*Call
	for _, call := range c.Calls {
		if call.Usage != nil {
			shows = append(shows, call)
		} else if call.Audit != nil && !call.Final {
			audits = append(audits, call)
		}
	}
	c.countPinnedReads(shows)
	rest := c.lastRest()
	if rest == nil || len(audits) == 0 || rest.Version > c.Head {
		return
	}
	first := audits[0].Audit
	c.count("namespaces at rest")
	if what := c.leftover(rest, audits[len(audits)-1]); what != "" {
		c.breach(collected, "at rest, "+what, rest, audits[len(audits)-1])
	}
	if needed := c.bytesAtRest(rest); needed != rest.Usage.StoredBytes {
		c.breach(collected, fmt.Sprintf("at rest, the versions and snapshots that are left need %d bytes", needed), rest)
	}
	if c.expires() && !c.record.Untold {
		// The first audit comes as the load stops. What was uploaded, and is not on the disks by then, was erased under it.
		released := int(c.uploadedBytes(audits[0].Start)) - int(first.ShardBytes)
		c.add("MiB released under load", released>>20)
		c.add("MiB erased under load", (released-int(first.GarbageBytes))>>20)
		if after := slices.IndexFunc(shows, func(show *Call) bool { return show.Start > audits[0].Start }); after > 0 {
			c.add("versions expired under load", int(shows[after-1].Usage.Oldest))
		}
	}
}

// bytesAtRest returns the size of the distinct blocks in all that a namespace at rest has said it keeps.
func (c *checker) bytesAtRest(rest *Call) (sum uint64) {
	contents, blocks := map[Content]bool{}, map[string]bool{}
	for version := range uint64(len(c.model)) {
		var kept tree
		switch {
		case version >= rest.Usage.Oldest && version <= rest.Version || slices.Contains(rest.Usage.Cited, version):
			kept = c.model[version]
		case slices.Contains(rest.Usage.Parts, version):
			kept = c.seenAt(partPrefix, version)
		}
		for path, file := range kept {
			contents[file.content] = contents[file.content] || isSheaf(path)
		}
	}
	for content, sheaf := range contents {
		for member := 0; member == 0 || sheaf && member < sheafFiles; member++ {
			for _, block := range content.member(member).blocks() {
				if hash := digest(block); !blocks[hash] {
					blocks[hash], sum = true, sum+uint64(len(block))
				}
			}
		}
	}
	return sum
}

// uploadedBytes returns the least that the shards took of the writes acknowledged by then, leaving out all that may have been skipped.
func (c *checker) uploadedBytes(by time.Duration) (sum int64) {
	for _, w := range c.Writes {
		if ack := c.attempts[w.ID].earliestAck(); ack == nil || ack.End > by {
			continue
		}
		for _, change := range unbind(w.Changes) {
			if change.Content == nil || change.appends() || w.Skip && change.Content.Size >= skippableBytes {
				continue
			}
			if sum += change.Content.Size * 3 / 2; c.mayBeCopies(change.Content.Size) {
				sum += change.Content.Size * 3 / 2
			}
		}
	}
	return sum
}

// countPinnedReads counts the files that were read when only a pin can have kept their shards out of the trash.
func (c *checker) countPinnedReads(shows []*Call) {
	var oldest uint64
	for _, call := range c.Calls {
		for ; len(shows) > 0 && shows[0].End+trashTime < call.Start; shows = shows[1:] {
			oldest = max(oldest, shows[0].Usage.Oldest)
		}
		switch {
		case call.Kind != kindRead || call.Code != CodeOK || call.Final || call.Snapshot == FirstSnapshot:
		case call.In != 0 && c.transactions[call.In].begin.ReadOnly && c.transactions[call.In].base < oldest:
			c.count("reads of holds long expired")
		case folderOf(call.Snapshot) != "" && call.Version < oldest:
			c.count(PartsRead)
		case call.Snapshot != "" && call.Version < oldest:
			c.count("reads of snapshots long expired")
		}
	}
}
