package host

import "github.com/tidewater-imaging/varve/internal/metadata/namespace"

// Question is one that a namespace has for its stores.
type Question struct {
	Group uint64
	namespace.Question
}

// Questions returns those of the namespaces that this node leads. The others cost nothing.
func (s *Server) Questions() (open []Question) {
	for key := range s.asking.Range {
		group := key.(uint64)
		if r := s.replica(group); r == nil {
			s.asking.Delete(group)
		} else if s.leads(group) {
			open = append(open, s.questionsOf(group)...)
		}
	}
	return open
}

func (s *Server) questionsOf(group uint64) (open []Question) {
	rows, err := s.host.View(group)
	if err != nil {
		return nil
	}
	defer rows.Close()
	for _, q := range namespace.Questions(rows) {
		open = append(open, Question{group, q})
	}
	return open
}

// Asked tells its one reader that the Questions may have changed.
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
