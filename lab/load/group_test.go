package load

import (
	"slices"
	"testing"
)

func TestConnectionsGoFirstToTheJobsThatNeedThem(t *testing.T) {
	for total, want := range map[int][]int{3: {1, 1, 1}, 6: {1, 3, 2}, 7: {1, 4, 2}, 14: {3, 6, 5}} {
		if got := shareOut(total, []int{1, 4, 2}); !slices.Equal(got, want) {
			t.Errorf("%d are shared out as %v, want %v", total, got, want)
		}
	}
}
