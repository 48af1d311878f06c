package patient

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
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
				w := slowClient{httptest.NewRecorder()}
				err := replies.Send(t.Context(), "", w, file, func() {})
				if err != nil { // So the door goes on for ReadFiles.
					err = replies.SendInTurn(t.Context(), "", w, len(file), func() ([]byte, func(), error) { return file, func() {}, nil })
				}
				if errs.Is(err, errs.Overloaded) {
					refused.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			})
		}
		readers.Wait()
		if refused.Load() > 0 {
			t.Errorf("a door that has nothing else to do refuses %d of them", refused.Load())
		}
	})
}
