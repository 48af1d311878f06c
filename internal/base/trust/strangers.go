package trust

import (
	"sync"
	"time"
)

const (
	maxStrangers = 1024
	// strangerGrace is what a connection gets to show a key in, however many others wait.
	strangerGrace = 2 * time.Second
	strangerPoll  = 2 * time.Millisecond
)

// strangers bounds the connections that have shown neither a certificate nor a key, and with them the memory that
// anyone at all can make a node hold. The one that was answered longest ago makes room for the next.
type strangers struct {
	mu     sync.Mutex
	served map[*Conn]time.Time
}

func newStrangers() *strangers { return &strangers{served: map[*Conn]time.Time{}} }

// admit waits, for at most the grace, until there is room.
func (s *strangers) admit(c *Conn) {
	for {
		admitted, evicted := s.tryAdmit(c)
		if evicted != nil {
			_ = evicted.Conn.Close()
		}
		if admitted {
			return
		}
		time.Sleep(strangerPoll)
	}
}

func (s *strangers) tryAdmit(c *Conn) (admitted bool, evicted *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.served) >= maxStrangers {
		oldest := time.Now().Add(-strangerGrace)
		for other, served := range s.served {
			if served.Before(oldest) {
				evicted, oldest = other, served
			}
		}
		if evicted == nil {
			return false, nil
		}
		delete(s.served, evicted)
	}
	s.served[c] = time.Now()
	return true, evicted
}

func (s *strangers) serve(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, listed := s.served[c]; listed {
		s.served[c] = time.Now()
	}
}

func (s *strangers) forget(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.served, c)
}
