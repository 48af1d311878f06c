package host

import "github.com/tidewater-imaging/varve/internal/metadata/namespace"

// VerifyRequest is one that a namespace has for its stores.
type VerifyRequest struct {
	Group uint64
	namespace.VerifyRequest
}

// VerifyRequests returns those of the namespaces that this node leads. The others cost nothing.
func (s *Server) VerifyRequests() (open []VerifyRequest) {
	for key := range s.asking.Range {
		group := key.(uint64)
		if r := s.replica(group); r == nil {
			s.asking.Delete(group)
		} else if s.leads(group) {
			open = append(open, s.verifyRequestsOf(group)...)
		}
	}
	return open
}

func (s *Server) verifyRequestsOf(group uint64) (open []VerifyRequest) {
	rows, err := s.host.View(group)
	if err != nil {
		return nil
	}
	defer rows.Close()
	for _, q := range namespace.VerifyRequests(rows) {
		open = append(open, VerifyRequest{group, q})
	}
	return open
}

// Asked tells its one reader that the VerifyRequests may have changed.
func (s *Server) Asked() <-chan struct{} { return s.asked }

func (s *Server) noteAsking(group uint64, asking bool) {
	if asking {
		s.asking.Store(group, nil)
	} else if _, listed := s.asking.Load(group); listed {
		s.asking.Delete(group)
	} else {
		return
	}
	select {
	case s.asked <- struct{}{}:
	default:
	}
}
