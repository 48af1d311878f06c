package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestTheStatusOfALargeClusterThatHasLostAZoneFitsOneScreen(t *testing.T) {
	status := client.Status{
		ClusterID: "0123456789abcdef", Health: "error", NodesUp: 680, NodesDown: 20, Namespaces: 5000, PacksDegraded: 1_200_000,
		RootLeader: "n1", RootReplicas: []string{"n1", "n2", "n3", "n4", "n5"}, Builds: map[string]uint32{"v1.0.0": 80, "v1.1.0": 600},
		WeakestPack: &client.Margin{Losses: 1, Of: "tiles"}, WeakestGroup: &client.Margin{Losses: -1, Of: "models"},
		Repair: client.RepairProgress{Packs: 900_000, BytesPerSecond: 3 << 30, SecondsLeft: 4530},
		Hot:    []client.HotNamespace{{Name: "tiles", RequestsPerSecond: 9000}}, RefusalsPerSecond: map[string]float64{"commit_queue": 12},
		Problems: []client.Problem{
			{Code: "NODE_DOWN", Severity: "warn", Message: "nodes are down: " + strings.Repeat("store-123, ", 10) + "and 10 more", Remedy: "Start them."},
			{Code: "GROUP_NO_MAJORITY", Severity: "error", Message: "groups have lost their majority: models", Remedy: "Bring them back."},
		},
	}
	for i := range 700 {
		status.Nodes, status.Homes = append(status.Nodes, client.Node{Name: fmt.Sprint("n", i)}), append(status.Homes, client.Home{Hot: true})
		if i%20 == 0 {
			status.Zones = append(status.Zones, client.Zone{Name: fmt.Sprint("rack-", i/20), Nodes: 20, Up: min(i, 20)})
		}
	}
	text := drawStatus(status, 80)
	lines := strings.Split(text, "\n")
	for _, line := range lines {
		if len(line) > 80 || len(lines) > 24 {
			t.Fatalf("it does not fit 80 by 24:\n%s", text)
		}
	}
	for _, words := range []string{
		"error: GROUP_NO_MAJORITY, NODE_DOWN", "can lose 1 more shard (tiles)", "a group of models has lost 1 replica too many", "rack-0 0/20", "and 29 more",
		"about 1h16m to finish", "hottest: tiles 9000", "commit_queue 12.0/s", "v1.1.0 on 600, v1.0.0 on 80", "-> Bring them back.",
	} {
		if !strings.Contains(strings.Join(strings.Fields(text), " "), words) {
			t.Errorf("it lacks %q:\n%s", words, text)
		}
	}
}
