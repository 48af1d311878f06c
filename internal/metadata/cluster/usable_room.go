package cluster

import "github.com/tidewater-imaging/varve/internal/base/block"

// UsableBytes returns how much of the stores' free room the shards of a scheme can take. A pack needs distinct machines in enough zones,
// so the rest is of no use to it. Stores that are down count, since their shards do too.
func (m *Map) UsableBytes(s *block.Scheme) float64 {
	sets := m.anywhere.forScheme(s)
	sets.usableOnce.Do(func() { sets.usableBytes = sets.findUsableBytes() })
	return sets.usableBytes
}

func (c *schemeCopysets) findUsableBytes() float64 {
	// byZone has the room of each machine.
	byZone, places, total := map[string][]float64{}, map[string]int{}, 0.0
	for _, store := range c.stores {
		total += float64(store.FreeBytes)
		if place, known := places[store.Machine]; known && place < len(byZone[store.Zone]) {
			byZone[store.Zone][place] += float64(store.FreeBytes)
			continue
		}
		if store.Machine != "" {
			places[store.Machine] = len(byZone[store.Zone])
		}
		byZone[store.Zone] = append(byZone[store.Zone], float64(store.FreeBytes))
	}
	// Of so many bytes, a machine can take one place's part at most, and a zone that of zoneLimit places.
	holds := func(bytes float64) bool {
		part, room := bytes/float64(c.width), 0.0
		for _, machines := range byZone {
			inZone := 0.0
			for _, free := range machines {
				inZone += min(free, part)
			}
			room += min(inZone, part*float64(c.zoneLimit))
		}
		return room >= bytes*(1-1e-9)
	}
	fits, tooMuch := 0.0, total
	for range 40 {
		if middle := (fits + tooMuch) / 2; holds(middle) {
			fits = middle
		} else {
			tooMuch = middle
		}
	}
	return fits
}
