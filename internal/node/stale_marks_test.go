package node_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// The root that waits for the node cannot mark the other two up again, and the three together hold more of a pack than it can spare.
func TestANodeThatTheRootWaitsForIsRemovedThoughTwoThatAnswerAreStillMarkedDown(t *testing.T) {
	o := newOutage(t, "abcab")
	others := o.nonVoters()
	gone, away := others[0], []string{others[1], "n3"}
	via := o.voters[0]
	if via == "n3" {
		via = o.voters[1]
	}
	c := o.client(o.nodes[via])
	_, err := c.UpdateNamespace(t.Context(), "tiles", client.Settings{Protection: "erasure", Stripe: client.Stripe{Data: 3, Parity: 2}})
	must(t, err)
	for i := range 5 {
		put := client.Put(fmt.Sprint("file", i), client.Bytes(bytes.Repeat([]byte{byte(i)}, 4<<20)))
		o.await("a file is written", func() bool {
			_, err := c.Publish(t.Context(), "tiles", []client.Change{put}, client.PublishOptions{})
			return err == nil
		})
	}
	disks := o.end(true, away...)
	o.await("both are marked down", func() bool {
		m := o.mapAt(o.nodes[via])
		return m.NodeNamed(away[0]).GetDown() && m.NodeNamed(away[1]).GetDown()
	})
	o.end(true, gone)
	o.run(jamNotaries(disks)...)
	o.await("the root waits", func() bool {
		status, _ := c.Status(t.Context())
		return strings.Contains(fmt.Sprint(status.Problems), "(root) for "+gone)
	})
	o.await("it is removed without force", func() bool {
		_, err := c.RemoveNode(t.Context(), gone, client.RemoveOptions{})
		t.Log("node rm:", err)
		record := o.mapAt(o.nodes[via]).NodeNamed(gone)
		return record == nil || record.Removed
	})
}
