package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestJobsTakeUpASmallChangeOfGatewaysOneByOneAndALargeOneAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs = 200
		var clients []*Client
		for range jobs {
			clients = append(clients, newSite("").client(t, Config{}))
		}
		hear := func(header string, count int) (changed int) {
			for _, c := range clients {
				if c.gateways.hear("tiles", header); c.gateways.homes.get("tiles").count == count {
					changed++
				}
			}
			return changed
		}
		first, atOnce := hear("g1:1 g2:1", 2), hear("g1:1 +g2:1", 1)
		time.Sleep(moveSpread / 2)
		halfway := hear("g1:1 +g2:1", 1)
		time.Sleep(moveSpread / 2)
		last, widened := hear("g1:1 +g2:1", 1), hear("g1:1 g2:1", 2)
		if first != jobs || atOnce != 0 || halfway < jobs/4 || halfway > jobs*3/4 || last != jobs || widened != jobs {
			t.Errorf("of %d jobs, %d took the first list; %d, %d and %d the narrower; %d the wider", jobs, first, atOnce, halfway, last, widened)
		}
	})
}
