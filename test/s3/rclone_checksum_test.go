package s3

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

func TestRcloneSyncByChecksumSeesAChangeThatCameThroughANativeDoor(t *testing.T) {
	if output, err := exec.CommandContext(t.Context(), "../../scripts/need-rclone.sh").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Parallel() // Only now, since another test installs it too.
	l := newLab(t, start(t), "summed")
	for _, content := range []string{"old", "new"} {
		_, err := l.cluster.Client().Publish(t.Context(), l.bucket, []client.Change{client.Put("a", client.Bytes([]byte(content)))}, client.PublishOptions{})
		must(t, err)
		l.rclone("sync", "--checksum", "varve:"+l.bucket, l.back)
	}
	got, err := os.ReadFile(filepath.Join(l.back, "a"))
	must(t, err)
	if string(got) != "new" {
		t.Errorf("the sync has left %q", got)
	}
}
