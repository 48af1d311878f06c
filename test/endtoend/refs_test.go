package endtoend

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestHistoryIsEasyToUseAndHardToLose(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 4})
	for name, test := range map[string]func(*testing.T, shell){
		"refs": refsCountBackAndGoByDate, "fresh": aCountedRefSeesEveryAcknowledgedCommit, "diff": diffTakesOneAddress,
		"revert": revertUndoesOneCommit, "usage": duAddsUpFolders, "confirm": losingHistoryNeedsAYes,
		"conflicts": aConflictLeavesItsTransactionOpen, "sides": aSideIsChosenButNoConditionOverridden,
		"branches": aBranchIsWorkedOnLikeTheHead, "names": noNameIsBothABranchsAndASnapshots, "late": aLateDeletionSparesALaterBranch,
	} {
		t.Run(name, func(t *testing.T) {
			s := shell{t, cluster, name}
			s.run("ns", "create", name).OK(t)
			test(t, s)
		})
	}
}

func refsCountBackAndGoByDate(t *testing.T, s shell) {
	for _, text := range []string{"1", "2", "3"} {
		s.put(text, "~/a").OK(t)
	}
	s.run("snapshot", "create", "~@~1", "v1.0").OK(t)
	var log []client.LogEntry
	s.run("log", "~").JSON(t, &log)
	second, day := log[1].Time, log[0].Time.Format(time.DateOnly)
	for ref, want := range map[string]string{
		"~0": "3", "~2": "1", "v3~1": "2", "v1.0": "2", "v1.0~1": "1", day: "3", day + "~1": "2",
		second.Format(time.RFC3339Nano): "2", second.Add(-time.Millisecond).In(time.FixedZone("", 7200)).Format(time.RFC3339Nano): "1",
	} {
		s.wantText(want, "~@"+ref+"/a")
		wantReply(t, scene.Send(t, http.MethodGet, s.cluster.Endpoints()[0]+"/v1/files/refs@"+ref+"/a", nil), http.StatusOK, want)
	}
	s.run("ls", "~@~4").Fails(t, client.NotFound)
	s.run("ls", "~@2001-01-01").Fails(t, client.NotFound)
	s.run("ls", "~@2027-02-30").Fails(t, client.Invalid)
	s.run("snapshot", "create", "~", day).Fails(t, client.Invalid)
	s.run("cp", "~@"+second.Format(time.RFC3339Nano)+"/a", "~/b").OK(t)
	s.wantText("2", "~/b")
	s.run("rollback", "~@~3").OK(t)
	s.wantListing([]string{"a 1 5"}, "~")
	s.wantText("1", "~/a")
}

// A version or a snapshot may be read from a replica that lags. These refs must not be.
func aCountedRefSeesEveryAcknowledgedCommit(t *testing.T, s shell) {
	c := s.cluster.Client()
	for version := uint64(1); version <= 30; version++ {
		_, err := c.Publish(t.Context(), s.namespace, []client.Change{client.Put("a", client.Bytes(nil))}, client.PublishOptions{})
		must(t, err)
		for ref, want := range map[string]uint64{"~1": version - 1, "2999-01-01": version} {
			at := client.Address{Namespace: s.namespace, Ref: ref}
			page, err := c.List(t.Context(), at, client.ListOptions{})
			if err != nil || page.At != want || at.Pin(page.At).Ref != client.VersionRef(want) {
				t.Fatalf("after version %d, %s is %d: %v", version, ref, page.At, err)
			}
		}
	}
}

func (s shell) wantDiff(want string, addresses ...string) {
	s.t.Helper()
	var differences []client.Difference
	s.run(append([]string{"diff"}, addresses...)...).JSON(s.t, &differences)
	var got []string
	for _, d := range differences {
		got = append(got, d.Kind+" "+d.Path)
	}
	if strings.Join(got, ", ") != want {
		s.t.Errorf("diff %v gives %q, not %q", addresses, got, want)
	}
}

