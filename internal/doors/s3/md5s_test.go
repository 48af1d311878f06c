package s3

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestASumThatOutlastsItsRequestServesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sums, runs := newMD5s(), 0
		ask := func() (string, error) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			return sums.await(ctx, "lab", "large", func(ctx context.Context) (string, error) {
				runs++
				time.Sleep(md5Timeout * 3 / 2)
				return "sum", ctx.Err()
			})
		}
		if _, err := ask(); !errs.Is(err, errs.Overloaded) {
			t.Fatal(err)
		}
		for range 2 {
			if sum, err := ask(); sum != "sum" || err != nil || runs != 1 {
				t.Fatalf("got %q and %v, by %d readings", sum, err, runs)
			}
		}
	})
}
