package endtoend

import (
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestANodeReportsTheCPUAndMemoryOfItsProcess(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	for _, metric := range []string{"process_cpu_seconds_total", "process_resident_memory_bytes"} {
		if value := c.NodeMetric(c.Names()[0], metric); value <= 0 {
			t.Errorf("%s is %v", metric, value)
		}
	}
}
