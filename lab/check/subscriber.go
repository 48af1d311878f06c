package check

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// VersionsWatched counts those that were given to watchers.
	VersionsWatched = "versions watched"

	kindWatch = "watch"
	// watchWaitMs is short, so that the job ends soon after the load.
	watchWaitMs = 1000
)

// runSubscriber follows the namespace or one folder, a request at a time, and each at any gateway. Its Pin is the version that it
// has reached, and the answer has a File for each version. Some of its pauses outlast what a gateway remembers.
func (j *job) runSubscriber(ctx context.Context, stop <-chan struct{}) {
	after, folder := uint64(1), ""
	for j.rest(stop, max(j.load.Rest, watcherRest)) {
		if j.oneIn(10) {
			folder = []string{"", "d0/", "d1/"}[j.random.IntN(3)]
		}
		ctx, cancel := context.WithTimeout(ctx, rawTimeout)
		d, call := j.run.direct(j.anyGateway().gateway()), &Call{Kind: kindWatch, Pin: after, Path: folder}
		call.Gateway, call.Start = d.gateway(), j.run.Now()
		var page varvepb.WatchResponse
		err := d.method(ctx, "Watch", &varvepb.WatchRequest{Namespace: j.Name, Folder: folder, After: &after, WaitMs: watchWaitMs}, &page)
		if client.Code(err) == client.Invalid {
			cancel()
			continue // The cluster is below level 3.
		}
		call.Version = page.Reached
		for _, version := range page.Versions {
			call.Files = append(call.Files, File{Path: describe(version.Entry.GetMessage(), names.SplitLabels(version.Entry.GetLabels())), Version: version.Entry.GetVersion()})
		}
		j.conclude(call, err)
		switch call.Code {
		case CodeOK:
			after = call.Version
		case client.NotFound:
			after = max(after, j.Show(ctx, j.goClient(), Call{}).Version)
		}
		cancel()
	}
}

// checkWatch holds one answer against the model. Each begins where the last has ended, so together they give every version once.
func (c *checker) checkWatch(call *Call) {
	switch {
	case call.Code == client.NotFound && !c.mayHaveExpired(call.Pin+1, call.End):
		c.breach(watched, "a watcher was told that versions had expired, which were retained", call)
	case call.Code != CodeOK:
	case call.Version > c.Head:
		c.breach(durable, "a watcher was given a version that is beyond the head at the end", call)
	case call.Version < call.Pin:
		c.breach(watched, "a watcher was sent back", call)
	default:
		c.checkWatched(call)
	}
}

func (c *checker) checkWatched(call *Call) {
	given := call.Files
	for version := call.Pin + 1; version <= call.Version; version++ {
		isGiven := len(given) > 0 && given[0] == File{Path: c.authors[version].description(), Version: version}
		if isGiven {
			given = given[1:]
			c.count(VersionsWatched)
		}
		if isGiven != (call.Path == "" || c.model.changes(call.Path, version)) {
			c.breach(watched, fmt.Sprintf("version %d was left out, or was given to the watcher of a folder that it did not change", version), call)
			return
		}
	}
	if len(given) > 0 {
		c.breach(watched, "a version was given twice, out of order, or as another commit", call)
	}
	// It may have been the newest long before the call, but no later read may be older.
	c.sight(sighting{call: call, end: call.End, version: call.Version, start: -1})
}

// changes reports whether a version wrote or deleted anything in a folder.
func (m model) changes(folder string, version uint64) bool {
	differs := func(a, b tree) bool {
		for path, file := range a {
			if strings.HasPrefix(path, folder) && b[path] != file {
				return true
			}
		}
		return false
	}
	return differs(m[version], m[version-1]) || differs(m[version-1], m[version])
}
