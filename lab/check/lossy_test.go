package check

import (
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// counter is a gateway that counts the requests which reach it whole.
type counter struct{ atomic.Int64 }

func (c *counter) RoundTrip(r *http.Request) (*http.Response, error) {
	if body, _ := io.ReadAll(r.Body); string(body) == "whole" {
		c.Add(1)
	}
	return &http.Response{Body: http.NoBody}, nil
}

func TestALossyLinkDeliversEachRequestOnceButSomeLateAndSomeUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sent = 1000
		var late sync.WaitGroup
		gateway, answered := &counter{}, int64(0)
		link := &lossy{next: gateway, late: &late, random: rand.New(rand.NewPCG(1, 1))}
		for range sent {
			request, _ := http.NewRequest(http.MethodPost, "http://n1/", strings.NewReader("whole"))
			if response, err := link.RoundTrip(request); err == nil {
				answered++
				_ = response.Body.Close()
			}
		}
		atOnce := gateway.Load()
		if late.Wait(); !(answered < atOnce && atOnce < sent && gateway.Load() == sent) {
			t.Errorf("%d were answered, %d came at once, and %d in the end", answered, atOnce, gateway.Load())
		}
	})
}
