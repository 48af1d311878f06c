package packs

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/storepb"
)

const (
	// newFor leaves a proposal the other half of its evidence's life.
	newFor = route.EvidenceLife / 2
	// A store is called again before it has answered, so that one which is far away is heard as often as one that is near.
	callEvery = newFor / 2
)

// Verification is what the stores have said for one commit, and when. A check may take long, or be one of many, and the stores that
// answered first may die before the last do. So it keeps the time of the oldest answer, which only new answers move (rule 3).
// The zero value is ready, and it is for one goroutine.
type Verification struct {
	heard time.Time
	// quorums has one for each set of stores, however many packs lie there.
	quorums map[string]quorum
	glances []glance
}

// glance is a range of a pack that just a few of its stores have read. The others may lack it, so they cannot answer the roll for those.
type glance struct {
	namespace uint64
	pack      *blockpb.Pack
	span      *storepb.Span
	readers   quorum
}

// quorum is the stores that have confirmed a pack, and how many of them must answer for that: enough to read it, or all if it is new.
type quorum struct {
	stores []transport.Peer
	needed int
	path   string
}

// Heard returns the time of the oldest answer that it rests on. That is zero if there is none.
func (w *Verification) Heard() time.Time { return w.heard }

// Older returns the earlier of two answers' times, of which either may be zero for none.
func Older(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// Add takes a pack that is Readable, and the path of a file that needs it. A nil Verification keeps nothing.
func (w *Verification) Add(s Standing, path string) { w.add(s, int(s.pack.Scheme.Data), path) }

// AddWhole takes a new pack that is Whole. Its verification is as old as that of any one of its stores.
func (w *Verification) AddWhole(s Standing) { w.add(s, len(s.pack.Shards), "") }

func (w *Verification) add(s Standing, needed int, path string) {
	if w == nil {
		return
	}
	q := quorum{stores: make([]transport.Peer, 0, s.sound.count()), needed: needed, path: path}
	for i, shard := range s.pack.Shards {
		if s.sound.has(i) {
			q.stores = append(q.stores, holder(shard))
		}
	}
	key := append(make([]byte, 0, 128), byte(q.needed))
	for _, store := range q.stores {
		key = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, store.Node), store.Incarnation)
	}
	w.heard = Older(w.heard, s.heard)
	if w.quorums == nil {
		w.quorums = map[string]quorum{}
	}
	if _, known := w.quorums[string(key)]; !known {
		w.quorums[string(key)] = q
	}
}

// Join takes all that another has.
func (w *Verification) Join(other *Verification) {
	w.heard = Older(w.heard, other.heard)
	if w.quorums == nil {
		w.quorums = map[string]quorum{}
	}
	maps.Copy(w.quorums, other.quorums)
	w.glances = append(w.glances, other.glances...)
}

// all yields every set of stores that it rests on.
func (w *Verification) all(yield func(quorum) bool) {
	for _, q := range w.quorums {
		if !yield(q) {
			return
		}
	}
	for _, g := range w.glances {
		if !yield(g.readers) {
			return
		}
	}
}

// Renew calls the roll of the stores if their verification has grown old, until enough of each pack's have answered within the same moment.
// A store needs no disk for that. If some pack's do not, it returns the path that came with it.
func (p *Packs) Renew(ctx context.Context, w *Verification) (silentPath string, renewed bool) {
	if w.heard.IsZero() || time.Since(w.heard) < newFor {
		return "", true
	}
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	roll := map[transport.Peer]time.Time{}
	w.enroll(roll)
	answers, again := make(chan presence, 4*(len(roll)+len(w.glances))), time.NewTicker(callEvery)
	defer again.Stop()
	var readByAll <-chan []Standing
	for p.callAbsent(roll, answers); ; {
		select {
		case a := <-answers:
			if roll[a.store] = a.at; len(answers) > 0 {
				continue
			}
		case <-again.C:
			if p.callAbsent(roll, answers); readByAll == nil && len(w.glances) > 0 {
				readByAll = p.askAllAbout(ctx, w.glances, stragglerTimeout)
			}
		case standings := <-readByAll:
			w.replaceGlances(standings)
			w.enroll(roll)
			p.callAbsent(roll, answers)
		case <-ctx.Done():
		}
		switch heard, path := w.oldestIn(roll); {
		case time.Since(heard) < newFor:
			w.heard = heard
			return "", true
		case ctx.Err() != nil:
			return path, false
		}
	}
}

func (w *Verification) enroll(roll map[transport.Peer]time.Time) {
	for q := range w.all {
		for _, store := range q.stores {
			if _, known := roll[store]; !known {
				roll[store] = time.Time{}
			}
		}
	}
}

// askAllAbout has the other stores read those ranges too, so that one which has fallen silent can be done without. Once enough have,
// the rest get the time for stragglers.
func (p *Packs) askAllAbout(ctx context.Context, glances []glance, forStragglers time.Duration) <-chan []Standing {
	namespaces, packs, spans := make([]uint64, len(glances)), make([]*blockpb.Pack, len(glances)), make([]*storepb.Span, len(glances))
	for i, g := range glances {
		namespaces[i], packs[i], spans[i] = g.namespace, g.pack, g.span
	}
	in, standings := p.newInquiry(func(pack int) uint64 { return namespaces[pack] }, packs, spans), make(chan []Standing, 1)
	in.forStragglers = func() time.Duration { return forStragglers }
	go func() { standings <- in.run(ctx, receiptTimeout, (*Standing).Readable) }()
	return standings
}

// replaceGlances takes a standing for each.
func (w *Verification) replaceGlances(standings []Standing) {
	var left []glance
	for i, g := range w.glances {
		if standings[i].Readable() {
			w.Add(standings[i], g.readers.path)
		} else {
			left = append(left, g)
		}
	}
	w.glances = left
}

// presence is a store's answer to the roll.
type presence struct {
	store transport.Peer
	at    time.Time
}

func (p *Packs) callAbsent(roll map[transport.Peer]time.Time, answers chan<- presence) {
	for store, heard := range roll {
		if time.Since(heard) < callEvery/2 {
			continue
		}
		p.stores.StartUnsound(store, nil, nil, receiptTimeout, func(_ []byte, err error) {
			if err != nil {
				return
			}
			select {
			case answers <- presence{store, time.Now()}:
			default: // It is called again.
			}
		})
	}
}

// oldestIn returns the last time at which the roll has enough stores for every pack, and the path of the one that decides that.
func (w *Verification) oldestIn(roll map[transport.Peer]time.Time) (oldest time.Time, path string) {
	oldest = time.Now()
	var times []time.Time
	for q := range w.all {
		times = times[:0]
		for _, store := range q.stores {
			times = append(times, roll[store])
		}
		slices.SortFunc(times, time.Time.Compare)
		if enough := times[len(times)-q.needed]; enough.Before(oldest) {
			oldest, path = enough, q.path
		}
	}
	return oldest, path
}
