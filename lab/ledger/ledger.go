// Package ledger remembers what a generator has written and been told, and judges every answer against that.
//
// It raises no false alarm: an answer is wrong only if no order of the writes that were acknowledged, are in
// flight or were left in doubt explains it. It keeps four bytes for a preloaded path until that is written again,
// and then 32 for each write.
//
// Each path is written by one generator alone, which therefore knows its whole history. Of another generator's
// path it can still check the bytes, that they belong to that path, and the version that was read.
package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/lab/content"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// PreloadSnapshot names the snapshot that follows the preload.
const PreloadSnapshot = "preload"

// Config describes a run.
type Config struct {
	Workload  *workload.Workload
	Abilities target.Abilities
	// Run starts the namespaces' names, and Secret makes the content. All parts have the same, and no other run.
	Run    string
	Secret uint64
	// This generator writes the paths whose index leaves the remainder Part when divided by Parts.
	Part, Parts int
}

// Ledger is one generator's knowledge. It is safe for concurrent use.
type Ledger struct {
	Tree       *workload.Tree
	Namespaces []*Namespace

	config Config
	memory *memory
	// madeAt is a time before every version.
	madeAt time.Time
	// No group overwrites or deletes a path whose index is this high.
	publishedBelow, deletedBelow int
	// changesKept is the number of versions over which a diff is checked for paths that it leaves out.
	changesKept int64
	// adoptedSerial is the last that earlier runs gave to a new path.
	adoptedSerial uint32

	// Every commit writes these, so they keep clear of the lines that all only read.
	_                        [lineBytes]byte
	commitSerial, pathSerial atomic.Uint32

	mu       sync.Mutex
	wrong    int64
	examples []string
}

// Namespace is what is known of one namespace.
type Namespace struct {
	state
	// recent is a ring of versions.
	recent [maxRecent]uint64
}

// state is the part of a Namespace that every commit looks at.
type state struct {
	Name   string
	ledger *Ledger
	number uint64

	mu      sync.Mutex
	batches []batch
	// adopted has this generator's paths by index, if earlier runs have used the namespace. There are no batches then.
	adopted []adopted
	// preloaded is the version of the preload's snapshot, and started the head before this run's own writes.
	preloaded, started uint64
	// floor is the newest version known to exist. Whatever starts now must see it.
	// For a store without versions it counts acknowledgements, which orders them just as well.
	floor uint64
	// head is the newest version learned from a commit or a conflict, which is what a condition names.
	head uint64
	// The writes of the places lie in records, and their lists of new paths in the slab.
	places   places
	records  pile[record]
	newPaths slab[newPath]
	// open counts the commits in flight or in doubt.
	open uint64
	// made holds the versions that commits have made, and won those that a winning condition on the head named.
	made, won versionSet
	// births is in the order of versions.
	births    []birth
	lastBirth birth
	// changes holds the newest of this generator's commits, each at its version modulo the length.
	changes []change
	// remembered counts the versions that have ever been among the recent ones.
	remembered uint64
}

// batch is a commit of the preload. It wrote this generator's paths from firstSlot up to the next batch's.
type batch struct {
	firstSlot uint32
	version   uint64
}

// New returns the Ledger of a run whose namespaces are still empty.
func New(config Config) *Ledger {
	l := &Ledger{Tree: config.Workload.Tree(), config: config, memory: new(memory), madeAt: time.Now()}
	for _, g := range config.Workload.Groups {
		switch g.Op {
		case workload.Publish:
			l.publishedBelow = max(l.publishedBelow, g.Path.Count)
		case workload.Delete:
			l.deletedBelow = max(l.deletedBelow, g.Path.Count)
		case workload.Diff:
			l.changesKept = max(l.changesKept, min(g.VersionsBack.Max(), maxChangesKept)+spareChangesKept)
		}
	}
	for i := range config.Workload.Namespaces {
		l.Namespaces = append(l.Namespaces, &Namespace{state: state{Name: fmt.Sprintf("%s-%d", config.Run, i), ledger: l, number: uint64(i)}})
	}
	return l
}

