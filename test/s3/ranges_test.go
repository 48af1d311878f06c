package s3

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestARangeIsNeverAnsweredWithOtherBytes(t *testing.T) {
	t.Parallel()
	inBuckets(t, map[string]func(user, *harness.Cluster){"refilled": anEmptyObjectIsReplacedUnderItsReaders, "vast": aRangeMayEndAnywhere})
}

const framedRange = "HEADER....the range!....FOOTER"

func anEmptyObjectIsReplacedUnderItsReaders(u user, _ *harness.Cluster) {
	u.ok("PUT /refilled/a", nil)
	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for range 4 {
		readers.Go(func() {
			for !done.Load() {
				a := u.do("GET /refilled/a", nil, "Range", "bytes=10-19")
				if a.status/100 == 2 && len(a.body) > 0 && string(a.body) != "the range!" {
					u.t.Errorf("got %v", a)
					return
				}
			}
		})
	}
	for range 100 {
		u.ok("PUT /refilled/a", []byte(framedRange))
		u.ok("PUT /refilled/a", nil)
	}
}

func aRangeMayEndAnywhere(u user, _ *harness.Cluster) {
	u.ok("PUT /vast/a", []byte(framedRange))
	for _, last := range []string{"9223372036854775807", "18446744073709551615", "99999999999999999999999"} {
		if a := u.ok("GET /vast/a", nil, "Range", "bytes=24-"+last); a.status != http.StatusPartialContent || string(a.body) != "FOOTER" {
			u.t.Errorf("up to %s: got %v", last, a)
		}
		u.want("InvalidRange", "GET /vast/a", nil, "Range", "bytes="+last+"-")
	}
}
