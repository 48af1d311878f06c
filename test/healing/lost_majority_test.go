package healing

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestANamespaceThatHasLostItsMajorityForGoodStaysInTheWay(t *testing.T) {
	o := newOperator(t, 7, client.Settings{Protection: "replicated", Copies: 4})
	o.must(o.put("a", []byte("a")))
	o.Varve("snapshot", "create", "varve://tiles", "paper").OK(t)
	gateway := o.Join("z1", "gateway")
	o.awaitState(gateway, "up")
	harness.Eventually(t, "a root that outlasts two nodes", func() error {
		status, err := o.api.Status(t.Context())
		if err == nil && len(status.RootReplicas) < 5 {
			err = fmt.Errorf("it is %v", status.RootReplicas)
		}
		return err
	})
	o.AwaitRecovery()
	ns, err := o.api.GetNamespace(t.Context(), "tiles")
	o.must(err)
	dead := ns.Replicas[:2]
	o.Kill(dead...)
	for _, name := range dead {
		o.awaitState(name, "down")
	}
	others := o.Names(ns.Replicas...)
	store := others[slices.IndexFunc(others, func(name string) bool { return name != gateway })]

	o.Varve("node", "drain", "--no-wait", gateway).OK(t)

	config := o.ConfigFor(store)
	blocked := map[string]string{
		"node drain --no-wait " + store: "cannot tell what namespace tiles needs",
		"node ok-to-stop " + store:      "namespaces did not count their packs: tiles",
		"snapshot ls tiles":             "namespace tiles has no leader",
		"ns rm tiles --yes":             "namespace tiles has no leader",
	}
	for command, why := range blocked {
		var result harness.Result
		// A root that is short of two voters may itself be slow to answer, which is another refusal.
		harness.Eventually(t, "the namespace's part in "+command, func() error {
			result = o.Varve(append(strings.Fields(command), "--retry-for", "1s", "--config", config)...)
			if result.Exit != 0 && !strings.Contains(result.Stdout, why) {
				return fmt.Errorf("%v", result)
			}
			return nil
		})
		knownbug.Expect(t, "majority-gone-for-good", result.Exit != 0, command+": "+why)
	}
}
