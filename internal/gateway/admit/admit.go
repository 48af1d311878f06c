package admit

import "github.com/tidewater-imaging/varve/internal/base/admission"

// Kind is what a request asks of its namespace.
type Kind int

const (
	// Commit is any write, with whatever must be verified for it, as for a copy. It may be refused for "commit_queue".
	Commit Kind = iota
	// Ending ends a doubt or a transaction. It is never refused, since it leaves less to do.
	Ending
	// Read may be refused for "read_queue".
	Read
)

// Ticket is a request's leave to wait for its turn.
type Ticket struct {
	Flow  admission.Flow
	queue *admission.Limiter
}

// Admit decides whether a request is taken, before it has cost anything and before its body is read.
func (l *Limits) Admit(flow admission.Flow, kind Kind) (Ticket, error) {
	t := Ticket{flow, l.commits}
	switch kind {
	case Ending:
		return t, nil
	case Read:
		t.queue = l.reads
	}
	return t, t.queue.Check(t.Flow)
}

// Turn is a request's time in the cluster.
type Turn struct{ work admission.Work }

// Await is called once the request has all arrived, so that a slow sender neither fills its flow's window nor counts as delay.
func (t Ticket) Await() Turn { return Turn{t.queue.Begin(t.Flow)} }

// End is called once, with the request's error.
func (t Turn) End(err error) { t.work.End(Served(err)) }
