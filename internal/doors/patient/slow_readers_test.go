package patient

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

// slowClient takes 128 KiB a second, and never stalls.
type slowClient struct{ http.ResponseWriter }

func (slowClient) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / (128 << 10))
	return len(data), nil
}

// All readers who have no access key count as one.
func TestTwoHundredSlowReadersOfSmallFilesAreAllServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replies, file := NewReplies(), make([]byte, 256<<10)
		var readers sync.WaitGroup
		var refused atomic.Int32
		for range 200 {
			readers.Go(func() {
				if err := replies.Send(t.Context(), "", slowClient{httptest.NewRecorder()}, file, func() {}); errs.Is(err, errs.Overloaded) {
					refused.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			})
		}
		readers.Wait()
		knownbug.Expect(t, "slow-readers-refused", refused.Load() > 0, fmt.Sprintf("a door that has nothing else to do refuses %d of them", refused.Load()))
	})
}
