package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// LabelsRead counts the commits that a filtered log has shown.
const LabelsRead = "commits found by a label"

// labelKinds is how many values the label has by which logs are filtered.
const labelKinds = 3

// labels are those of a commit or a snapshot. All who compete for a snapshot's name give the same, so that none is refused for them.
func (w *Write) labels() map[string]string {
	switch {
	case !w.Labelled:
		return nil
	case w.Snapshot != "":
		return snapshotLabels(w.Snapshot)
	}
	return map[string]string{"write": strconv.Itoa(w.ID), "kind": strconv.Itoa(w.ID % labelKinds)}
}

func snapshotLabels(name string) map[string]string { return map[string]string{"cited-as": name} }

// describe is how a record has an entry of the log.
func describe(message string, labels map[string]string) string {
	return strings.Join(slices.Insert(names.JoinLabels(labels), 0, message), " ")
}

func (w *Write) description() string { return describe(w.message(), w.labels()) }

func (w *Write) hasLabel(filter string) bool {
	key, value, byValue := strings.Cut(filter, "=")
	has, ok := w.labels()[key]
	return ok && (!byValue || has == value)
}

// searchLog asks for the commits that have a label, with one value or with any.
func (j *job) searchLog(ctx context.Context) {
	ctx, cancel := j.timeout(ctx, j.goClient())
	defer cancel()
	filter := "kind"
	if !j.oneIn(4) {
		filter = fmt.Sprint("kind=", j.random.IntN(labelKinds))
	}
	j.ask(ctx, j.goClient(), kindLog, Call{Pin: j.seen.Version, Label: filter})
}

// checkFilteredLog requires just the commits that have the label, newest first, as far back as was asked or is kept.
func (c *checker) checkFilteredLog(call *Call) {
	given := call.Files
	for version := call.Pin; version > 0 && (len(given) > 0 || len(call.Files) < logEntries); version-- {
		author := c.authors[version]
		switch {
		case !author.hasLabel(call.Label):
		case len(given) > 0 && given[0] == File{Path: author.description(), Version: version}:
			given = given[1:]
			c.count(LabelsRead)
		case !c.mayHaveExpired(version, call.End) || c.isKept(version):
			c.breach(labelled, fmt.Sprintf("a log that is filtered by a label does not show version %d with its labels", version), call, author)
			return
		}
	}
	if len(given) > 0 {
		c.breach(labelled, "a log that is filtered by a label shows another commit", call)
	}
}

// noteLabels is for the read-back.
func (h *History) noteLabels(snapshots []client.Snapshot) {
	h.Labels = map[string]map[string]string{}
	for _, snapshot := range snapshots {
		if len(snapshot.Labels) > 0 {
			h.Labels[snapshot.Name] = snapshot.Labels
		}
	}
}

func (c *checker) checkSnapshotLabels(w *Write) {
	if _, listed := c.Snapshots[w.Snapshot]; listed && !maps.Equal(c.Labels[w.Snapshot], w.labels()) {
		c.breach(labelled, "a snapshot has other labels than it was given", w, c.Labels[w.Snapshot])
	}
}
