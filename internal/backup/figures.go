package backup

import "time"

// behindRounds of lag are worth an operator's attention.
const behindRounds = 30

// Figures are of the namespaces that a node leads, as of its last round.
type Figures struct {
	// Lag is the age of the oldest entry that no keeper has, to within a round.
	Lag time.Duration
	// Behind are the namespaces whose lag is far more than it should be.
	Behind []uint64
	// Without counts those that have no backup, since every store has one of their replicas.
	Without   int
	SentBytes uint64

	oldest time.Time
}

// Figures is cheap.
func (s *Source) Figures() (figures Figures) {
	if s == nil {
		return figures
	}
	if figures = *s.figures.Load(); !figures.oldest.IsZero() {
		figures.Lag = time.Since(figures.oldest)
	}
	figures.SentBytes = s.sentBytes.Load()
	return figures
}

func (s *Source) count() {
	figures := &Figures{Without: len(s.homeless)}
	for _, g := range s.unsettled {
		if len(g.unmet) == 0 || !g.leads {
			continue
		}
		since := g.unmet[0].set
		if figures.oldest.IsZero() || since.Before(figures.oldest) {
			figures.oldest = since
		}
		if time.Since(since) >= behindRounds*s.Every {
			figures.Behind = append(figures.Behind, g.id)
		}
	}
	s.figures.Store(figures)
}
