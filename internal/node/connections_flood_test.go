package node

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodOfNewConnectionsLeavesEachTimeToSpeak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := placesOf(10, true)
		admit := func(host string) *connection {
			l.makeRoom()
			raw, _ := net.Pipe()
			return l.admit(raw, host)
		}
		isOpen := func(c *connection) bool { _, open := l.open[c]; return open }
		elsewhere, first := admit("probe"), admit("flood")
		for isOpen(first) {
			admit("flood")
		}
		if had := time.Since(l.began); had < timeToSpeak || !isOpen(elsewhere) {
			t.Errorf("the first had %v, and another host's is open: %v", had, isOpen(elsewhere))
		}
	})
}
