package promises

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	flipsPerFile = 20
	// needleBytes of a keepsake are enough to find it on a disk.
	needleBytes = 32
	// oldDiskOutage is time for several elections.
	oldDiskOutage = 3 * time.Second
)

func (h *healingRun) returnEmpty() {
	h.returnWithout("an empty disk", true, func(node string) func() { return func() { h.cluster.Wipe(node) } })
}

func (h *healingRun) returnFromAStoppedImage() {
	h.returnWithout("an image taken while it was stopped", true, func(node string) func() {
		h.cluster.Stop(node)
		image := h.cluster.TakeImage(node)
		h.cluster.Restart(node)
		h.cluster.AwaitMap()
		// A follower is cut off next, and a replica that was still in recovery would rightly wait for it.
		harness.Eventually(h.t, "the replicas of "+node+" to recover", func() error {
			s := &check.Survey{}
			err := h.scrape(h.t.Context(), s)
			if left := s.Sum(check.MetricRecovering); err == nil && left > 0 {
				err = fmt.Errorf("%v are in recovery", left)
			}
			return err
		})
		return func() { h.cluster.Restore(image) }
	})
}

// An image of a running node may be too young for its watchers to notice, and then only recovery stands in its way.
func (h *healingRun) returnFromARunningImage() {
	h.returnWithout("an image taken while it ran", false, func(node string) func() {
		h.cluster.Pause(node)
		image := h.cluster.TakeImage(node)
		h.cluster.Resume(node)
		return func() { h.cluster.Restore(image) }
	})
}

// returnWithout has a leader return without commits that only it and one follower have. That follower is cut off, and the
// other is let back in, so that a vote or an answer from the old disk would undo them. Clients reach both sides of the cut.
func (h *healingRun) returnWithout(disk string, noticed bool, prepare func(node string) (rewind func())) {
	harness.Eventually(h.t, "a group to keep its replicas while a follower is left behind", func() error {
		rec := h.trio()
		nodes := h.leaderFirst(rec)
		victim, behind, ahead := nodes[0], nodes[1], nodes[2]
		rewind := prepare(victim)
		rejoin := h.cutOff(behind)
		defer rejoin()
		rec.Put(h.t.Context(), check.ClientDoor{Client: h.cluster.Client(victim, ahead)}, "probe", check.Content{Seed: h.random.Uint64(), Size: 100}, check.ExpectSuccess)
		fault := check.Fault{Kind: "return with " + disk + " and cut off the second", Nodes: []string{victim, ahead}, Harm: &check.Harm{}}
		if noticed {
			fault.Harm.Replaced = h.diskOf(victim)
		}
		if h.seat(behind); !slices.Equal(slices.Sorted(slices.Values(nodes)), slices.Sorted(slices.Values(rec.Replicas))) {
			return fmt.Errorf("%s went from %v to %v", rec.Name, nodes, rec.Replicas)
		}
		h.harm(fault, func(fault *check.Fault) {
			defer h.cutOff(ahead)()
			h.cluster.Kill(victim)
			rewind()
			rejoin()
			h.cluster.Restart(victim)
			h.hold(fault, oldDiskOutage)
		})
		return nil
	})
}

func (h *healingRun) cutOff(node string) (heal func()) {
	return h.cluster.Sever(h.t, []string{node}, h.cluster.Names(node))
}

// diskOf asks the node itself, since another gateway's map may be old.
func (h *healingRun) diskOf(node string) check.Holder {
	status, err := h.cluster.Client(node).Status(h.t.Context())
	h.must(err)
	return check.Holder{Node: node, Disk: (&check.Survey{Status: status}).Node(node).Incarnation}
}

const metricScrubPasses = "varve_scrub_passes_total"

