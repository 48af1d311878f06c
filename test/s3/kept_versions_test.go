package s3

import (
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAnObjectsHistory(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"dated": aMarkerIsEarlierThanTheNextPut, "expiring": aKeptVersionReadsWhileOthersExpire})
}

func aMarkerIsEarlierThanTheNextPut(u user, _ *harness.Cluster) {
	u.ok("PUT /dated/a", nil)
	for range 3 {
		u.ok("DELETE /dated/a", nil)
		u.ok("PUT /dated/a", nil)
		listed := u.ok("GET /dated?versions", nil).body
		newest := func(kind string) time.Time {
			date, err := time.Parse(time.RFC3339, string(regexp.MustCompile("<" + kind + ">.*?<LastModified>([^<]*)").FindSubmatch(listed)[1]))
			must(u.t, err)
			return date
		}
		if !newest("DeleteMarker").Before(newest("Version")) {
			u.t.Fatalf("%s", listed)
		}
	}
	if got := u.ok("GET /dated?versions", nil).text("VersionId"); got != "v7 v6 v5 v4 v3 v2 v1" {
		u.t.Errorf("the order is %s", got)
	}
}

func aKeptVersionReadsWhileOthersExpire(u user, c *harness.Cluster) {
	const kept = 20_000
	keepVersions(u, c, "expiring", kept)
	writer := c.Client()
	var left atomic.Int64
	var writers sync.WaitGroup
	defer writers.Wait()
	write := func(count int64) {
		left.Store(count)
		for i := range 512 {
			writers.Go(func() {
				for left.Add(-1) >= 0 {
					put := client.Put(fmt.Sprint("model", i), client.Bytes(nil))
					_, _ = writer.Publish(u.t.Context(), "expiring", []client.Change{put}, client.PublishOptions{}) // It is only load.
				}
			})
		}
	}
	id := u.ok("PUT /expiring/model", []byte("good")).header.Get("X-Amz-Version-Id")
	write(kept + 100)
	writers.Wait()
	u.ok("PUT /expiring/model", []byte("a mistake"))
	u.ok("DELETE /expiring/model", nil)
	write(kept - 100)
	for more := true; more; more = left.Load() > 0 {
		if a := u.ok("GET /expiring/model?versionId="+id, nil); string(a.body) != "good" {
			u.t.Fatal(a)
		}
	}
}
