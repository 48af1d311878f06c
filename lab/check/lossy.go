package check

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const (
	// One POST in lossOdds loses its reply, and as many again are delivered late.
	lossOdds    = 40
	maxLateness = 2 * time.Second
)

// lossy hangs up on some clients after the gateway has answered them, and on others before it has been asked,
// which it then is a little later, perhaps after the request was settled.
type lossy struct {
	next http.RoundTripper
	// late holds the requests that are yet to be delivered.
	late *sync.WaitGroup

	mu     sync.Mutex
	random *rand.Rand
}

func (l *lossy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return l.next.RoundTrip(r)
	}
	l.mu.Lock()
	fate, lateness := l.random.IntN(lossOdds), time.Duration(l.random.Int64N(int64(maxLateness))>>l.random.IntN(10))
	l.mu.Unlock()
	if fate == 0 && r.Body != nil {
		l.deliverLate(r, lateness)
		return nil, errors.New("the request is held up")
	}
	response, err := l.next.RoundTrip(r)
	if err != nil || fate != 1 {
		return response, err
	}
	_ = response.Body.Close() // No one is to hear the reply.
	return nil, errors.New("the reply is lost")
}

func (l *lossy) deliverLate(r *http.Request, lateness time.Duration) {
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lateness+GatewayBound)
	held := r.Clone(ctx)
	held.Body, held.GetBody = io.NopCloser(bytes.NewReader(body)), nil
	l.late.Go(func() {
		defer cancel()
		time.Sleep(lateness)
		if response, err := l.next.RoundTrip(held); err == nil {
			_ = response.Body.Close() // No one is left to hear the reply.
		}
	})
}
