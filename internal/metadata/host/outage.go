package host

import "time"

// stopClock takes an outage out of logged time, since nobody can renew a transaction meanwhile. Rule 7 lets that time fall behind.
func (s *Server) stopClock(group uint64, lasted time.Duration) {
	if r := s.replica(group); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.anchoredAt = r.anchoredAt.Add(min(lasted, s.uptime.Now().Sub(r.anchoredAt)))
	}
}
