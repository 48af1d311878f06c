package s3

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAnObjectsHistory(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){
		"dated": aMarkerIsEarlierThanTheNextPut, "expiring": aKeptVersionReadsWhileOthersExpire,
		"cited": aVersionReadsWhileASnapshotHasIt, "paged": datesAreTheSameInPagesOfAnySize,
	})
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

func aVersionReadsWhileASnapshotHasIt(u user, c *harness.Cluster) {
	u.ok("PUT /cited/other", nil)
	for _, step := range [][2]string{{"a-before", ""}, {"z-first", "cited"}, {"b-later", "rewritten"}} {
		if step[1] != "" {
			u.ok("PUT /cited/a", []byte("a draft"))
			u.ok("PUT /cited/a", []byte(step[1]))
			u.ok("PUT /cited/other", nil)
		}
		c.Varve("snapshot", "create", "varve://cited", step[0]).OK(u.t)
	}
	u.ok("DELETE /cited/a", nil)
	keepVersions(u, c, "cited", 1)
	harness.Eventually(u.t, "expiry", func() error {
		if a := u.do("GET /cited--v6", nil); a.code() != "Gone" {
			return fmt.Errorf("%v", a)
		}
		return nil
	})
	for _, bucket := range []string{"cited", "cited--b-later"} {
		for id, want := range map[string]string{"v3": "cited", "v6": "rewritten"} {
			if a := u.ok("GET /"+bucket+"/a?versionId="+id, nil); string(a.body) != want || a.header.Get("X-Amz-Version-Id") != id {
				u.t.Errorf("%s gives %v", id, a)
			}
		}
		if a := u.do("GET /"+bucket+"/a?versionId=v2", nil); a.code() != "Gone" {
			u.t.Errorf("a version that no snapshot has gives %v", a)
		}
	}
	u.ok("PUT /cited/restored", nil, "X-Amz-Copy-Source", "cited/a?versionId=v3")
	if a := u.ok("GET /cited/restored", nil); string(a.body) != "cited" {
		u.t.Error(a)
	}
}

// Commits of one batch have one time.
func datesAreTheSameInPagesOfAnySize(u user, c *harness.Cluster) {
	var writers sync.WaitGroup
	writer := c.Client()
	for range 64 {
		writers.Go(func() {
			if _, err := writer.Publish(u.t.Context(), "paged", []client.Change{client.Put("a", client.Bytes(nil))}, client.PublishOptions{}); err != nil {
				u.t.Error(err)
			}
		})
	}
	writers.Wait()
	whole := u.ok("GET /paged?versions", nil).text("LastModified")
	for _, marker := range []string{"NextKeyMarker", "Key"} {
		var dates []string
		for after, more := "", true; more; {
			page := u.ok("GET /paged?versions&max-keys=1"+after, nil)
			after = "&key-marker=" + url.QueryEscape(page.text(marker)) + "&version-id-marker=" + page.text("VersionId")
			dates, more = append(dates, page.text("LastModified")), page.text("IsTruncated") == "true"
		}
		if got := strings.Join(dates, " "); got != whole {
			u.t.Errorf("by %s the dates are\n%s, and in one page\n%s", marker, got, whole)
		}
	}
}