// rotShards flips bits all over a running store, and in one copy that no one reads. Another node is cut off meanwhile.
func (h *healingRun) rotShards() {
	path, content := h.addKeepsake()
	var layout check.Layout
	harness.Eventually(h.t, "the layout of "+path, func() (err error) {
		layout, err = h.locate(h.t.Context(), h.recorders[2], path, false) // That namespace keeps copies.
		return err
	})
	rotten := layout.Shards[0]
	// If the node that is cut off had a copy too, its repair would read the rotten one.
	other := h.shuffled(h.cluster.Names(rotten.Node, layout.Shards[1].Node, layout.Shards[2].Node))[:1]
	h.seat()
	var passes float64
	h.harm(check.Fault{Kind: "flip bits in the shards of " + rotten.Node + " and cut off", Nodes: other, Harm: &check.Harm{Rotten: rotten}}, func(fault *check.Fault) {
		h.cluster.Pause(rotten.Node)
		found := 0
		for _, file := range h.filesOf(rotten.Node, "store/segments/*", "store/large/*", "store/large/*/*") {
			found += h.flip(file, content.Bytes()[keepsakeBytes/2:][:needleBytes])
		}
		if h.cluster.Resume(rotten.Node); found == 0 {
			h.t.Errorf("no file of %s holds %s", rotten.Node, path)
		}
		defer h.cutOff(fault.Nodes[0])()
		h.hold(fault, shortOutage)
		passes = h.cluster.NodeMetric(rotten.Node, metricScrubPasses)
	})
	// The cluster may be whole as far as it knows, and still have rot to find: the rest of this pass and all of the
	// next find it, and by the end of a third it has long been reported. That too must be mended.
	harness.Eventually(h.t, rotten.Node+" to have scrubbed every shard", func() error {
		if now := h.cluster.NodeMetric(rotten.Node, metricScrubPasses); now < passes+3 {
			return fmt.Errorf("it has ended %v passes since", now-passes)
		}
		return nil
	})
	if fault := &h.record.Faults[len(h.record.Faults)-1]; !h.t.Failed() {
		h.awaitWhole(fault)
	}
}

// damageLogs crashes a leader, flips bits in its log and tables, and cuts its files of shards short.
func (h *healingRun) damageLogs() {
	nodes := h.leaderFirst(h.anyNamespace())[:1]
	h.harm(check.Fault{Kind: "crash, flip bits in logs and tables, and cut shards short", Nodes: nodes}, func(fault *check.Fault) {
		h.cluster.Kill(nodes...)
		for _, file := range h.filesOf(nodes[0], "meta/log/*.log", "meta/tables/*.sst") {
			h.flip(file, nil)
		}
		for _, file := range h.filesOf(nodes[0], "store/segments/*") {
			h.must(os.Truncate(file, int64(len(h.written(file))/2)))
		}
		h.hold(fault, 0)
		h.cluster.Restart(nodes...)
	})
}

// filesOf returns those of a node's files that match and hold something. There must be one.
func (h *healingRun) filesOf(node string, patterns ...string) (files []string) {
	for _, pattern := range patterns {
		matches, err := filepath.Glob(filepath.Join(h.cluster.Node(node).Dir, pattern))
		h.must(err)
		for _, file := range matches {
			if info, err := os.Stat(file); err == nil && info.Mode().IsRegular() && len(h.written(file)) > 0 {
				files = append(files, file)
			}
		}
	}
	if len(files) == 0 {
		h.t.Fatalf("%s has no files like %v", node, patterns)
	}
	return files
}

// written returns a file without the room that is kept at its end.
func (h *healingRun) written(file string) []byte {
	data, err := os.ReadFile(file)
	h.must(err)
	return bytes.TrimRight(data, "\x00")
}

// flip changes single bits in place: at random, and wherever the needle lies. It returns how often that is.
func (h *healingRun) flip(file string, needle []byte) (found int) {
	data, places := h.written(file), map[int]bool{}
	for range flipsPerFile {
		places[h.random.IntN(len(data))] = true
	}
	for from := 0; needle != nil && bytes.Contains(data[from:], needle); found++ {
		from += bytes.Index(data[from:], needle) + 1
		places[from] = true
	}
	open, err := os.OpenFile(file, os.O_WRONLY, 0)
	h.must(err)
	defer open.Close()
	for at := range places {
		_, err := open.WriteAt([]byte{data[at] ^ 1<<(at%8)}, int64(at))
		h.must(err)
	}
	return found
}
