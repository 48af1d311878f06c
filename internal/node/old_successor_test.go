package node_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/meta"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Entries of format 2.10 do not ask for the mark of a successor.
func TestASuccessorFromAnOlderBuildServesNoVersionIDOfItsPredecessor(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	d := door{site: o.site, node: o.nodes["n1"], c: o.client(o.nodes["n1"])}
	_, err := d.c.CreateNamespace(t.Context(), "reused", client.CreateOptions{})
	must(t, err)
	old := d.want(http.StatusOK, "PUT /reused/a", "first").header.Get("X-Amz-Version-Id")
	create := &clusterpb.CreateNamespace{Id: 1 << 40, Name: "reused", Settings: o.mapAt(d.node).Namespace("reused").FirstSettings}
	d.want(http.StatusNoContent, "DELETE /reused/a", "")
	d.want(http.StatusNoContent, "DELETE /reused", "")
	_, err = meta.NewClient(o.linkFromOutside("n1")).Root(t.Context(), &clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: create}})
	must(t, err)
	o.await("it answers", func() bool { return d.ask("GET /reused", "").status == http.StatusOK })

	own := d.want(http.StatusOK, "PUT /reused/a", "second").header.Get("X-Amz-Version-Id")
	d.want(http.StatusBadRequest, "GET /reused/a?versionId="+old, "")
	d.want(http.StatusNotImplemented, "DELETE /reused/a?versionId="+old, "")
	if a := d.want(http.StatusOK, "GET /reused/a?versionId="+own, ""); a.body != "second" {
		t.Errorf("its own ID %s reads %q", own, a.body)
	}

	// A name's first owner takes its own IDs in both forms.
	bare := d.want(http.StatusOK, "PUT /tiles/b", "").header.Get("X-Amz-Version-Id")
	d.want(http.StatusOK, "GET /tiles/b?versionId="+bare, "")
	d.want(http.StatusOK, fmt.Sprint("GET /tiles/b?versionId=", bare, "_id", o.mapAt(d.node).Namespace("tiles").Id), "")
	d.want(http.StatusNotFound, fmt.Sprint("GET /tiles/b?versionId=", bare, "_id", create.Id), "")
}
