package healing

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestADrainedNodeAndADeadOneAreRemovedByOneCommand(t *testing.T) {
	o := newOperator(t, 5, client.Settings{Protection: "replicated"})
	o.must(o.put("file", o.content("file", 1000)))
	o.Varve("node", "drain", "--timeout", harness.Timeout.String(), "n5").OK(t)
	o.wantWords(o.Varve("node", "rm", "n5", "n4").Fails(t, client.Conflict), "n4 is running")
	o.awaitOkToStop("n4")
	o.Kill("n4")
	o.awaitState("n4", "down")
	o.wantWords(o.Varve("node", "rm", "--retry-for", harness.Timeout.String(), "n5", "n4").OK(t).Stdout, `"removed": "n5 n4"`)
	o.AwaitEnd("n5")
	o.Varve("node", "rm", "n4").Fails(t, client.NotFound)
	o.must(o.put("later", o.content("later", 1000)))
}