// Wrong returns the number of wrong answers so far, and describes the first few.
func (l *Ledger) Wrong() (int64, []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.wrong, slices.Clone(l.examples)
}

// Wrongf counts a wrong answer.
func (n *Namespace) Wrongf(format string, args ...any) {
	l := n.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wrong++
	if len(l.examples) < report.MaxExamples {
		l.examples = append(l.examples, n.Name+": "+fmt.Sprintf(format, args...))
	}
}

// Owns reports whether this generator is the one that writes a slot's paths.
func (l *Ledger) Owns(slot uint32) bool { return l.Tree.Index(slot)%l.config.Parts == l.config.Part }

// NewPath returns a path that has never been used, beside a slot that this generator owns.
func (l *Ledger) NewPath(slot uint32) workload.Key {
	return workload.Key{Slot: slot, Serial: l.pathSerial.Add(1)}
}

// Preload returns what the preload puts in a slot. It reports false if that is nothing, or more than the store
// can hold, in which case the Content is not the zero value.
func (n *Namespace) Preload(slot uint32) (content.Content, bool) {
	config := &n.ledger.config
	w := config.Workload
	if n.ledger.Tree.Index(slot) >= w.Preload.FilesPerNamespace {
		return content.Content{}, false
	}
	sizes := rand.New(rand.NewPCG(uint64(w.Seed), content.Mix(n.number, uint64(slot))))
	c := content.Content{Seed: content.Mix(config.Secret, n.number, uint64(slot)), Size: w.Preload.Size.Draw(sizes)}
	return c, config.Abilities.MaxFileBytes == 0 || c.Size <= config.Abilities.MaxFileBytes
}

// Put returns the change by which a commit, or with serial 0 the preload, writes content to a path.
func (n *Namespace) Put(key workload.Key, c content.Content, serial uint32) target.Change {
	return n.putOf(key, &c, serial)
}

func (n *Namespace) putOf(key workload.Key, c *content.Content, serial uint32) target.Change {
	label := content.Label{Seed: c.Seed, Commit: serial, Seal: n.seal(key, *c, serial)}
	return target.Change{Path: n.ledger.Tree.Path(key), Data: c, Size: c.Size, Label: label.String()}
}

func (n *Namespace) seal(key workload.Key, c content.Content, serial uint32) uint32 {
	return uint32(content.Mix(n.ledger.config.Secret, n.number, uint64(key.Slot), uint64(key.Serial), c.Seed, uint64(c.Size), uint64(serial)))
}

// Loaded records the version of the preload's commit that starts at a slot.
func (n *Namespace) Loaded(firstSlot uint32, version uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.batches = slices.Insert(n.batches, n.batchesUpTo(firstSlot), batch{firstSlot, version})
	n.floor = max(n.floor, version)
}

func (n *Namespace) batchesUpTo(slot uint32) int {
	return sort.Search(len(n.batches), func(i int) bool { return n.batches[i].firstSlot > slot })
}

// Start records the version of the snapshot that was taken once every generator's preload was done.
func (n *Namespace) Start(preloaded uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.ledger.config.Abilities.Versioned {
		preloaded = 1
	}
	if preloaded < n.floor {
		n.Wrongf("the snapshot after the preload is of version %d, though %d had been acknowledged", preloaded, n.floor)
	}
	n.preloaded, n.started, n.floor, n.head = preloaded, preloaded, preloaded, preloaded
	n.remember(preloaded)
}

// versionSet holds a bit for each version. The word of the highest is kept at hand.
type versionSet struct {
	topIndex, top uint64
	lower         map[uint64]uint64
}

// add reports whether the version is new to the set.
func (s *versionSet) add(version uint64) bool {
	index, word, bit := version/64, s.top, uint64(1)<<(version%64)
	switch {
	case index < s.topIndex:
		word = s.lower[index]
		s.lower[index] = word | bit
	case index > s.topIndex:
		if s.lower == nil {
			s.lower = map[uint64]uint64{}
		}
		s.lower[s.topIndex] = s.top
		word, s.topIndex, s.top = 0, index, bit
	default:
		s.top |= bit
	}
	return word&bit == 0
}
