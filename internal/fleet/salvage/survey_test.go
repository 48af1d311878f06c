package salvage

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

func TestTheSurvivorThatKeepsTheMostIsTaken(t *testing.T) {
	for name, c := range map[string]struct{ worse, better *fleetpb.Remains }{
		"equal logs":             {&fleetpb.Remains{LastIndex: 9, Keeps: 8}, &fleetpb.Remains{LastIndex: 9, Keeps: 9}},
		"a longer log":           {&fleetpb.Remains{LastIndex: 12, Keeps: 8}, &fleetpb.Remains{LastIndex: 9, Keeps: 9}},
		"a later term":           {&fleetpb.Remains{LastTerm: 2, LastIndex: 10, Keeps: 8}, &fleetpb.Remains{LastIndex: 9, Keeps: 9}},
		"a proof":                {&fleetpb.Remains{LastIndex: 10, Keeps: 9}, &fleetpb.Remains{LastIndex: 9, Keeps: 9, KeepsAll: true}},
		"rows that are in doubt": {&fleetpb.Remains{LastIndex: 9, Keeps: 9, Disputed: true}, &fleetpb.Remains{LastIndex: 9, Keeps: 9}},
		"an earlier build":       {&fleetpb.Remains{LastIndex: 8, Keeps: 8}, &fleetpb.Remains{LastIndex: 9}},
	} {
		c.worse.Replica, c.better.Replica = 1, 2
		for _, survivors := range []findings{{{Remains: c.worse}, {Remains: c.better}}, {{Remains: c.better}, {Remains: c.worse}}} {
			if got := survivors.fullest(); got.Remains != c.better {
				t.Errorf("with %s, %v is taken", name, got.Remains)
			}
		}
	}
}
