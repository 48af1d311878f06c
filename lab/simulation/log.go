package simulation

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/lab/faults"
)

// newLog dates its lines in simulated seconds from now, whatever a node's wall clock says.
func newLog(to io.Writer) *slog.Logger {
	began := time.Now()
	return slog.New(slog.NewTextHandler(to, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("t", fmt.Sprintf("%.5f", time.Since(began).Seconds()))
		}
		return a
	}}))
}

func (s *site) nodeLog(node string) *slog.Logger {
	return slog.New(panicWatch{s.log.With("at", node).Handler(), s, node})
}

// The counts of a Result that show how heavy a seed was.
const (
	LogTrims      = "trims of a Raft log"
	LongSnapshots = "snapshots of several chunks"
)

// countHeavyWork takes the nodes' own word, since a client sees none of this.
func (s *site) countHeavyWork(record slog.Record) {
	switch record.Message {
	case "the Raft log was trimmed":
		s.logTrims++
	case "a snapshot has arrived":
		record.Attrs(func(a slog.Attr) bool {
			if (a.Key == "chunks" || a.Key == "pieces") && a.Value.Int64() > 1 {
				s.longSnapshots++
			}
			return true
		})
	}
}

// panicWatch notices the panics that a node recovers from. Any other ends the whole simulation.
type panicWatch struct {
	slog.Handler
	site *site
	node string
}

func (w panicWatch) Handle(ctx context.Context, record slog.Record) error {
	w.site.countHeavyWork(record)
	if record.Message == "serving" {
		if m := w.site.machine(w.node); m.running != nil {
			m.running.served, m.blank = true, false
		}
	}
	if record.Level >= slog.LevelWarn {
		text := record.Message
		record.Attrs(func(a slog.Attr) bool { text += " " + a.String(); return true })
		// A panic is also how Raft reports that its log could not be read, which is right if the log was harmed.
		unreadable := strings.Contains(text, "panic: read segment") || strings.Contains(text, "panic: the Raft log is damaged")
		// A caller may quote that. The node whose replica it is says so too, and is judged by its own disk.
		quoted := unreadable && strings.Contains(text, " cannot answer (this replica of group ")
		if !quoted && strings.Contains(text, "panic: ") || strings.Contains(text, "panic serving") {
			w.site.endings = append(w.site.endings, faults.Ending{Node: w.node, Panicked: true, UnreadableLog: unreadable, Why: text})
		}
	}
	return w.Handler.Handle(ctx, record)
}

func (w panicWatch) WithAttrs(attrs []slog.Attr) slog.Handler {
	return panicWatch{w.Handler.WithAttrs(attrs), w.site, w.node}
}

// labelled names the node in dumps of its goroutines.
func labelled(ctx context.Context, node string, run func()) {
	pprof.Do(ctx, pprof.Labels("node", node), func(context.Context) { run() })
}
