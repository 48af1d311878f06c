package cli

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
)

func (s shell) wantReplayed(command string, meanwhile func()) {
	s.t.Helper()
	first := result[client.Outcome](s, strings.Fields(command)...)
	meanwhile()
	if again := result[client.Outcome](s, strings.Fields(command)...); !again.Replayed || again.Version != first.Version {
		s.t.Errorf("%s gave %+v, and then %+v", command, first, again)
	}
}

func TestAKeyedPutOfSmallFilesIsReplayedAtAFullQuota(t *testing.T) {
	for _, count := range []int{50, 1250} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			s, files := newShell(t, "--quota", "3MiB"), map[string]string{}
			for i := range count {
				files[fmt.Sprint(i)] = fmt.Sprintf("%*d", 2_500_000/count, i)
			}
			dir := folderOf(t, files)
			s.wantReplayed("put -r "+dir+" varve://tiles/june/ --key job", func() {})
			s.want(5, "put", "-r", dir, "varve://tiles/july/", "--key", "another")
		})
	}
}

func TestAKeyedCopyOrRevertIsReplayedWhateverBecameOfItsSource(t *testing.T) {
	s := newShell(t)
	s.put("june/a", "1")
	s.want(0, "ns", "create", "copies")
	s.wantReplayed("cp -r varve://tiles/june varve://copies/june --key job", func() { s.put("june/b", "2") })
	s.want(2, "cp", "-r", "varve://tiles/june", "varve://copies/july", "--key", "job")
	s.want(0, "snapshot", "create", "varve://tiles", "mistake")
	s.wantReplayed("revert varve://tiles@mistake --key job", func() { s.want(0, "snapshot", "rm", "tiles", "mistake", "--yes") })
}

func TestABranchOfAnUnfinishedMirrorIsNotSaidToBeMerged(t *testing.T) {
	s := newShell(t)
	source, err := s.client.GetNamespace(t.Context(), "tiles")
	must(t, err)
	must(t, s.client.CreateMirror(t.Context(), "copy", 1<<40, &varvepb.Namespace{Id: source.ID}, client.CreateOptions{}))
	s.want(3, "branch", "rm", "varve://copy@draft")
}

func TestASizeThatLacksItsUnitIsRefusedByName(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	said, _ := exec.CommandContext(ctx, harness.Binary("varve"), "serve", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--insecure", "--table-memory", "16").CombinedOutput()
	if !strings.Contains(string(said), "--table-memory is 16 bytes") {
		t.Errorf("it says %s", said)
	}
}

func TestAMirroredSnapshotThatIsNamedLikeADayIsExported(t *testing.T) {
	s, days := newShell(t), []string{"2027-06-01", "2027-30-06"}
	must(t, s.client.CreateMirror(t.Context(), "copy", 1<<40, &varvepb.Namespace{Id: 1 << 41}, client.CreateOptions{}))
	snapshots := &varvepb.ImportSnapshots{Snapshots: []*varvepb.Snapshot{{Name: days[0]}, {Name: days[1]}}}
	_, err := s.client.Import(t.Context(), &varvepb.ImportRequest{Namespace: "copy", SourceId: 1 << 41, Step: &varvepb.ImportRequest_Snapshots{Snapshots: snapshots}})
	must(t, err)
	for day, status := range map[string]int{days[0]: 0, days[1]: 0, "2027-06-02": 4} {
		s.want(status, "get", "-r", "varve://copy@"+day, t.TempDir(), "--manifest", t.TempDir()+"/manifest")
	}
	s.want(2, "ls", "varve://copy@2027-31-06")
	s.want(0, "ls", "varve://copy@2027-30-06~0")
	s.want(4, "ls", "varve://copy@2027-30-06~1")
}
