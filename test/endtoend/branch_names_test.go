package endtoend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestARepeatedMergeOrDeletionLeavesALaterBranchOfItsNameAlone(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	api := c.Client()
	scene.Create(t, api, "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated"}})
	branch := func(path string) *client.Transaction {
		b, err := api.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "fix"})
		if err == nil {
			_, err = b.Publish(t.Context(), []client.Change{client.Put(path, client.Bytes([]byte(path)))}, client.PublishOptions{})
		}
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	mine := branch("mine")
	c.Varve("branch", "merge", "varve://tiles@fix", "--key", "job").OK(t)
	theirs, id := branch("theirs"), fmt.Sprint("--branch-id=", mine.BranchID)

	var byKey, byID client.Outcome
	if why := c.Varve("branch", "merge", "varve://tiles@fix", "--key", "job").Fails(t, "invalid"); !strings.Contains(why, "merged as version 1;") {
		t.Errorf("the refusal of a key alone does not name its version: %s", why)
	}
	for _, end := range []string{"merge", "rm"} {
		if why := c.Varve("branch", end, "varve://tiles@fix").Fails(t, "invalid"); !strings.Contains(why, fmt.Sprintf("ID %d, which is open", theirs.BranchID)) {
			t.Errorf("the refusal of a name alone does not give the ID: %s", why)
		}
	}
	c.Varve("branch", "merge", "varve://tiles@fix", "--key", "job", id).JSON(t, &byKey)
	c.Varve("branch", "merge", "varve://tiles@fix", id).JSON(t, &byID)
	byHandle, err := mine.Commit(t.Context(), client.PublishOptions{})
	if want := (client.Outcome{Version: 1, Replayed: true}); err != nil || byKey != want || byID != want || byHandle != want {
		t.Errorf("the repeats got %+v, %+v, and %+v with %v", byKey, byID, byHandle, err)
	}
	c.Varve("branch", "rm", "varve://tiles@fix", id).OK(t)
	var open []client.TransactionInfo
	if c.Varve("branch", "ls", "tiles").JSON(t, &open); len(open) != 1 || open[0].BranchID != theirs.BranchID || open[0].Changes != 1 {
		t.Errorf("the branches are %+v, and the later one was %+v", open, theirs)
	}
	if merged, err := theirs.Commit(t.Context(), client.PublishOptions{}); err != nil || merged.Version != 2 {
		t.Errorf("the later branch's own handle got %+v, %v", merged, err)
	}

	t.Log("A client needs no ID for a branch that it has made itself, and does for another's.")
	byName := api.Transaction("tiles", "fix")
	branch("third")
	if merged, err := byName.Commit(t.Context(), client.PublishOptions{}); err != nil || merged.Version != 3 {
		t.Errorf("its merge got %+v, %v", merged, err)
	}
	branch("fourth")
	must(t, byName.Abort(t.Context()))
	c.Varve("branch", "rm", "varve://tiles@fix", fmt.Sprint("--branch-id=", branch("fifth").BranchID)).OK(t)
	c.Varve("branch", "create", "varve://tiles", "fix").OK(t)
	if err := byName.Abort(t.Context()); client.Code(err) != client.Invalid {
		t.Errorf("the deletion of another's branch got %v", err)
	}
}
