package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// Amount is a distribution of sizes or counts. Exactly one field is set.
type Amount struct {
	Fixed *int64 `json:"fixed"`
	// Uniform holds the lowest and the highest value, both of which occur.
	Uniform   []int64    `json:"uniform"`
	Lognormal *Lognormal `json:"lognormal"`
}

// Lognormal is cut off at Max: a larger draw becomes Max.
type Lognormal struct {
	Median float64 `json:"median"`
	Sigma  float64 `json:"sigma"`
	Max    int64   `json:"max"`
}

// Draw returns one value.
func (a *Amount) Draw(random *rand.Rand) int64 {
	switch {
	case a.Fixed != nil:
		return *a.Fixed
	case a.Uniform != nil:
		return a.Uniform[0] + random.Int64N(a.Uniform[1]-a.Uniform[0]+1)
	}
	l := a.Lognormal
	return int64(min(math.Round(l.Median*math.Exp(l.Sigma*random.NormFloat64())), float64(l.Max)))
}

// Min returns the lowest value that Draw can return.
func (a *Amount) Min() int64 {
	switch {
	case a.Fixed != nil:
		return *a.Fixed
	case a.Uniform != nil:
		return a.Uniform[0]
	}
	return 0
}

// Max returns the highest value that Draw can return.
func (a *Amount) Max() int64 {
	switch {
	case a.Fixed != nil:
		return *a.Fixed
	case a.Uniform != nil:
		return a.Uniform[1]
	}
	return a.Lognormal.Max
}

// Median returns the typical value.
func (a *Amount) Median() float64 {
	if a.Lognormal != nil {
		return min(a.Lognormal.Median, float64(a.Lognormal.Max))
	}
	return float64(a.Min()+a.Max()) / 2
}

// Pick is a way to choose among numbered things. Exactly one field is set.
type Pick struct {
	Uniform bool `json:"uniform"`
	// Zipf gives index i the weight 1/(i+1)^exponent.
	Zipf  *float64 `json:"zipf"`
	Fixed *int     `json:"fixed"`
	Own   bool     `json:"own"`
}

// Picker chooses among the indexes below some count that leave the same remainder, which is how generators
// split paths. It numbers these choices from 0.
type Picker struct {
	pick          *Pick
	first, stride int
	choices       int
	// cumulative holds Zipf's shares. The standard library's generator needs an exponent above 1.
	cumulative []float64
	// order, if set, has the choice at each place along the line.
	order []int
}

// Among returns a Picker of first, first+stride, … below count. There must be at least one.
func (p *Pick) Among(count, first, stride int) *Picker {
	k := &Picker{pick: p, first: first, stride: stride, choices: (count - first + stride - 1) / stride}
	if p.Zipf == nil {
		return k
	}
	k.cumulative = make([]float64, k.choices)
	var sum float64
	for i := range k.cumulative {
		// Weights are relative to the first, so that a steep exponent cannot round them all to 0.
		sum += math.Pow(float64(k.Index(i)+1)/float64(first+1), -*p.Zipf)
		k.cumulative[i] = sum
	}
	for i := range k.cumulative {
		k.cumulative[i] /= sum
	}
	return k
}

// FixedIndex returns the index that a fixed pick names, or the last one if scaling has left fewer.
func (p *Pick) FixedIndex(count int) int { return min(*p.Fixed, count-1) }

// Index turns a choice into the index that it stands for.
func (k *Picker) Index(choice int) int { return k.first + choice*k.stride }

// At returns the choice at a point in [0, 1) of a line on which each has room in proportion to its weight.
// So a uniform point gives the Pick's distribution, and near points give the same few choices.
// An own pick ignores the point and goes by the job's number.
func (k *Picker) At(point float64, job int) int {
	switch {
	case k.pick.Own:
		return job % k.choices
	case k.pick.Fixed != nil:
		return min(*k.pick.Fixed/k.stride, k.choices-1)
	}
	return k.choiceAt(k.placeAt(point))
}

func (k *Picker) placeAt(point float64) int {
	if k.pick.Zipf != nil {
		return min(sort.SearchFloat64s(k.cumulative, point), k.choices-1)
	}
	return min(int(point*float64(k.choices)), k.choices-1)
}

func (k *Picker) choiceAt(place int) int {
	if k.order == nil {
		return place
	}
	return k.order[place]
}

// Between returns all that At gives from one point to another, in order.
func (k *Picker) Between(from, to float64, job int) (choices []int) {
	if k.pick.Own || k.pick.Fixed != nil {
		return []int{k.At(from, job)}
	}
	for place, last := k.placeAt(from), k.placeAt(to); place <= last; place++ {
		choices = append(choices, k.choiceAt(place))
	}
	return choices
}

// Arrange sorts the choices along the line, where each keeps its room. It may be called once.
func (k *Picker) Arrange(compare func(a, b int) int) {
	for choice := range k.choices {
		k.order = append(k.order, choice)
	}
	slices.SortStableFunc(k.order, compare)
	below, sum := append([]float64{0}, k.cumulative...), 0.0
	for place := range k.cumulative {
		sum += below[k.order[place]+1] - below[k.order[place]]
		k.cumulative[place] = sum
	}
}

// Distinct appends the indexes of n different choices, or of all if there are fewer, for one of `jobs` jobs.
// A fixed pick goes on to the choices that follow it, and an own pick to those that are no other job's first.
func (k *Picker) Distinct(indexes []int, n int, random *rand.Rand, job, jobs int) []int {
	n = min(n, k.choices)
	// after[c] is set for each choice taken, and is where to look next. It keeps a long run of taken choices cheap.
	after := map[int]int{}
	for i := range n {
		first := k.At(random.Float64(), job+i*jobs)
		choice := first
		for next, taken := after[choice]; taken; next, taken = after[choice] {
			choice = next
		}
		after[choice] = (choice + 1) % k.choices
		after[first] = after[choice]
		indexes = append(indexes, k.Index(choice))
	}
	return indexes
}
