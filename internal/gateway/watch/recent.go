package watch

import (
	"cmp"
	"slices"
	"strings"
	"time"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// A batch is remembered for as long as a watcher that keeps up may take to come back, unless that takes too much memory.
	recentFor      = 3 * time.Second
	maxRecentBytes = 4 << 20
	// A reply takes no more batches once it has so many versions.
	replyVersions = 1000
)

// batch is one answer to the poller: all the versions after one. It never changes, so replies share its slices.
type batch struct {
	after, reached uint64
	all            []*varvepb.WatchedVersion
	// byFolder has each version under every folder that holds one of its changes.
	byFolder map[string][]*varvepb.WatchedVersion
	// unsorted says that some version is not there: it is too large, or it follows a loss.
	unsorted bool
	bytes    int
	heard    time.Time
}

func newBatch(after uint64, news *pb.News) *batch {
	b := &batch{after: after, reached: news.GetReached(), byFolder: map[string][]*varvepb.WatchedVersion{}, bytes: news.SizeVT(), heard: time.Now()}
	for _, version := range news.GetVersions() {
		b.all = append(b.all, version.Watched)
		b.unsorted = b.unsorted || version.Unlisted || version.Watched.GetRecovery() != nil
		for _, folder := range version.Folders {
			b.file(version.Watched, folder)
		}
	}
	return b
}

// file puts a version under a folder, and under those above it that do not have it yet.
func (b *batch) file(version *varvepb.WatchedVersion, folder string) {
	const bytesOfPlace = 64
	for ; folder != ""; folder = folder[:strings.LastIndexByte(folder[:len(folder)-1], '/')+1] {
		filed := b.byFolder[folder]
		if len(filed) > 0 && filed[len(filed)-1] == version {
			return
		}
		b.byFolder[folder], b.bytes = append(filed, version), b.bytes+bytesOfPlace
	}
}

// in returns the versions that changed a folder, if the batch can tell.
func (b *batch) in(folder string) (versions []*varvepb.WatchedVersion, known bool) {
	if folder == "" {
		return b.all, true
	}
	return b.byFolder[folder], !b.unsorted
}

// startsFrom is false for a number that is no version, such as one within a gap. Only the namespace can say what became of that.
func (b *batch) startsFrom(after uint64) bool {
	_, found := slices.BinarySearchFunc(b.all, after, byNumber)
	return found || after == b.after
}

func byNumber(version *varvepb.WatchedVersion, number uint64) int {
	return cmp.Compare(version.GetEntry().GetVersion(), number)
}

// recent is a poller's last batches, each of which begins where the one before it ends.
type recent struct {
	// begun is set once the poller has found the head.
	begun   bool
	reached uint64
	batches []*batch
	bytes   int
}

func (r *recent) add(b *batch) {
	if r.begun {
		r.batches, r.bytes = append(r.batches, b), r.bytes+b.bytes
	}
	r.begun, r.reached = true, b.reached
	for len(r.batches) > 1 && (r.bytes > maxRecentBytes || time.Since(r.batches[0].heard) > recentFor) {
		r.bytes -= r.batches[0].bytes
		r.batches = slices.Delete(r.batches, 0, 1)
	}
}

// find returns what follows a version, as far as the batches can tell. It is nil if they cannot tell what comes next.
func (r *recent) find(folder string, after uint64) *varvepb.WatchResponse {
	page := &varvepb.WatchResponse{Reached: after}
	if r.begun && after == r.reached {
		return page
	}
	first := slices.IndexFunc(r.batches, func(b *batch) bool { return b.reached > after })
	if first < 0 || !r.batches[first].startsFrom(after) {
		return nil
	}
	for _, b := range r.batches[first:] {
		versions, known := b.in(folder)
		if !known || len(page.Versions) >= replyVersions {
			break
		}
		seen, _ := slices.BinarySearchFunc(versions, after+1, byNumber)
		page.Versions, page.Reached = append(page.Versions, versions[seen:]...), b.reached
	}
	if page.Reached == after {
		return nil
	}
	return page
}
