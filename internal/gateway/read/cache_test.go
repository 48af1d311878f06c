package read

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAReadInCompanyOnABusyGatewayUsesTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &caches{}
		last := func(reads int) (busy bool) {
			for range reads {
				busy = c.enter()
				c.leave()
			}
			return busy
		}
		if last(2 * busyReads) {
			t.Error("a lone reader uses it")
		}
		c.enter()
		if time.Sleep(time.Second); !last(1) {
			t.Error("it is not used after a busy second")
		}
		if time.Sleep(time.Second); last(busyReads - 1) {
			t.Error("it is used after a quiet second")
		}
	})
}

func TestTheCacheKeepsWhatIsUsedWithinItsRoomAndItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 100
		c, hot := &cache{limitBytes: room * entryBytes}, cacheKey{path: "hot"}
		c.put(&cached{key: hot, readAt: time.Now()})
		for i := range 10 * room {
			c.put(&cached{key: cacheKey{path: fmt.Sprint(i)}, readAt: time.Now()})
			if held := len(c.slots); c.get(hot) == nil || held > room {
				t.Fatalf("after %d others it holds %d, and of the hot one %v", i, held, c.get(hot))
			}
		}
		if c.get(cacheKey{namespace: 1, path: "hot"}) != nil {
			t.Error("another namespace has it too")
		}
		if time.Sleep(cacheLife + time.Second); c.get(hot) != nil {
			t.Error("it is never fetched again")
		}
		time.Sleep(cacheLife)
		c.mu.Lock()
		defer c.mu.Unlock()
		if held := len(c.slots); held > 0 {
			t.Errorf("a quiet gateway holds %d", held)
		}
	})
}

func TestFilesThatAreReadOncePushNoPopularOneOutButNewPopularOnesDo(t *testing.T) {
	const room = 100
	c := &cache{limitBytes: room * entryBytes}
	read := func(kind string, files int) (misses int) {
		for i := range files {
			if key := (cacheKey{path: fmt.Sprint(kind, i)}); c.get(key) == nil {
				misses++
				c.put(&cached{key: key, readAt: time.Now()})
			}
		}
		return misses
	}
	read("popular", room/2)
	read("popular", room/2)
	if read("once", 3*room); read("popular", room/2) > 0 {
		t.Error("a popular file was dropped")
	}
	for range 40 {
		read("next", room/4)
		read("next", room*3/4)
	}
	if misses := read("next", room*3/4); misses > 0 {
		t.Errorf("%d files that have become popular find no room", misses)
	}
}
