package packs

import "github.com/tidewater-imaging/varve/internal/base/block"

// FreeBytes returns the room that the stores have for the shards of a scheme, by the map.
func (p *Packs) FreeBytes(scheme *block.Scheme) float64 { return p.maps.Map().UsableBytes(scheme) }
