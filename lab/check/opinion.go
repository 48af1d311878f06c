package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Porcupine gives a second opinion, with a model of its own and an order that it finds by itself. Each contested path is a register,
// whose values are sizes: no version number enters there. The head is one more, which each commit raises by one.
//
// It takes two hints from the read-back: which commits in doubt were applied, and by when they had been seen. Both only take
// freedom from the search, so a wrong hint can raise a false alarm, but never hide a breach.
const (
	// A window has about so many operations of a path, or so many versions of the head.
	windowOps, windowVersions = 240, 100

	noFile, anything = -1, -2
	headRegister     = "the head"
)

// access is what one call did to one register. It needs the value `from` and leaves `to`. Either may be anything.
type access struct {
	start, end time.Duration
	from, to   int64
	writes     bool
	call       *Call
	// claimed is the version at which the cluster says that it happened, or 0.
	claimed uint64
}

// effect is a commit that made a version, and the time within which it did.
type effect struct {
	*Write
	start, end time.Duration
	version    uint64
	call       *Call
}

func (c *checker) askPorcupine() {
	effects := c.effects()
	var reads []*Call
	for _, call := range c.Calls {
		if call.isFreshRead() && call.Kind != kindAudit && (call.Code == CodeOK || call.isAnswered() && call.isOfFile()) {
			reads = append(reads, call)
		}
	}
	c.searchHead(c.headAccesses(effects, reads))
	paths := []string{"lock", latchPath}
	for i := range folders * filesPerFolder {
		paths = append(paths, fmt.Sprintf("d%d/f%d", i/filesPerFolder, i%filesPerFolder))
	}
	for _, path := range paths {
		c.searchPath(path, thin(append(c.writesTo(path, effects, reads), readsOf(path, reads)...)))
	}
}

func (c *checker) effects() (effects []effect) {
	seenBy := slices.Repeat([]time.Duration{never}, int(c.Head)+2)
	for _, call := range c.Calls {
		if call.Code == CodeOK && call.Version <= c.Head {
			seenBy[call.Version] = min(seenBy[call.Version], call.End)
		}
	}
	for version := c.Head; version > 0; version-- {
		seenBy[version] = min(seenBy[version], seenBy[version+1])
	}
	for id, w := range c.Writes {
		ack, cause := c.attempts[id].earliestAck(), c.attempts[id].earliestCause()
		switch version := c.made[id]; {
		case !w.isCommit() || cause == nil:
		case ack != nil:
			effects = append(effects, effect{w, cause.Start, max(cause.Start, ack.End), ack.Version, ack})
		case version != 0:
			effects = append(effects, effect{w, cause.Start, max(cause.Start, seenBy[version]), version, cause})
		}
	}
	return effects
}

func (c *checker) headAccesses(effects []effect, reads []*Call) (all []access) {
	for _, e := range effects {
		from := int64(e.version) - 1
		if e.IfHead != nil {
			from = int64(*e.IfHead)
		}
		all = append(all, access{e.start, e.end, from, int64(e.version), true, e.call, e.version})
	}
	for _, call := range reads {
		if call.Code == CodeOK {
			all = append(all, access{call.Start, call.End, int64(call.Version), int64(call.Version), false, call, call.Version})
		}
	}
	return thin(all)
}

// writesTo returns what the commits did to a path. What a copy, a restore or a transaction left there is learned from the next read.
func (c *checker) writesTo(path string, effects []effect, reads []*Call) (all []access) {
	// A condition names a version, which stands for the size that its job saw with it.
	sizes := map[uint64]int64{0: noFile}
	for _, call := range reads {
		if file, ok := call.shows(path); ok && file.Version != 0 {
			sizes[file.Version] = file.Size
		}
	}
	for _, e := range effects {
		a := access{e.start, e.end, anything, anything, e.In != 0 && overlap([]string{path}, c.touched(e.Write)), e.call, e.version}
		for _, change := range e.Changes {
			switch {
			case change.Move && overlap([]string{path}, []string{change.From}):
				a.writes, a.to = true, noFile
			case !overlap([]string{path}, []string{change.Path}):
				continue
			case change.Content != nil:
				a.writes, a.to = true, change.Content.Size
			case change.From == "" && !change.Restore:
				a.writes, a.to = true, noFile
			default:
				a.writes = true
			}
			if change.IfVersion != nil {
				if size, ok := sizes[*change.IfVersion]; ok {
					a.from = size
				}
			}
		}
		if a.writes {
			all = append(all, a)
		}
	}
	return all
}

// shows passes over the paths that an error blames.
func (c *Call) shows(path string) (File, bool) {
	if i := slices.IndexFunc(c.Files, func(file File) bool { return file.Path == path }); i >= 0 && c.Code == CodeOK {
		return c.Files[i], true
	}
	return File{}, false
}

func readsOf(path string, reads []*Call) (all []access) {
	for _, call := range reads {
		if call.isOfFile() && call.Path == path || call.Kind == kindList && call.covers(path) {
			value := int64(noFile)
			if file, ok := call.shows(path); ok {
				value = file.Size
			}
			all = append(all, access{call.Start, call.End, value, value, false, call, call.Version})
		}
	}
	return all
}

// thin sorts by start, and drops each read that lasts all through another of the same value, since it fits wherever that one does.
// Without this, the many calls that one fault holds up would be tried in every order.
func thin(all []access) []access {
	slices.SortFunc(all, func(a, b access) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end)) })
	earliestEnd := map[int64]time.Duration{}
	for i, a := range slices.Backward(all) {
		if end, ok := earliestEnd[a.from]; !a.writes && ok && end <= a.end {
			all[i].call = nil
		} else if !a.writes {
			earliestEnd[a.from] = a.end
		}
	}
	return slices.DeleteFunc(all, func(a access) bool { return a.call == nil })
}

// searchHead takes the accesses in windows of values. Each has the commit that ends its last value.
func (c *checker) searchHead(all []access) {
	windows := map[int64][]access{}
	for _, a := range all {
		windows[a.to/windowVersions] = append(windows[a.to/windowVersions], a)
		if a.writes && a.to%windowVersions == 0 {
			windows[a.to/windowVersions-1] = append(windows[a.to/windowVersions-1], a)
		}
	}
	for n := int64(0); len(windows) > 0; n++ {
		if n > int64(len(c.Writes)) || !c.search(headRegister, max(0, n*windowVersions-1), windows[n]) {
			return
		}
		delete(windows, n)
	}
}

// searchPath cuts where no write to the path is under way, and starts each window with its value unknown. Windows overlap by half.
// A read that outlasts a window is left to the next, or to the exact check.
func (c *checker) searchPath(path string, all []access) {
	cuts, busyUntil := []int{0}, time.Duration(0)
	for i, a := range all {
		if busyUntil < a.start && i >= cuts[len(cuts)-1]+windowOps/2 {
			cuts = append(cuts, i)
		}
		if a.writes {
			busyUntil = max(busyUntil, a.end)
		}
	}
	for i := range max(1, len(cuts)-1) {
		window, first := all[cuts[i]:], int64(anything)
		if i+2 < len(cuts) {
			end := all[cuts[i+2]].start
			window = slices.DeleteFunc(slices.Clone(all[cuts[i]:cuts[i+2]]), func(a access) bool { return a.end >= end })
		}
		if i == 0 {
			first = noFile
		}
		if !c.search(path, first, window) {
			return
		}
	}
}
