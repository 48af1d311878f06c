package ledger

import (
	"slices"
	"sort"
	"time"

	"github.com/tidewater-imaging/varve/lab/workload"
)

const (
	// maxBirths is how many births, at most, are spread over the period of retention.
	maxBirths = 1024
	// clockSlack allows for a store that counts whole milliseconds, by a clock of its own.
	clockSlack = 10 * time.Millisecond
)

// birth says that a version, and so every later one, did not exist before a time.
type birth struct {
	version uint64
	after   time.Time
}

func (n *Namespace) expires() bool {
	config := &n.ledger.config
	return config.Abilities.Expires && config.Workload.Retain != (workload.Retain{})
}

func (n *Namespace) keepFor() time.Duration {
	return time.Duration(n.ledger.config.Workload.Retain.Seconds * float64(time.Second))
}

// keepVersions counts the head, which always stays.
func (n *Namespace) keepVersions() uint64 { return max(n.ledger.config.Workload.Retain.Versions, 1) }

// noteBirth keeps enough births to tell a version's age closely. One that is left out only makes versions seem older.
func (n *Namespace) noteBirth(b birth) {
	keepFor := n.keepFor()
	if b.version <= n.lastBirth.version || b.after.Sub(n.lastBirth.after) <= keepFor/maxBirths {
		return
	}
	if len(n.births) > 2*maxBirths {
		n.births = slices.DeleteFunc(n.births, func(old birth) bool { return b.after.Sub(old.after) > keepFor })
	}
	n.births, n.lastBirth = append(n.births, b), b
}

// young reports whether whatever was the head at that time is still retained for its age.
func (n *Namespace) young(headAt time.Time) bool { return time.Since(headAt)+clockSlack < n.keepFor() }

// oldestYoung returns a version from which on all are sure to be retained for their age, if it knows of one.
// A version's age counts from when the next took its place.
func (n *Namespace) oldestYoung() (version uint64, ok bool) {
	if n.young(n.ledger.madeAt) {
		return 0, true
	}
	i := sort.Search(len(n.births), func(i int) bool { return n.young(n.births[i].after) })
	if i == len(n.births) {
		return 0, false
	}
	return n.births[i].version - 1, true
}

// mayHaveExpired reports whether retention might no longer cover the View.
func (n *Namespace) mayHaveExpired(v View) bool {
	if !v.Ref.Pinned || v.Ref.Snapshot != "" || !n.expires() {
		return false
	}
	// Only a lone generator knows how far the head can have moved.
	byCount := n.ledger.config.Parts == 1 && n.floor+n.open < v.Ref.Version+n.keepVersions()
	oldest, known := n.oldestYoung()
	byAge := known && v.Ref.Version >= oldest
	return !byCount && !byAge
}

// Back returns a View of the version that many before the newest known. It goes back no further than retention
// covers, and not into the preload.
func (n *Namespace) Back(versions uint64) View {
	n.mu.Lock()
	defer n.mu.Unlock()
	oldest := n.started
	if n.expires() {
		retained := n.floor - min(n.floor, n.keepVersions()-1)
		if young, ok := n.oldestYoung(); ok {
			retained = min(retained, young)
		}
		oldest = max(oldest, retained)
	}
	return Numbered(max(oldest, n.floor-min(n.floor, versions)))
}
