package command

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/report"
)

const (
	// While packs are short, a status has every namespace count its packs; so it is not asked for too often.
	watchInterval = time.Second
	watchTimeout  = 10 * time.Second
	// A gateway that is asked keeps a link to every meta node. This many outlast the loss of a zone.
	watchGateways = 4
)

// watchHealth samples the cluster's status until the function that it returns is called.
func (f whereFlags) watchHealth(ctx context.Context) (finish func() []report.Health, err error) {
	if f.target != "varve" {
		return nil, errors.New("--watch-repair needs --target varve")
	}
	config, err := f.varveConfig()
	if err != nil {
		return nil, err
	}
	config.Endpoints = config.Endpoints[:min(len(config.Endpoints), watchGateways)]
	c, err := client.New(config)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	done := make(chan []report.Health, 1)
	go func() {
		defer c.Close()
		var samples []report.Health
		for ctx.Err() == nil {
			if h, err := sampleHealth(ctx, c); err == nil {
				samples = append(samples, h)
			}
			select {
			case <-ctx.Done():
			case <-time.After(watchInterval):
			}
		}
		done <- samples
	}()
	return func() []report.Health { stop(); return <-done }, nil
}

// sampleHealth errs towards a long repair: bad news is dated when it was asked for, and good news when it came.
func sampleHealth(ctx context.Context, c *client.Client) (report.Health, error) {
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	at := time.Now()
	status, err := c.Status(ctx)
	h := report.Health{NodesDown: status.NodesDown, Short: status.PacksDegraded + status.PacksLost}
	h.Counted = !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code == "PACKS_UNCOUNTED" })
	for _, node := range status.Nodes {
		if node.WrittenOff {
			h.WrittenOff++
		}
	}
	if h.Short == 0 && h.Counted {
		at = time.Now()
	}
	h.UnixMs = at.UnixMilli()
	return h, err
}
