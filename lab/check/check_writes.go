package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// outcomeLife is the three minutes of rule 9, less what the birth of a request ID may be off by.
const outcomeLife = 3*time.Minute - 2*GatewayBound

// attempts are the calls for one write, in the order of their starts.
type attempts []*Call

func (a attempts) first(match func(*Call) bool) *Call {
	if i := slices.IndexFunc(a, match); i >= 0 {
		return a[i]
	}
	return nil
}

// earliestAck returns the success that ended first, or nil.
func (a attempts) earliestAck() (ack *Call) {
	for _, call := range a {
		if call.Code == CodeOK && (ack == nil || call.End < ack.End) {
			ack = call
		}
	}
	return ack
}

// settledFailure returns an answer which says that the request was not applied and never will be, or nil.
func (a attempts) settledFailure(request int) *Call {
	return a.first(func(call *Call) bool { return call.Request == request && call.Settled })
}

// earliestCause returns the first attempt that may have been applied, or nil if all were refused.
func (a attempts) earliestCause() *Call {
	return a.first(func(call *Call) bool {
		return call.Kind == kindWrite && (call.inDoubt() || call.Code == CodeOK && !call.Replayed) && a.settledFailure(call.Request) == nil
	})
}

// requestStart is when the call's request ID was first sent. A recorded outcome may date from any time since.
func (a attempts) requestStart(call *Call) time.Duration {
	return a.first(func(other *Call) bool { return other.Request == call.Request }).Start
}

func (c *checker) checkWrites() {
	keys, named := map[string]*Write{}, map[string][]attempts{}
	for id, w := range c.Writes {
		calls := c.attempts[id]
		c.checkAgreement(w, calls)
		switch {
		case w.Remove:
			c.checkRemoval(w, calls)
		case w.Snapshot != "":
			named[w.Snapshot] = append(named[w.Snapshot], calls)
			c.checkSnapshot(w, calls)
			c.checkSnapshotLabels(w)
		case w.TTL != 0:
			c.checkBegin(w, calls)
		case w.isCommit():
			c.checkCommit(w, calls)
		}
		if ack := calls.earliestAck(); ack != nil && w.appends() {
			c.count(Appends)
		} else if ack != nil && ack.SkippedBytes > 0 {
			c.count("skipped uploads")
		}
		if w.Key != "" && c.made[id] != 0 {
			if keys[w.Key] != nil {
				c.breach(appliedOnce, "two commits were applied under one key", keys[w.Key], w)
			}
			keys[w.Key] = w
		}
	}
	c.checkNames(named)
}

// checkAgreement compares the answers to one write with each other.
func (c *checker) checkAgreement(w *Write, calls attempts) {
	ack := calls.earliestAck()
	original := calls.first(func(call *Call) bool { return call.Code == CodeOK && !call.Replayed })
	for _, call := range calls {
		switch {
		case call.Code == CodeOK && call.Replayed:
			c.count("replays by key")
			if pins := w.Snapshot != "" && !w.Remove; w.Key == "" && w.End != endCommit && !pins {
				c.breach(appliedOnce, "a write with no key was said to be replayed", w, calls)
			}
		case call.Code == CodeOK && call.Request != original.Request:
			c.breach(appliedOnce, "two requests were each told that they made the version", w, calls)
		case call.Code == CodeOK && calls.settledFailure(call.Request) != nil:
			c.breach(refusedIsFinal, "a request both succeeded and was settled as failed", w, calls)
		case call.Code == CodeOK && call != original:
			c.count("replays by request ID")
		case call.Stale && call.Code == client.Unknown && call.Gateway != "" && call.End-calls.requestStart(call) < outcomeLife:
			c.breach(appliedOnce, "an outcome was forgotten before its time", call, w, calls)
		case call.Kind == kindSettle && call.Settled:
			c.count("settled as failed")
		case ack != nil && ack.End < calls.requestStart(call) && (call.Code == client.Conflict || call.Code == client.NotFound):
			c.breach(appliedOnce, "a key that had succeeded was judged by its conditions again", w, calls)
		}
	}
}

