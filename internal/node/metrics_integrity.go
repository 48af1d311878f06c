package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
)

func integrityMetrics(current func() *running) []prometheus.Collector {
	counter := func(name, help string, read func(consensus.Soundness) uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			if r := current(); r != nil && r.parts.Host != nil {
				return float64(read(r.parts.Host.Soundness()))
			}
			return 0
		})
	}
	return []prometheus.Collector{
		counter("varve_digest_mismatches_total", "Checkpoints at which a replica on this node saw a digest that differs from its own.",
			func(s consensus.Soundness) uint64 { return s.Mismatches }),
		counter("varve_digest_agreements_total", "Checkpoints at which a majority had the digest of a replica on this node.",
			func(s consensus.Soundness) uint64 { return s.Agreements }),
		counter("varve_meta_scrubs_total", "Times that this node has read all of its log and tables.",
			func(s consensus.Soundness) uint64 { return s.Scrubs }),
		counter("varve_meta_damage_total", "Times that this node's log or tables were found damaged.",
			func(s consensus.Soundness) uint64 { return s.DamagedFiles }),
	}
}
