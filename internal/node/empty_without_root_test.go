package node_test

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// Its notaries stand in for the empty voter, as for any that is silent.
func TestOnTwelveMachinesANamespaceNeedsNoRootToGoOnWithoutAnEmptyVoter(t *testing.T) {
	o := newOutage(t, "abcdabcdabcd")
	var all []*process
	for _, p := range o.nodes {
		all = append(all, p)
	}
	root, _ := o.byRoot(all)
	away := slices.DeleteFunc(namesOfAll(root), func(name string) bool { return slices.Contains(o.voters, name) })[:2]
	disks := o.end(true, append(slices.Clone(o.voters), away...)...)
	disks[0].FS, disks[0].Join = disktest.New(), []string{o.voters[1] + ":1"}
	o.run(disks[:3]...)
	o.commit(o.voters[1])
}
