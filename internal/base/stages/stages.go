// Package stages owns the times that requests spend in each stage of their way through a node, so that a slow commit or read can be
// traced to what it waited for. Noting a time costs two atomic additions, and nothing is decided by one.
package stages

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Stage is one wait. Those of a gateway are counted for each request, and those of a leader for each entry or round.
type Stage int

const (
	// WriteAdmit is a commit's wait for its flow's window.
	WriteAdmit Stage = iota
	// WriteVerify is for a commit that reuses bytes: finding them, and having the stores read them.
	WriteVerify
	// WriteBeat is a small publish's wait for its batch to leave.
	WriteBeat
	// WriteStore lasts until all receipts are in, and the entry may go to the log.
	WriteStore
	// WriteLog is from the gateway to the leader and back. It holds all the Log stages.
	WriteLog

	// LogQueue is a proposal's wait for the leader's turn.
	LogQueue
	// LogAppend lasts until a majority of the voters has the entry on disk.
	LogAppend
	// LogNotaries lasts from then until it is committed.
	LogNotaries
	// LogApply lasts until the leader has applied it.
	LogApply
	// LogCheck lasts until a second replica has come to the same result.
	LogCheck

	// ReadAdmit is a look-up's wait for its flow's window.
	ReadAdmit
	// ReadAsk is from the gateway to the replicas and back, with any wait to share a query. It holds the Fresh stages.
	ReadAsk
	// ReadFetch is the reading of one piece from the stores.
	ReadFetch

	// FreshQueue is a fresh read's wait for the leader's next round.
	FreshQueue
	// FreshRound lasts until voters and notaries have confirmed that the leader still leads.
	FreshRound
	// FreshApply lasts until all that was committed before is applied.
	FreshApply

	// Sync is one sync of a file or a folder, by any role.
	Sync

	stageCount
)

var labels = [stageCount]string{
	WriteAdmit: "write_admit", WriteVerify: "write_verify", WriteBeat: "write_beat", WriteStore: "write_store", WriteLog: "write_log",
	LogQueue: "log_queue", LogAppend: "log_append", LogNotaries: "log_notaries", LogApply: "log_apply", LogCheck: "log_check",
	ReadAdmit: "read_admit", ReadAsk: "read_ask", ReadFetch: "read_fetch",
	FreshQueue: "fresh_queue", FreshRound: "fresh_round", FreshApply: "fresh_apply",
	Sync: "sync",
}

// boundsUs are closest together where a commit's 50 ms are spent.
var boundsUs = [...]int64{100, 250, 500, 1e3, 1500, 2e3, 3e3, 4e3, 6e3, 8e3, 12e3, 16e3, 24e3, 32e3, 50e3, 100e3, 250e3, 1e6, 5e6}

// Times has a histogram for each stage. A nil one notes nothing.
//
// Prometheus's own would serve, but for a batch: it cannot count one time for hundreds of commits at once.
type Times struct {
	stages [stageCount]histogram
}

type histogram struct {
	sumUs atomic.Int64
	// The last count is of what lies beyond all bounds.
	counts [len(boundsUs) + 1]atomic.Uint64
}

// Note counts one wait.
func (t *Times) Note(stage Stage, took time.Duration) { t.NoteEach(stage, took, 1) }

// NoteEach counts a wait that several requests have shared.
func (t *Times) NoteEach(stage Stage, took time.Duration, requests int) {
	if t == nil {
		return
	}
	h, us := &t.stages[stage], max(took.Microseconds(), 0)
	bucket, _ := slices.BinarySearch(boundsUs[:], us)
	h.counts[bucket].Add(uint64(requests))
	h.sumUs.Add(us * int64(requests))
}

// Collect leaves out the stages that this node has never had, as a store has none but Sync.
func (t *Times) Collect(to chan<- prometheus.Metric) {
	description := prometheus.NewDesc("varve_stage_seconds", "How long commits, reads and syncs have spent in each stage on this node.", []string{"stage"}, nil)
	for stage := range t.stages {
		h := &t.stages[stage]
		within, total := map[float64]uint64{}, uint64(0)
		for i, us := range boundsUs {
			total += h.counts[i].Load()
			within[float64(us)/1e6] = total
		}
		total += h.counts[len(boundsUs)].Load()
		if total > 0 {
			to <- prometheus.MustNewConstHistogram(description, total, float64(h.sumUs.Load())/1e6, within, labels[stage])
		}
	}
}
