package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// The promises, by their names in lab/check/promises.md.
const (
	linearizable   = "linearizable"
	searchedOrder  = "linearizable-by-search"
	wholeCommits   = "whole-commits"
	oneWinner      = "one-winner"
	appliedOnce    = "applied-once"
	refusedIsFinal = "refused-is-final"
	gapless        = "gapless"
	durable        = "durable"
	rightBytes     = "right-bytes"
	fixedSnapshots = "fixed-snapshots"
	protected      = "protected"
	trueErrors     = "true-errors"
	needsMajority  = "needs-majority"
	boundedTime    = "bounded-time"
	carriesOn      = "carries-on"
	isolated       = "isolated"
	firstCommitter = "first-committer"
	endedIsFinal   = "ended-is-final"
	held           = "held"
	retained       = "retained"
	trueHistory    = "true-history"
	watched        = "watched"
	collected      = "collected"
	cleanAudit     = "clean-audit"
	heals          = "heals"
	neverWeaker    = "never-weaker"
	withinQuota    = "within-quota"
	honestStatus   = "honest-status"
	namesTheWait   = "names-the-wait"
	emptied        = "emptied"
	takesShare     = "takes-share"
	recoded        = "recoded"
	replicasAgree  = "replicas-agree"
	appended       = "appended"
	labelled       = "labelled"
	reviewed       = "reviewed"
	limited        = "limited"
)

// Expiring starts the counts of namespaces whose versions expire, so that they make up for no lack in the others.
const Expiring = "expiring: "

const (
	// maxCheckers bounds the namespaces whose models are in memory at once.
	maxCheckers      = 8
	maxEvidenceBytes = 6000
)

// checker judges one namespace.
type checker struct {
	*History
	record  *Record
	verdict *Verdict

	model model
	// made gives the version that a write signed.
	made map[int]uint64
	// authors are the writes that made the versions from 1. No version existed before its time in notBefore.
	authors   []*Write
	notBefore []time.Duration
	// attempts are by the ID of their write, and transactions by that of their begin.
	attempts     []attempts
	transactions map[int]*transaction
	// named gives the versions of all snapshots, the removed ones too.
	named map[string]uint64
	// removals are the writes that were to remove each snapshot.
	removals map[string][]*Write
	// sightings are what the answers claim about the order of things.
	sightings []sighting
	digests   map[span]string
	// tags are the ETags that were seen, by the digest of their content.
	tags   map[string]uint64
	tagged map[uint64]bool
	// searchSteps is what Porcupine may spend on a window.
	searchSteps int
}

func newChecker(record *Record, history *History) *checker {
	return &checker{
		History: history, record: record, verdict: newVerdict(record), made: map[int]uint64{}, digests: map[span]string{},
		tags: map[string]uint64{}, tagged: map[uint64]bool{}, searchSteps: windowSteps,
	}
}

// Check holds the record against every promise, and its counts against the floors.
func Check(record *Record, floors Floors) Verdict {
	parts := make([]*Verdict, len(record.Namespaces))
	var all errgroup.Group
	all.SetLimit(min(maxCheckers, runtime.GOMAXPROCS(0)))
	for i, history := range record.Namespaces {
		all.Go(func() error {
			c := newChecker(record, history)
			c.checkNamespace()
			parts[i] = c.verdict
			return nil
		})
	}
	_ = all.Wait() // None fails.
	cluster := newChecker(record, &History{Name: "the cluster"})
	if record.Untold {
		cluster.checkWaits()
	} else if record.healing() {
		cluster.checkHealing()
	}
	verdict := cluster.verdict
	for i, part := range parts {
		if head := int(record.Namespaces[i].Head); i == 0 || head < verdict.Counts[FewestVersions] {
			verdict.Counts[FewestVersions] = head
		}
		verdict.merge(part)
	}
	verdict.countFaults()
	verdict.Lacks = append(verdict.Lacks, floors.lacks(verdict.Counts)...)
	slices.SortStableFunc(verdict.Breaches, func(a, b Breach) int { return cmp.Compare(a.At, b.At) })
	return *verdict
}

func (c *checker) checkNamespace() {
	c.checkErrors()
	if !c.record.Untold {
		c.checkAudits()
	}
	c.gather()
	if c.record.AllNoted {
		c.checkCarriesOn()
	}
	if c.Unread != "" {
		c.breach(durable, "reading back ended early: "+c.Unread, c.record.LoadEnded)
		if c.Snapshots == nil {
			return // Not even the head is known.
		}
	}
	if c.replay() {
		c.checkWrites()
		c.checkTransactions()
		c.checkReads()
		c.checkCollection()
		c.checkQuota()
		c.checkReadBack()
		c.checkOrder()
		c.askPorcupine()
	}
}

func (verdict *Verdict) countFaults() {
	var erasedBytes int64
	for _, fault := range verdict.record.Faults {
		erasedBytes += fault.ErasedBytes
		verdict.Counts["faults"]++
		if verdict.record.AllNoted {
			verdict.Counts["faults: "+fault.Kind]++
		}
		verdict.Counts["new leaders"] += fault.NewLeaders
		verdict.Counts[Expiring+"new leaders"] += fault.NewCollectors
		verdict.Counts[Expiring+"shards erased during faults"] += fault.Erased
		verdict.Counts[Expiring+"faults during which shards were erased"] += min(1, fault.Erased)
	}
	// This only helps to read a run, and meets no floor: shards that moved, and those of failed uploads, are seen to go too.
	verdict.Counts[Expiring+"MiB seen erased during faults"] = int(erasedBytes >> 20)
}

