package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANodeThatRefusesItsDirectoryGivesAnOperatorsAdvice(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, os.MkdirAll(filepath.Join(dir, "store", "segments"), 0o700))
	var output strings.Builder
	exit := Run(t.Context(), []string{"serve", "--insecure", "--dir", dir, "--listen", "127.0.0.1:0"}, nil, &output, &output)
	got := output.String()
	if exit != 8 || !strings.Contains(got, "put it back") || !strings.Contains(got, "`varve status`") || strings.Contains(got, "publish the files again") {
		t.Errorf("exit %d: %s", exit, got)
	}
}
