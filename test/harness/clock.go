package harness

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/lab/processes/child"
)

// BuildWithShiftableClock returns the path of a varve for Options.Binary whose wall clock ShiftClock can move.
func BuildWithShiftableClock(t testing.TB) string {
	t.Helper()
	binary, err := child.Build{Package: module + "/cmd/varve", Race: Race()}.WithShiftableClock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// ShiftClock sets how far a running node's wall clock is from the true one, also after a restart. It returns
// once the node's replies are dated so.
func (c *Cluster) ShiftClock(name string, shift time.Duration) {
	c.t.Helper()
	node := c.Node(name)
	c.must(child.SetShift(node.Dir, shift))
	c.must(c.processes([]string{name})[0].Signal(syscall.SIGUSR1))
	Eventually(c.t, name+"'s clock to move", func() error {
		response, err := http.Head(node.Metrics)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		date, err := http.ParseTime(response.Header.Get("Date"))
		if err == nil && (time.Until(date)-shift).Abs() > time.Minute {
			return fmt.Errorf("it says %v", date)
		}
		return err
	})
}
