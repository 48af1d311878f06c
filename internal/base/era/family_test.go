package era

import (
	"slices"
	"testing"
)

func TestEveryPlaceHasOneGiverInAFamily(t *testing.T) {
	for _, family := range []uint32{0, 77, ranks - 1} {
		given := map[uint32]bool{}
		for waiting := Founders(family, 12345); len(waiting) > 0; waiting = waiting[1:] {
			place := waiting[0]
			if given[place] || place >= places {
				t.Fatalf("place %d is given twice, or is none", place)
			}
			given[place] = true
			heirs, taken := Heirs(family, place), []uint32{place}
			for _, heir := range heirs {
				if got, _ := FreePlace(taken, heirs, 0); got != heir {
					t.Fatalf("a mirror at %d passes over %d, which is its own", place, heir)
				}
				taken = append(taken, heir)
			}
			waiting = append(waiting, heirs...)
		}
		if len(given) != places {
			t.Errorf("%d places have a giver", len(given))
		}
	}
}

func TestAnIDHasBothItsPlaceAndItsSourcesFamily(t *testing.T) {
	const source = 0x1234_5678_9abc
	if id := AtPlace(InFamily(1<<62, source), 39_999); FamilyOf(id) != FamilyOf(source) || PlaceOf(id) != 39_999 {
		t.Errorf("%d has family %d and place %d", id, FamilyOf(id), PlaceOf(id))
	}
}

// That is how `mirror create` knows that a place was drawn by chance.
func TestAMirrorThatHasGivenAllItsOwnPlacesGivesNoneOfThemAgain(t *testing.T) {
	own := Founders(0, 0)[0]
	heirs := Heirs(0, own)
	for random := range uint64(2000) {
		place, found := FreePlace(append(slices.Clone(heirs), own), heirs, random)
		if !found || place == own || slices.Contains(heirs, place) {
			t.Fatalf("it gives %d (%v)", place, found)
		}
	}
}