func diffTakesOneAddress(t *testing.T, s shell) {
	s.wantDiff("", "~")
	s.put("1", "~/a").OK(t)
	txn := fmt.Sprint("~@", wantJSON(t, s.run("txn", "begin", s.namespace, "--ttl", "1h"), nil)["ref"])
	s.put("4", txn+"/d").OK(t)
	s.put("2", "~/b").OK(t)
	s.put("3", "~/c").OK(t)
	s.wantDiff("added c", "~")
	s.wantDiff("added b, added c", "~@v1")
	s.wantDiff("added b", "~@~2/b")
	s.wantDiff("added d", txn)
}

func revertUndoesOneCommit(t *testing.T, s shell) {
	s.put("old", "~/a").OK(t)
	s.put("moved", "~/b").OK(t)
	txn := fmt.Sprint("~@", wantJSON(t, s.run("txn", "begin", s.namespace, "--ttl", "1h"), nil)["ref"])
	s.put("new", txn+"/a").OK(t)
	s.run("mv", txn+"/b", txn+"/c").OK(t)
	wantCommit(t, s.run("txn", "commit", txn), 3, false)
	s.put("newer", "~/a").OK(t)
	s.put("unrelated", "~/d").OK(t)

	refused := s.run("revert", "~@v3")
	if refused.Fails(t, client.Conflict); !strings.Contains(refused.Stdout, `"path": "a"`) || strings.Contains(refused.Stdout, `"path": "c"`) {
		t.Error(refused)
	}
	wantCommit(t, s.run("revert", "~@~1"), 6, false)
	wantCommit(t, s.run("revert", "~@v3", "--key", "k"), 7, false)
	wantCommit(t, s.run("revert", "~@v3", "--key", "k"), 7, true)
	s.wantDiff("added d", "~@v2")
	s.run("revert", "~@v5/a").Fails(t, client.NotFound)
	s.run("revert", "~").Fails(t, client.Invalid)
}

func duAddsUpFolders(t *testing.T, s shell) {
	for path, text := range map[string]string{"a/1": "x", "a/b/2": "xx", "a.txt": "xxxx", "c/3": "xxxxxxxx"} {
		s.put(text, "~/"+path).OK(t)
	}
	wantJSON(t, s.run("du", "~"), object{"version": 4, "files": 4, "bytes": 15,
		"folders": []object{{"path": "a/", "files": 2, "bytes": 3}, {"path": "c/", "files": 1, "bytes": 8}}})
	wantJSON(t, s.run("du", "~/a"), object{"files": 2, "bytes": 3})
	wantJSON(t, s.run("du", "~/a.txt"), object{"files": 1, "bytes": 4})
	wantJSON(t, s.run("du", "~@v1"), object{"files": 1})
	s.run("du", "~/b").Fails(t, client.NotFound)
}

func losingHistoryNeedsAYes(t *testing.T, s shell) {
	set := func(flags ...string) harness.Result {
		return s.pipe("y\n", append([]string{"ns", "set", s.namespace}, flags...)...)
	}
	s.put("1", "~/a").OK(t)
	s.run("ns", "rm", s.namespace).Fails(t, client.Invalid)
	s.run("rm", "~/a").OK(t)
	s.run("ns", "rm", s.namespace).Fails(t, client.Invalid)
	set("--keep-versions", "1").Fails(t, client.Invalid)
	set("--keep-for", "365d").Fails(t, client.Invalid)
	s.wantText("1", "~@v1/a")

	set("--keep-versions", "10", "--yes").OK(t)
	set("--keep-versions", "20", "--keep-for", "1h").OK(t)
	set("--keep-versions", "0").Fails(t, client.Invalid)
	set("--keep-versions", "0", "--keep-for", "0").OK(t)
	s.run("ns", "rm", s.namespace, "--yes").OK(t)
	s.run("ns", "create", s.namespace, "--reuse").OK(t)
	s.run("ns", "rm", s.namespace).OK(t)
}
