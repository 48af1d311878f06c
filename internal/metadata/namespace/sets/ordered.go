package sets

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

// maxRun bounds how many members one change to an ordered set moves.
const maxRun = 128

// Rank is a member of an ordered set: a number, and another that tells equal ones apart.
type Rank struct{ Value, ID uint64 }

func (a Rank) compare(b Rank) int {
	return cmp.Or(cmp.Compare(a.Value, b.Value), cmp.Compare(a.ID, b.ID))
}

// Ordered is a set that is kept as short sorted runs, none of them empty. Its zero value is empty, and takes no memory.
type Ordered struct{ runs [][]Rank }

// find returns where the first member lies that is not before r. That is past the last run's end if there is none.
func (o *Ordered) find(r Rank) (run, i int, found bool) {
	if len(o.runs) == 0 {
		return 0, 0, false
	}
	run = sort.Search(len(o.runs)-1, func(n int) bool { return o.runs[n][len(o.runs[n])-1].compare(r) >= 0 })
	i, found = slices.BinarySearchFunc(o.runs[run], r, Rank.compare)
	return run, i, found
}

// Set makes r a member, or not.
func (o *Ordered) Set(r Rank, member bool) {
	switch run, i, found := o.find(r); {
	case found == member:
	case len(o.runs) == 0:
		o.runs = append(o.runs, []Rank{r})
	case member:
		o.runs[run] = slices.Insert(o.runs[run], i, r)
		if len(o.runs[run]) > maxRun {
			whole := o.runs[run]
			o.runs = slices.Replace(o.runs, run, run+1, slices.Clone(whole[:maxRun/2]), slices.Clone(whole[maxRun/2:]))
		}
	case len(o.runs[run]) == 1:
		o.runs = slices.Delete(o.runs, run, run+1)
	default:
		o.runs[run] = slices.Delete(o.runs[run], i, i+1)
	}
}

// FirstFrom returns the least value that is not below the given one, or the greatest uint64.
func (o *Ordered) FirstFrom(value uint64) uint64 {
	if len(o.runs) > 0 && value <= o.runs[0][0].Value {
		return o.runs[0][0].Value
	}
	if run, i, _ := o.find(Rank{Value: value}); run < len(o.runs) && i < len(o.runs[run]) {
		return o.runs[run][i].Value
	}
	return math.MaxUint64
}

// Last returns the greatest value, or 0.
func (o *Ordered) Last() uint64 {
	if len(o.runs) == 0 {
		return 0
	}
	run := o.runs[len(o.runs)-1]
	return run[len(run)-1].Value
}

func (o *Ordered) All() iter.Seq[Rank] {
	return func(yield func(Rank) bool) {
		for _, run := range o.runs {
			for _, r := range run {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// ExpectRuns asks the processor for the list of runs, which ExpectFirst will need.
func (o *Ordered) ExpectRuns() { prefetch.Slice(o.runs[:min(len(o.runs), 1)]) }

// ExpectFirst asks it for the least members.
func (o *Ordered) ExpectFirst() {
	if len(o.runs) > 0 {
		prefetch.Slice(o.runs[0][:min(len(o.runs[0]), fewRows)])
	}
}
