package faults

import (
	"context"
	"log/slog"
	"testing"

	"github.com/tidewater-imaging/varve/lab/check"
)

type siteWithAnEnding struct {
	Site
	ending Ending
}

func (s siteWithAnEnding) Ended() []Ending { return []Ending{s.ending} }

func TestANewNodeMayRefuseOnlyItsFirstStartAndOnlyOnAFailingDisk(t *testing.T) {
	const refusal = "cannot start: sync /varve/meta: input/output error"
	for name, c := range map[string]struct {
		ending           Ending
		failing, excused bool
	}{
		"its first start":   {Ending{NeverServed: true, Why: refusal}, true, true},
		"after it served":   {Ending{Why: refusal}, true, false},
		"on a sound disk":   {Ending{NeverServed: true, Why: refusal}, false, false},
		"for another cause": {Ending{NeverServed: true, Why: "cannot start: no"}, true, false},
		"with a panic":      {Ending{NeverServed: true, Panicked: true, Why: refusal}, true, false},
	} {
		c.ending.Node = "n9"
		n := &nemesis{
			site: siteWithAnEnding{ending: c.ending}, watch: &check.Run{}, log: slog.New(slog.DiscardHandler), result: &Result{},
			members: []*member{{Node: Node{Name: "n9"}, since: sinceHealing{failed: c.failing}}},
		}
		n.ctx, n.fail = context.WithCancelCause(t.Context())
		if n.heedEndings(); (n.ctx.Err() == nil) != c.excused {
			t.Errorf("%s: the run's failure is %v, but want excused to be %v", name, context.Cause(n.ctx), c.excused)
		}
		n.fail(nil)
	}
}
