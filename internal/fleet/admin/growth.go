package admin

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/fleet/forecast"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	secondsPerDay = 24 * 3600
	// warnWithinSeconds leaves time to add machines, or to agree on what to thin.
	warnWithinSeconds = 7 * secondsPerDay
	// longestForecastSeconds is still a time.Duration to those who print it.
	longestForecastSeconds = 100 * 365 * secondsPerDay
)

// forecastOf is nil for what does not grow.
func forecastOf(node string, freeBytes uint64, bytesPerSecond float64) *varvepb.Forecast {
	if bytesPerSecond <= 0 {
		return nil
	}
	secondsLeft := min(float64(freeBytes)/bytesPerSecond, longestForecastSeconds)
	return &varvepb.Forecast{Node: node, BytesPerDay: uint64(bytesPerSecond * secondsPerDay), SecondsLeft: uint64(secondsLeft)}
}

func isSoon(f *varvepb.Forecast) bool { return f != nil && f.SecondsLeft < warnWithinSeconds }

func describeTimeLeft(f *varvepb.Forecast) string {
	if f.SecondsLeft >= 2*secondsPerDay {
		return fmt.Sprintf("about %d days", f.SecondsLeft/secondsPerDay)
	}
	return "about " + (time.Duration(f.SecondsLeft) * time.Second).Round(time.Minute).String()
}

// addGrowth comes after addNodes, which sums up the stores' room. Each meta node fills by itself, and the stores fill together.
func (r report) addGrowth(reports nodeReports) {
	var filling []string
	var storesRate, settledRate float64
	for _, said := range reports {
		meta, stores := said.GetMetaFilling(), said.GetStoreFilling()
		storesRate += stores.GetBytesPerSecond()
		if stores.GetSettled() {
			settledRate += stores.BytesPerSecond
		}
		f := forecastOf(said.node.Name, meta.GetFreeBytes(), meta.GetBytesPerSecond())
		if f != nil && (r.MetaForecast == nil || f.SecondsLeft < r.MetaForecast.SecondsLeft) {
			r.MetaForecast = f
		}
		if isSoon(f) && meta.Settled {
			filling = append(filling, said.node.Name+" in "+describeTimeLeft(f))
		}
	}
	r.StoreForecast = forecastOf("", r.FreeBytes, storesRate)
	r.addGrowing(reports)
	slices.Sort(filling)
	if len(filling) > 0 {
		why := reasons{naming("at the present rate, the disks under nodes' tables will be full within a week", filling)}
		why.addIfAny("these namespaces grow most", r.fastestBy((*varvepb.Growth).GetMetaBytesPerDay))
		r.add(healthWarn, "META_FILLING", why.String())
	}
	if isSoon(r.StoreForecast) && isSoon(forecastOf("", r.FreeBytes, settledRate)) {
		why := reasons{"at the present rate, the stores will be full in " + describeTimeLeft(r.StoreForecast)}
		why.addIfAny("these namespaces grow most", r.fastestBy((*varvepb.Growth).GetStoreBytesPerDay))
		r.add(healthWarn, "STORES_FILLING", why.String())
	}
}

// addGrowing takes the most that any replica of a namespace has seen.
func (r report) addGrowing(reports nodeReports) {
	byGroup := map[uint64]*fleetpb.Growing{}
	for _, said := range reports {
		for _, g := range said.GetGrowing() {
			if r.m.NamespaceByID(g.Group) == nil {
				continue
			}
			known := byGroup[g.Group]
			byGroup[g.Group] = &fleetpb.Growing{
				Group:               g.Group,
				MetaBytesPerSecond:  max(g.MetaBytesPerSecond, known.GetMetaBytesPerSecond()),
				StoreBytesPerSecond: max(g.StoreBytesPerSecond, known.GetStoreBytesPerSecond()),
			}
		}
	}
	for _, g := range forecast.Fastest(slices.Collect(maps.Values(byGroup))) {
		r.Growing = append(r.Growing, &varvepb.Growth{
			Namespace: r.groupName(g.Group), MetaBytesPerDay: uint64(g.MetaBytesPerSecond * secondsPerDay), StoreBytesPerDay: uint64(g.StoreBytesPerSecond * secondsPerDay),
		})
	}
}

// fastestBy names those that grow by at least a tenth as much as the fastest.
func (r report) fastestBy(measure func(*varvepb.Growth) uint64) (names []string) {
	most := uint64(1)
	for _, g := range r.Growing {
		most = max(most, measure(g))
	}
	for _, g := range r.Growing {
		names = appendIf(10*measure(g) >= most, names, g.Namespace)
	}
	return names
}
