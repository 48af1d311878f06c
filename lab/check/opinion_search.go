package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

const (
	// windowSteps bounds the search in one window. It counts steps, since a simulation's clock stands still during work.
	windowSteps = 20_000_000
	// A first search gets one in so many of them.
	firstShare = 200
)

// register is the model's state. Taken counts the accesses that have had their turns.
type register struct {
	value int64
	taken int
}

// registerModel allows so many steps, and none after them. Accesses that have a turn must keep it.
func registerModel(first int64, steps *int, turns map[*access]int) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return register{value: first} },
		Hash: func(state any) uint64 { return uint64(state.(register).value) },
		Step: func(state, input, _ any) (bool, any) {
			a, r := input.(*access), state.(register)
			turn, hasTurn := turns[a]
			if *steps--; *steps <= 0 || hasTurn && turn != r.taken || a.from != anything && r.value != anything && r.value != a.from {
				return false, state
			}
			if r.value = a.to; hasTurn {
				r.taken++
			}
			return true, r
		},
		DescribeOperation: func(input, _ any) string { return input.(*access).String() },
		DescribeState:     func(state any) string { return valueName(state.(register).value) },
	}
}

// claimedTurns puts the accesses that name a version in the order of those.
func claimedTurns(window []access) map[*access]int {
	var order []*access
	for i := range window {
		if window[i].claimed != 0 {
			order = append(order, &window[i])
		}
	}
	readsLast := map[bool]int{false: 1}
	slices.SortStableFunc(order, func(a, b *access) int {
		return cmp.Or(cmp.Compare(a.claimed, b.claimed), cmp.Compare(readsLast[a.writes], readsLast[b.writes]))
	})
	turns := map[*access]int{}
	for turn, a := range order {
		turns[a] = turn
	}
	return turns
}

// search reports whether Porcupine found an order for one window. Where dozens of calls overlap, the free search may be long, so
// after a while the order that the cluster claims is tried. That changes no verdict: an order that fits is one that the free search
// would have found, and if it does not fit, the free search has the last word.
func (c *checker) search(name string, first int64, window []access) bool {
	history := make([]porcupine.Operation, len(window))
	for i := range window {
		history[i] = porcupine.Operation{Input: &window[i], Call: int64(window[i].start), Return: int64(window[i].end)}
	}
	var steps int
	try := func(most int, turns map[*access]int) bool {
		steps = most
		return porcupine.CheckOperations(registerModel(first, &steps, turns), history)
	}
	c.verdict.Counts["Porcupine: windows"]++
	c.verdict.Counts["Porcupine: operations"] += len(window)
	switch {
	case try(c.searchSteps/firstShare, nil):
		return true
	case try(c.searchSteps, claimedTurns(window)):
		c.verdict.Counts["Porcupine: windows that took a hint"]++
		return true
	case try(c.searchSteps, nil):
		return true
	case steps <= 0:
		c.verdict.Lacks = append(c.verdict.Lacks, fmt.Sprintf("Porcupine gave up on %s of %s at %v", name, c.Name, window[0].start))
	default:
		steps = 2 * c.searchSteps
		c.showIllegal(name, registerModel(first, &steps, nil), history)
	}
	return false
}

// showIllegal blames the first call to end that the longest order leaves out.
func (c *checker) showIllegal(name string, model porcupine.Model, history []porcupine.Operation) {
	var rows []int64
	for i, op := range history {
		row := slices.IndexFunc(rows, func(end int64) bool { return end < op.Call })
		if row < 0 {
			row, rows = len(rows), append(rows, 0)
		}
		history[i].ClientId, rows[row] = row, op.Return
	}
	_, info := porcupine.CheckOperationsVerbose(model, history, 0)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var stuck *access
	for i, op := range history {
		if a := op.Input.(*access); !slices.Contains(longest, i) && (stuck == nil || a.end < stuck.end) {
			stuck = a
		}
	}
	before := len(c.verdict.Breaches)
	c.breach(searchedOrder, fmt.Sprintf("Porcupine finds no order for %s, in which %q fits", name, stuck), stuck.call)
	var page strings.Builder
	if len(c.verdict.Breaches) > before && porcupine.Visualize(model, info, &page) == nil {
		c.verdict.Breaches[before].view = page.String()
	}
}

func (a *access) String() string {
	switch {
	case !a.writes:
		return "read " + valueName(a.to)
	case a.from != anything:
		return fmt.Sprintf("%s → %s", valueName(a.from), valueName(a.to))
	}
	return "write " + valueName(a.to)
}

func valueName(value int64) string {
	return cmp.Or(map[int64]string{noFile: "absent", anything: "?"}[value], fmt.Sprint(value))
}
