package ledger

import (
	"math/rand/v2"
	"slices"

	"github.com/tidewater-imaging/varve/lab/workload"
)

// Path is one path of one namespace.
type Path struct {
	Namespace *Namespace
	Key       workload.Key
}

// Sample returns up to `limit` of this generator's paths in random order, and how many it has in all.
// If it must choose, it gives four fifths of the room to paths that were touched after the preload, since
// a large preload would otherwise crowd out the very writes that were made under load.
func (l *Ledger) Sample(limit int, random *rand.Rand) (sample []Path, of int64) {
	touched := reservoir{limit: limit, random: random}
	untouched := touched
	for _, n := range l.Namespaces {
		n.offer(&touched, &untouched)
	}
	fromUntouched := min(len(untouched.paths), max(limit/5, limit-len(touched.paths)))
	sample = slices.Concat(untouched.take(fromUntouched), touched.take(limit-fromUntouched))
	random.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	return sample, touched.offered + untouched.offered
}

func (n *Namespace) offer(touched, untouched *reservoir) {
	n.mu.Lock()
	defer n.mu.Unlock()
	config := &n.ledger.config
	for i, number := range n.places.numbers {
		if number == 0 {
			continue
		}
		slot := n.ledger.Tree.Slot(i*config.Parts + config.Part)
		touched.offer(Path{n, workload.Key{Slot: slot}})
		for _, beside := range n.newPaths.items(n.known(slot).beside) {
			touched.offer(Path{n, workload.Key{Slot: slot, Serial: beside.serial}})
		}
	}
	for index := config.Part; index < config.Workload.Preload.FilesPerNamespace; index += config.Parts {
		if slot := n.ledger.Tree.Slot(index); n.known(slot) == nil {
			untouched.offer(Path{n, workload.Key{Slot: slot}})
		}
	}
}

// reservoir keeps a uniform sample of what it is offered.
type reservoir struct {
	limit   int
	random  *rand.Rand
	offered int64
	paths   []Path
}

func (r *reservoir) offer(p Path) {
	r.offered++
	if len(r.paths) < r.limit {
		r.paths = append(r.paths, p)
	} else if i := r.random.Int64N(r.offered); i < int64(r.limit) {
		r.paths[i] = p
	}
}

func (r *reservoir) take(n int) []Path {
	r.random.Shuffle(len(r.paths), func(i, j int) { r.paths[i], r.paths[j] = r.paths[j], r.paths[i] })
	return r.paths[:min(n, len(r.paths))]
}
