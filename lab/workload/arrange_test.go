package workload

import (
	"math"
	"slices"
	"testing"
)

func TestChoicesThatAreArrangedKeepTheirShares(t *testing.T) {
	const points = 100_000
	for _, pick := range []Pick{{Uniform: true}, {Zipf: new(0.8)}} {
		plain, arranged := pick.Among(6, 0, 1), pick.Among(6, 0, 1)
		arranged.Arrange(func(a, b int) int { return a%3 - b%3 })
		if order := arranged.Between(0, 1, 0); !slices.Equal(order, []int{0, 3, 1, 4, 2, 5}) {
			t.Errorf("their order is %v", order)
		}
		var gained [6]float64
		for i := range points {
			gained[arranged.At(float64(i)/points, 0)]++
			gained[plain.At(float64(i)/points, 0)]--
		}
		if slices.ContainsFunc(gained[:], func(n float64) bool { return math.Abs(n) > 1 }) {
			t.Errorf("of %d points they have gained %v", points, gained)
		}
	}
}
