package raftlog

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestRecordsReplayedInAnyOrderLeaveTheLatestOfEachEntryOrAGap(t *testing.T) {
	for seed := range uint64(20_000) {
		g, want, random := &group{}, map[uint64]slot{}, rand.New(rand.NewPCG(seed, 0))
		for step := range uint64(12) {
			index, kind := random.Uint64N(7), random.IntN(8)
			if kind == 0 {
				g.dropThrough(index)
				maps.DeleteFunc(want, func(i uint64, _ slot) bool { return i <= index })
				continue
			}
			if kind <= 2 {
				g.dropFrom(index)
				maps.DeleteFunc(want, func(i uint64, _ slot) bool { return i >= index })
			}
			want[index] = slot{term: step}
			g.set(index, want[index])
		}
		g.gather()
		for i, s := range g.slots {
			if wanted, ok := want[g.first+uint64(i)]; !ok || s != wanted {
				t.Fatalf("seed %d: the slots from %d are %v, want %v", seed, g.first, g.slots, want)
			}
		}
		_, before := want[g.first-1]
		_, after := want[g.first+uint64(len(g.slots))]
		if (len(g.strays) == 0) != (len(g.slots) == len(want)) || before || after {
			t.Fatalf("seed %d: the slots from %d are %v and the strays %v, want %v", seed, g.first, g.slots, g.strays, want)
		}
	}
}
