// Package background lets work that nobody waits for, or that is long anyway, give way to work that is urgent.
//
// Go takes a core from a goroutine only after 10 ms, and looks at the network only when it has nothing else to run.
// So on a machine of one or two cores, a long loop holds up every commit that arrives meanwhile.
package background

import "time"

const (
	sliceLength = time.Millisecond
	// The length hardly matters. A sleep lets the scheduler poll the network, which runtime.Gosched does not.
	restLength = 50 * time.Microsecond
)

// Slice times one goroutine's turn at the core. The zero value is ready for use.
type Slice struct{ began time.Time }

// GiveWay sleeps for a moment if a millisecond has passed since it last did. Call it often, and with no lock that others need.
func (s *Slice) GiveWay() {
	if s.began.IsZero() {
		s.began = time.Now()
	} else if time.Since(s.began) >= sliceLength {
		time.Sleep(restLength)
		s.began = time.Now()
	}
}
