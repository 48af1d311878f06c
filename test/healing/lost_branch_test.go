package healing

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestALostFileOfABranchIsListedAndHealsThroughSync(t *testing.T) {
	o := newOperator(t, 4, client.Settings{Protection: "replicated", Copies: 1})
	local, data := t.TempDir(), o.content("mine", 100)
	o.must(os.WriteFile(filepath.Join(local, "mine"), data, 0o600))
	// The same block at the head shows where it lies. With a second gateway it might be hedged, and so lie in two places.
	o.Varve("put", filepath.Join(local, "mine"), "varve://tiles/twin", "--config", o.ConfigFor("n1")).OK(t)
	o.Varve("branch", "create", "varve://tiles", "work").OK(t)
	o.Varve("cp", "varve://tiles@work/twin", "varve://tiles@work/mine").OK(t)
	wantLost := func(want ...client.LostFile) {
		t.Helper()
		harness.Eventually(t, "the list of lost files", func() error {
			var got []client.LostFile
			if o.Varve("lost", "tiles").JSON(t, &got); !slices.Equal(got, want) {
				return fmt.Errorf("it is %+v, not %+v", got, want)
			}
			return nil
		})
	}
	holder := o.holders("twin")[0]
	o.Kill(holder)
	o.awaitProblem("PACKS_LOST", "varve lost")
	o.Varve("node", "rm", "--force", "--retry-for", harness.Timeout.String(), holder).OK(t)
	wantLost(client.LostFile{Path: "twin", Size: 100, FromVersion: 1}, client.LostFile{Path: "mine", Size: 100, Branch: "work"})
	o.wantWords(o.Varve("sync", local, "varve://tiles@work/").OK(t).Stdout, `"healed": 1`)
	wantLost()
	o.must(o.check("work", "mine", data))
}

// The head no longer has the file, so it is listed as one of old versions.
func TestALostFileOfABranchsBaseHealsThroughSync(t *testing.T) {
	o := newOperator(t, 4, client.Settings{Protection: "replicated", Copies: 1})
	local, data := t.TempDir(), o.content("based", 100)
	o.must(os.WriteFile(filepath.Join(local, "based"), data, 0o600))
	o.Varve("put", filepath.Join(local, "based"), "varve://tiles/based", "--config", o.ConfigFor("n1")).OK(t)
	holder := o.holders("based")[0]
	o.Varve("branch", "create", "varve://tiles", "work").OK(t)
	o.Varve("rm", "varve://tiles/based").OK(t)
	o.Kill(holder)
	o.awaitProblem("PACKS_LOST", "varve lost")
	o.Varve("node", "rm", "--force", "--retry-for", harness.Timeout.String(), holder).OK(t)
	harness.Eventually(t, "the list of lost files", func() error {
		var got []client.LostFile
		if o.Varve("lost", "tiles").JSON(t, &got); !slices.Equal(got, []client.LostFile{{Path: "based", Size: 100, FromVersion: 1, UntilVersion: 2}}) {
			return fmt.Errorf("it is %+v", got)
		}
		return nil
	})
	o.wantWords(o.Varve("sync", local, "varve://tiles@work/").OK(t).Stdout, `"healed": 1`)
	o.must(o.check("work", "based", data))
}
