package node

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/fleet/forecast"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// watchGrowth samples the replicas' sizes, on a node that has the meta role.
func (p *reporter) watchGrowth(ctx context.Context) {
	if p.running.server == nil {
		return
	}
	ticker := pulse.NewTicker(p.growth.Step())
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var sizes []forecast.Size
		p.running.server.EachSize(func(group uint64, rowsBytes, rawBytes int64, leads bool) {
			sizes = append(sizes, forecast.Size{Group: group, RowsBytes: rowsBytes, RawBytes: rawBytes, Leads: leads})
		})
		p.growth.Note(sizes)
	}
}

func (p *reporter) addGrowth(report *fleetpb.Report) {
	if p.running.server == nil {
		return
	}
	freeBytes, known := p.running.server.FreeBytes()
	p.growth.AddTo(report, freeBytes)
	if !known {
		report.MetaFilling = nil
	}
}
