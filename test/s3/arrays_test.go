package s3

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// A tool that speaks S3 cannot delete a folder, and so replaces an array key by key.
func TestOfAnArraysReplacementAndAWriteToItOnlyTheFirstIsMerged(t *testing.T) {
	t.Parallel()
	race := func(namespace, first, second string) func(user, *harness.Cluster) {
		return func(u user, c *harness.Cluster) {
			u.ok("PUT /"+namespace+"/a/zarr.json", []byte("rows"))
			for _, branch := range []string{"replace", "write"} {
				c.Varve("branch", "create", "varve://"+namespace, branch).OK(u.t)
			}
			u.ok("DELETE /"+namespace+"--replace/a/zarr.json", nil)
			u.ok("PUT /"+namespace+"--replace/a/zarr.json", []byte("squares"))
			u.ok("PUT /"+namespace+"--write/a/c/1/0", []byte("a row"))
			c.Varve("branch", "merge", "varve://"+namespace+"@"+first).OK(u.t)
			c.Varve("branch", "merge", "varve://"+namespace+"@"+second, "--json").Fails(u.t, client.Conflict)
		}
	}
	inBuckets(t, map[string]func(user, *harness.Cluster){
		"replaced": race("replaced", "replace", "write"), "written": race("written", "write", "replace"),
	})
}