// gather sorts the calls by their writes, and the writes by their transactions and snapshots.
func (c *checker) gather() {
	c.attempts, c.transactions, c.named = make([]attempts, len(c.Writes)), map[int]*transaction{}, map[string]uint64{}
	c.removals = map[string][]*Write{}
	for _, call := range c.Calls {
		if call.isWrite() {
			c.attempts[call.Write] = append(c.attempts[call.Write], call)
		}
	}
	for id, w := range c.Writes {
		slices.SortFunc(c.attempts[id], func(a, b *Call) int { return cmp.Compare(a.Start, b.Start) })
		if w.Remove {
			c.removals[w.Snapshot] = append(c.removals[w.Snapshot], w)
		}
	}
	for id, w := range c.Writes {
		if ack := c.attempts[id].earliestAck(); ack != nil && w.Snapshot != "" && !w.Remove && c.mayBeRemoved(w.Snapshot, never) {
			c.named[w.Snapshot] = ack.Version
		}
	}
	maps.Copy(c.named, c.Snapshots)
	c.gatherTransactions()
}

// signatures returns what each version was signed with, as the read-back found it.
func (c *checker) signatures() map[uint64]string {
	signed := map[uint64]string{}
	for _, call := range c.Calls {
		switch {
		case !call.Final || call.Kind != kindList || call.Code != CodeOK:
		case !c.expires():
			signed[call.Pin] = strings.TrimPrefix(call.Signature, signaturePrefix)
		case call.Path == ledgerFolder:
			for _, file := range call.Files {
				if signed[file.Version] != "" || file.Version == 0 || file.Version > c.Head {
					c.breach(gapless, "a signature has no version of its own", file)
				}
				signed[file.Version] = strings.TrimPrefix(file.Path, ledgerFolder)
			}
		}
	}
	return signed
}

// replay runs the model in the order that the versions' signatures give. Without that order, most answers
// cannot be judged, and it returns false.
func (c *checker) replay() bool {
	signed := c.signatures()
	c.model, c.authors, c.notBefore = model{tree{}}, []*Write{nil}, []time.Duration{0}
	for version := uint64(1); version <= c.Head; version++ {
		w := c.author(version, signed[version])
		if w == nil {
			return false
		}
		if first := c.made[w.ID]; first != 0 {
			c.breach(appliedOnce, fmt.Sprintf("a commit made versions %d and %d", first, version), w)
		} else {
			c.made[w.ID] = version
		}
		if !c.model.holds(w, version-1) {
			c.breach(oneWinner, fmt.Sprintf("version %d was made although its condition was false", version), w)
		}
		if !c.model.finds(w, c.model[version-1]) {
			c.breach(wholeCommits, fmt.Sprintf("version %d was made although a file that it needs was absent", version), w)
		}
		if w.In != 0 {
			c.model = append(c.model, c.land(c.transactions[w.In], version))
		} else {
			c.model = append(c.model, c.model.apply(w, c.model[version-1], version))
		}
		c.authors, c.notBefore = append(c.authors, w), append(c.notBefore, max(c.notBefore[version-1], c.attempts[w.ID][0].Start))
		c.count("versions")
	}
	return true
}

// author returns the commit that a signature stands for, or nil after a breach.
func (c *checker) author(version uint64, signature string) *Write {
	id, err := strconv.Atoi(signature)
	txn := c.transactions[id]
	switch {
	case signature == "":
		c.breach(gapless, fmt.Sprintf("version %d of %d could not be listed, or is not signed", version, c.Head))
	case txn != nil && txn.commit == nil:
		c.breach(endedIsFinal, fmt.Sprintf("version %d was made by a transaction that no one committed", version), txn.begin)
	case txn != nil && txn.base >= version:
		c.breach(linearizable, fmt.Sprintf("version %d was made by a transaction that began at %d", version, txn.base), txn.begin)
	case txn != nil:
		return txn.commit
	case err != nil || id < 0 || id >= len(c.Writes) || !c.Writes[id].isCommit() || c.Writes[id].In != 0 || len(c.attempts[id]) == 0:
		c.breach(gapless, fmt.Sprintf("version %d was made by no commit that was sent", version), signature)
	default:
		return c.Writes[id]
	}
	return nil
}

// breach takes its time from the first call, write or time among the evidence.
func (c *checker) breach(promise, what string, evidence ...any) {
	c.verdict.Broken[promise]++
	if c.verdict.Broken[promise] > shownPerPromise {
		return
	}
	breach := Breach{Promise: promise, Namespace: c.Name, What: what}
	for _, part := range evidence {
		switch part := part.(type) {
		case time.Duration:
			breach.At = part
			continue
		case *Call:
			if part != nil {
				breach.calls = append(breach.calls, part)
			}
		case *Write:
			if part != nil && part.ID < len(c.attempts) {
				breach.calls = append(breach.calls, c.attempts[part.ID]...)
			}
		}
		text, _ := json.Marshal(part) // The record's types always encode.
		breach.Evidence = append(breach.Evidence, string(text[:min(len(text), maxEvidenceBytes)]))
	}
	if breach.At == 0 && len(breach.calls) > 0 {
		breach.At = breach.calls[0].End
	}
	breach.At = cmp.Or(breach.At, c.record.LoadEnded)
	c.verdict.Breaches = append(c.verdict.Breaches, breach)
}

func (c *checker) count(what string) { c.add(what, 1) }

func (c *checker) add(what string, n int) {
	if c.expires() {
		what = Expiring + what
	}
	c.verdict.Counts[what] += n
}
