package harness

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// CheckHomes reports unless all namespaces lie evenly on so many triples of running nodes, of which just `shared` places
// are taken by a node that has another, and one node of each triple leads all its namespaces.
func (c *Cluster) CheckHomes(homes, shared int) error {
	lister := c.Client(c.Running()...)
	defer lister.Close()
	entries, err := lister.ListNamespaces(c.t.Context())
	if err != nil {
		return err
	}
	counts, nodes, led := map[string]int{}, map[string]bool{}, map[string]int{}
	for _, entry := range entries {
		counts[strings.Join(slices.Sorted(slices.Values(entry.Replicas)), " ")]++
		for _, name := range entry.Replicas {
			nodes[name] = true
		}
	}
	for _, name := range c.Running() {
		if count := int(c.NodeMetric(name, "varve_namespaces_led")); count > 0 {
			led[name] = count
		}
	}
	sizes := slices.Sorted(maps.Values(counts))
	gone := slices.ContainsFunc(slices.Collect(maps.Keys(nodes)), func(name string) bool { return !slices.Contains(c.Running(), name) })
	if gone || len(counts) != homes || len(nodes) != 3*homes-shared || sizes[homes-1]-sizes[0] > 1 || !slices.Equal(sizes, slices.Sorted(maps.Values(led))) {
		return fmt.Errorf("the namespaces lie on %v, and are led by %v", counts, led)
	}
	return nil
}
