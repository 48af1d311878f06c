package namespace

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// maxRun bounds how many members one change to an ordered set moves.
const maxRun = 128

// rank is a member of an ordered set: a number, and another that tells equal ones apart.
type rank struct{ value, id uint64 }

func (a rank) compare(b rank) int {
	return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(a.id, b.id))
}

// ordered is a set that is kept as short sorted runs, none of them empty. Its zero value is empty, and takes no memory.
type ordered struct{ runs [][]rank }

// find returns where the first member lies that is not before r. That is past the last run's end if there is none.
func (o *ordered) find(r rank) (run, i int, found bool) {
	if len(o.runs) == 0 {
		return 0, 0, false
	}
	run = sort.Search(len(o.runs)-1, func(n int) bool { return o.runs[n][len(o.runs[n])-1].compare(r) >= 0 })
	i, found = slices.BinarySearchFunc(o.runs[run], r, rank.compare)
	return run, i, found
}

// set makes r a member, or not.
func (o *ordered) set(r rank, member bool) {
	switch run, i, found := o.find(r); {
	case found == member:
	case len(o.runs) == 0:
		o.runs = append(o.runs, []rank{r})
	case member:
		if o.runs[run] = slices.Insert(o.runs[run], i, r); len(o.runs[run]) > maxRun {
			whole := o.runs[run]
			o.runs = slices.Replace(o.runs, run, run+1, slices.Clone(whole[:maxRun/2]), slices.Clone(whole[maxRun/2:]))
		}
	case len(o.runs[run]) == 1:
		o.runs = slices.Delete(o.runs, run, run+1)
	default:
		o.runs[run] = slices.Delete(o.runs[run], i, i+1)
	}
}

// firstFrom returns the least value that is not below the given one, or never.
func (o *ordered) firstFrom(value uint64) uint64 {
	if len(o.runs) > 0 && value <= o.runs[0][0].value {
		return o.runs[0][0].value
	}
	if run, i, _ := o.find(rank{value: value}); run < len(o.runs) && i < len(o.runs[run]) {
		return o.runs[run][i].value
	}
	return never
}

// last returns the greatest value, or 0.
func (o *ordered) last() uint64 {
	if len(o.runs) == 0 {
		return 0
	}
	run := o.runs[len(o.runs)-1]
	return run[len(run)-1].value
}

func (o *ordered) all() iter.Seq[rank] {
	return func(yield func(rank) bool) {
		for _, run := range o.runs {
			for _, r := range run {
				if !yield(r) {
					return
				}
			}
		}
	}
}