func (c *checker) checkCommit(w *Write, calls attempts) {
	version, ack, cause := c.made[w.ID], calls.earliestAck(), calls.earliestCause()
	if len(w.Changes) > 0 && isSheaf(w.Changes[0].Path) && version != 0 {
		c.count("large commits")
	}
	for _, call := range calls {
		switch {
		case call.Code == CodeOK && version == 0:
			c.breach(durable, "an acknowledged commit is in no version", w, calls)
		case call.Code == CodeOK && call.Version != version:
			c.breach(appliedOnce, fmt.Sprintf("a commit made version %d, but was told another", version), w, calls)
		case w.StolenKey:
			c.count("stolen keys")
		case w.In != 0: // checkTransactions judges its errors.
		case call.Code == client.NotFound && c.sourceMayHaveExpired(w, call.End):
		case call.Code == client.Conflict && call.S3: // It names no head, so some version of its time has to fit.
			c.count("S3 conflicts")
			c.sight(sighting{call: call, start: call.Start, end: call.End, fits: func(at uint64) bool { return !c.model.holds(w, at) }})
		case call.Code == client.Conflict:
			c.checkConflict(w, call, calls.requestStart(call))
		case call.Code == client.NotFound:
			c.sight(sighting{call: call, start: calls.requestStart(call), end: call.End,
				fits: func(at uint64) bool { return !c.model.finds(w, c.model[at]) }})
		}
	}
	if calls.first((*Call).inDoubt) != nil {
		c.count(map[bool]string{true: "in doubt, applied", false: "in doubt, not applied"}[version != 0])
	}
	switch {
	case version == 0:
	case cause == nil:
		c.breach(refusedIsFinal, fmt.Sprintf("a commit that was refused made version %d", version), w, calls)
	case ack == nil:
		c.sight(sighting{call: cause, start: cause.Start, end: never, version: version, makes: true})
	default:
		c.sight(sighting{call: ack, start: cause.Start, end: ack.End, version: version, makes: true})
	}
}

// checkConflict treats a conflict as a fresh read of the head that it names.
func (c *checker) checkConflict(w *Write, call *Call, start time.Duration) {
	c.count("conflicts")
	if call.Version > c.Head || c.model.holds(w, call.Version) {
		c.breach(trueErrors, "a conflict names a head at which the conditions did not fail", w, call)
		return
	}
	for _, file := range call.Files {
		if c.model[call.Version][file.Path].version != file.Version {
			c.breach(trueErrors, "a conflict gives a wrong version for "+file.Path, w, call)
		}
	}
	if w.IfHead == nil && len(call.Files) == 0 {
		c.breach(trueErrors, "a conflict names no path", w, call)
	}
	c.sight(sighting{call: call, start: start, end: call.End, version: call.Version})
}

func (c *checker) checkSnapshot(w *Write, calls attempts) {
	version, exists := c.named[w.Snapshot]
	for _, call := range calls {
		switch {
		case call.Code == CodeOK && (call.Version != version || w.Of != 0 && w.Of != version):
			c.breach(fixedSnapshots, fmt.Sprintf("an acknowledged snapshot names version %d at the end", version), w, calls)
		case call.Code == CodeOK && c.wasRemoved(w.Snapshot, calls.requestStart(call)):
			c.breach(fixedSnapshots, "a removed snapshot's name was given again", w, calls)
		case call.Code == CodeOK && w.Of == 0:
			c.sight(sighting{call: call, start: calls.requestStart(call), end: call.End, version: version})
		case call.Code == client.Conflict && !exists,
			call.Code == client.Conflict && w.Of != 0 && w.Of == version && !c.mayBeRemoved(w.Snapshot, call.End),
			call.Code == client.NotFound && !c.mayHaveExpired(w.Of, call.End) && !c.mayLackFolder(w, call):
			c.breach(trueErrors, "a snapshot was refused for no true reason", w, calls)
		}
	}
}

func (c *checker) checkRemoval(w *Write, calls attempts) {
	_, listed := c.Snapshots[w.Snapshot]
	for _, call := range calls {
		switch {
		case call.Code == CodeOK && listed:
			c.breach(fixedSnapshots, "a snapshot that was removed is there at the end", w, calls)
		case call.Code == client.Conflict, call.Code == client.NotFound:
			c.breach(trueErrors, "a snapshot's only removal was refused for no true reason", w, calls)
		}
	}
	if !listed {
		c.count("snapshots removed")
	}
}

// mayBeRemoved reports whether a removal of the snapshot was sent by then, and was not refused.
func (c *checker) mayBeRemoved(name string, by time.Duration) bool {
	return slices.ContainsFunc(c.removals[name], func(w *Write) bool {
		cause := c.attempts[w.ID].earliestCause()
		return cause != nil && cause.Start < by
	})
}

// wasRemoved reports whether a removal of the snapshot had been acknowledged by then.
func (c *checker) wasRemoved(name string, by time.Duration) bool {
	return slices.ContainsFunc(c.removals[name], func(w *Write) bool {
		ack := c.attempts[w.ID].earliestAck()
		return ack != nil && ack.End < by
	})
}

// checkNames looks at the writes that competed for each snapshot's name. One that asks for the winner's version is told of a replay.
func (c *checker) checkNames(named map[string][]attempts) {
	for name := range c.named {
		winners, causes := 0, 0
		for _, calls := range named[name] {
			if calls.first(func(call *Call) bool { return call.Code == CodeOK && !call.Replayed }) != nil {
				winners++
			}
			if calls.earliestCause() != nil {
				causes++
			}
		}
		if winners > 1 {
			c.breach(fixedSnapshots, "two writes were given the name "+name, named[name])
		}
		if causes == 0 {
			c.breach(refusedIsFinal, "snapshot "+name+" exists, but was refused or never asked for", named[name])
		}
		c.count("snapshots")
	}
}
