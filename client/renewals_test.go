package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestATransactionThatMayIdleForHoursIsRenewedBeforeItLooksAbandoned(t *testing.T) {
	t.Parallel()
	open, again := answer(&varvepb.Transaction{State: "open", TtlMs: 24 * 3600_000}), make(chan struct{}, 1)
	second := func(s *script, w http.ResponseWriter, r *http.Request) {
		open(s, w, r)
		select {
		case again <- struct{}{}:
		default:
		}
	}
	s := newScript(t, map[string][]step{"RenewTransaction": {open, second}})
	defer s.client(Config{}).Transaction("tiles", "txn-00000000").KeepAlive(t.Context())()
	select {
	case <-again:
	case <-time.After(time.Minute):
		t.Error("it has not been renewed again")
	}
}
