package watch

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// history stands in for a namespace. Version n has changed a file in folders[n-1], or in too many to list if that is "*".
type history struct {
	*Watchers
	mu            sync.Mutex
	folders       []string
	made          []time.Time
	oldest        uint64
	down          bool
	shared, alone int
}

func newHistory(t *testing.T) *history {
	h := &history{}
	life, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	h.Watchers = New(life, h.counting(&h.shared), h.counting(&h.alone))
	return h
}

func (h *history) counting(count *int) Ask {
	return func(_ context.Context, ns *clusterpb.Namespace, asked *pb.AskNews) (*pb.News, error) {
		h.mu.Lock()
		defer h.mu.Unlock()
		*count++
		news := &pb.News{Reached: uint64(len(h.folders))}
		switch {
		case ns == nil:
			panic("no namespace is named")
		case h.down:
			return nil, errs.New(errs.Unavailable, "no majority")
		case asked.After == nil:
			return news, nil
		case *asked.After+1 < h.oldest || *asked.After > news.Reached:
			return nil, errs.New(errs.NotFound, "expired")
		}
		for version := *asked.After + 1; version <= news.Reached; version++ {
			folder := h.folders[version-1]
			listed := &pb.NewVersion{Watched: &varvepb.WatchedVersion{Entry: &varvepb.LogEntry{Version: version}}, Unlisted: folder == "*"}
			if !listed.Unlisted {
				listed.Folders = []string{folder}
			}
			if listed.Unlisted || strings.HasPrefix(folder, asked.Folder) {
				news.Versions = append(news.Versions, listed)
			}
		}
		return news, nil
	}
}

func (h *history) change(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

func (h *history) commit(folder string) {
	h.change(func() { h.folders, h.made = append(h.folders, folder), append(h.made, time.Now()) })
}

func (h *history) ask(ctx context.Context, folder string, after uint64) (*varvepb.WatchResponse, error) {
	return h.Watch(ctx, &clusterpb.Namespace{Id: 1}, &varvepb.WatchRequest{Folder: folder, After: &after})
}

// follow returns a folder's versions up to one, and the longest that any took to come.
func (h *history) follow(t *testing.T, folder string, upTo uint64, pause time.Duration) (versions []uint64, longest time.Duration) {
	for after := uint64(0); after < upTo; time.Sleep(pause) {
		page, err := h.ask(t.Context(), folder, after)
		if errs.Is(err, errs.Unavailable) {
			continue
		} else if err != nil {
			t.Error(err)
			break
		}
		for _, version := range page.Versions {
			versions = append(versions, version.Entry.Version)
			h.change(func() { longest = max(longest, time.Since(h.made[version.Entry.Version-1])) })
		}
		after = page.Reached
	}
	return versions, longest
}

func (h *history) wantAll(t *testing.T, folder string, got []uint64) {
	var want []uint64
	h.change(func() {
		for i, changed := range h.folders {
			if changed == "*" || strings.HasPrefix(changed, folder) {
				want = append(want, uint64(i+1))
			}
		}
	})
	if !slices.Equal(got, want) {
		t.Errorf("the watcher of %q got %v, want %v", folder, got, want)
	}
}

func TestFiveThousandWatchersShareOneQuestionAndHearWithin100Ms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versions = 300
		h, began := newHistory(t), time.Now()
		var watching sync.WaitGroup
		for i := range 5000 {
			folder := []string{fmt.Sprintf("lab%d/", i%7), fmt.Sprintf("lab%d/run%d/", i%7, i%11), "quiet/"}[i%3]
			if i%1000 == 0 {
				folder = ""
			}
			watching.Go(func() {
				got, longest := h.follow(t, folder, versions, time.Millisecond)
				h.wantAll(t, folder, got)
				if longest > 100*time.Millisecond {
					t.Errorf("a version of %q took %v", folder, longest)
				}
			})
		}
		for i := range versions {
			time.Sleep(3 * time.Millisecond)
			h.commit(fmt.Sprintf("lab%d/run%d/", i%7, i%11))
		}
		watching.Wait()
		h.change(func() {
			if most := int(time.Since(began)/pollEvery) + 1; h.alone != 0 || h.shared > most {
				t.Errorf("the namespace was asked %d times for all, and %d for one; want at most %d, and 0", h.shared, h.alone, most)
			}
		})
		time.Sleep(2 * linger)
		h.Watchers.mu.Lock()
		defer h.Watchers.mu.Unlock()
		if len(h.pollers) != 0 {
			t.Error("the poller has outlived its watchers")
		}
	})
}

func TestSlowWatchersLargeCommitsAndOutagesLoseAndRepeatNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versions = 600
		h := newHistory(t)
		var watching sync.WaitGroup
		for _, pause := range []time.Duration{time.Millisecond, 70 * time.Millisecond, 2 * recentFor} {
			for _, folder := range []string{"", "a/", "a/b/", "ab/", "quiet/"} {
				watching.Go(func() {
					got, _ := h.follow(t, folder, versions, pause)
					h.wantAll(t, folder, got)
				})
			}
		}
		for i := range versions {
			time.Sleep(time.Duration(i%60) * time.Millisecond)
			h.change(func() { h.down = i%100 > 80 && i < versions-1 })
			if i%37 == 0 {
				h.commit("*")
			} else {
				h.commit([]string{"a/", "a/b/c/", "ab/"}[i%3])
			}
		}
		watching.Wait()
	})
}

func TestAWatcherIsToldOfVersionsThatExpiredBetweenTwoPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(t)
		time.AfterFunc(time.Second+time.Millisecond, func() {
			h.commit("a/")
			h.commit("b/")
			h.change(func() { h.oldest = 2 })
		})
		if page, err := h.ask(t.Context(), "a/", 0); !errs.Is(err, errs.NotFound) {
			t.Errorf("got %v and %v, want not_found", page, err)
		}
	})
}

func TestAWatcherWhoseRightEndsWhileItWaitsIsGivenNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(t)
		time.AfterFunc(time.Second, func() { h.commit("a/") })
		ctx := route.WithPermit(t.Context(), func() error { return errs.New(errs.Denied, "revoked") })
		if _, err := h.ask(ctx, "", 0); !errs.Is(err, errs.Denied) {
			t.Errorf("got %v, want denied", err)
		}
	})
}
