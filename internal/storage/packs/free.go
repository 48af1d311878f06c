package packs

// FreeBytes sums the room of the stores in service, by the map. Those that are down count, since their shards do too.
func (p *Packs) FreeBytes() (free float64) {
	for _, cell := range p.maps.Map().Cells() {
		free += cell.FreeBytes
	}
	return free
}
