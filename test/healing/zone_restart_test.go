package healing

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestAZoneThatMayStopIsRestartedAtOnceWithNoFailedCall(t *testing.T) {
	o := newOperator(t, 12, client.Settings{}, "--replace-after", "1h", "--repair-after", "1h")
	ns, err := o.api.GetNamespace(t.Context(), "tiles")
	o.must(err)
	var nodes []client.Node
	o.Varve("node", "ls").JSON(t, &nodes)
	zones, leading := map[string][]string{}, ""
	for _, node := range nodes {
		if zones[node.Zone] = append(zones[node.Zone], node.Name); node.Name == ns.Replicas[0] {
			leading = node.Zone
		}
	}
	zone := zones[leading]
	finish := o.keepBusy()
	defer finish()
	o.awaitOkToStop(zone...)

	o.Stop(zone...)
	meanwhile := o.content("meanwhile", 1<<20)
	o.must(o.put("meanwhile", meanwhile))
	o.must(o.check("", "meanwhile", meanwhile))
	o.Restart(zone...)
	o.awaitOkToStop(zone...)
	o.wantFiles(finish())
}
