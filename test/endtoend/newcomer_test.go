package endtoend

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// tryIt returns the shell commands of the README's section of that name.
func tryIt(t *testing.T) string {
	readme, err := os.ReadFile("../../README.md")
	must(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Try it\n")
	section, _, _ = strings.Cut(section, "\n## ")
	return shellBlocks(section)
}

func shellBlocks(section string) (script string) {
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		script += block[1]
	}
	return script
}

func TestTheReadmeWorksAsItIsWritten(t *testing.T) {
	t.Parallel()
	// Here `make` finds its work done: a bin/varve that is the real one, but for ports that no other test has.
	home := t.TempDir()
	wrapper := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = dev ] && set -- \"$@\" --port %d\nexec %q \"$@\"\n", harness.Ports(t, 12), harness.Binary("varve"))
	must(t, os.Mkdir(filepath.Join(home, "bin"), 0o700))
	must(t, os.WriteFile(filepath.Join(home, "wrapper"), []byte(wrapper), 0o600))
	must(t, os.WriteFile(filepath.Join(home, "Makefile"), []byte("build:\n\tinstall wrapper bin/varve\n"), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	bash := exec.CommandContext(ctx, "bash", "-exo", "pipefail", "-c", "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n"+tryIt(t)+"wait\n")
	bash.Dir, bash.Env = home, []string{"HOME=" + home, "TMPDIR=" + home, "PATH=" + os.Getenv("PATH")}
	bash.Cancel = func() error { return bash.Process.Signal(os.Interrupt) }
	output, err := bash.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "+ varve snapshot cite") {
		t.Fatalf("%v:\n%s", err, output)
	}
}

func TestTheTutorialWorksAsItIsWritten(t *testing.T) {
	t.Parallel()
	tutorial, err := os.ReadFile("../../docs/tutorial.md")
	must(t, err)
	cluster, home := harness.Start(t, harness.Options{Nodes: 1}), t.TempDir()
	config := filepath.Join(home, "lab-7.json")
	cluster.Varve("key", "create", "lab-7", "--admin-of", "tiles", "--write-config", config).OK(t)

	bash := exec.CommandContext(t.Context(), "bash", "-exo", "pipefail", "-c", shellBlocks(string(tutorial)))
	bash.Dir, bash.Env = home, []string{"HOME=" + home, "VARVE_CONFIG=" + config, "PATH=" + filepath.Dir(harness.Binary("varve")) + ":" + os.Getenv("PATH")}
	output, err := bash.CombinedOutput()
	for _, want := range []string{"someone else was first", "+ varve txn commit", "+ varve branch merge", "holds just the 5 files"} {
		if err != nil || !strings.Contains(string(output), want) {
			t.Fatalf("%v, or no %q:\n%s", err, want, output)
		}
	}
}

func TestDevStartsAgainAfterNodesAreRemovedAndAdded(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 4})
	s := shell{t, cluster, "tiles"}
	s.run("ns", "create", "tiles").OK(t)
	s.put("kept", "~/a").OK(t)
	added := []string{cluster.Join("a"), cluster.Join("b"), cluster.Join("c")}
	for _, name := range []string{"n1", "n2", "n3"} {
		s.run("node", "drain", name).OK(t)
		s.run("node", "rm", name).OK(t)
		cluster.AwaitEnd(name)
	}

	t.Log("The added nodes run on, and lead.")
	cluster.StopDev(added...)
	cluster.StartDev()
	s.wantText("kept", "~/a")
	if nodes := cluster.Names(added...); len(nodes) != 1 || nodes[0] != "n4" {
		t.Errorf("cluster.json lists %v", nodes)
	}

	t.Log("Without them it starts too, so that one can ask what is missing.")
	cluster.Kill(added...)
	cluster.StopDev()
	cluster.StartDev()
	wantJSON(t, s.run("status"), object{"health": "error"})
}

func TestANewcomersMistakesAreExplained(t *testing.T) {
	t.Parallel()
	s := shell{t, harness.Start(t, harness.Options{Nodes: 1}), "tiles"}
	s.run("ns", "create", "tiles").OK(t)
	s.put("1", "~/june/a").OK(t)
	s.put("2", "~/july/a").OK(t)
	says := func(words, code string, args ...string) {
		t.Helper()
		if message := s.run(args...).Fails(t, code); !strings.Contains(message, words) {
			t.Errorf("%v says %q", args, message)
		}
	}
	says("use -r", client.NotFound, "rm", "~/june")
	says("use -r", client.NotFound, "mv", "~/june", "~/may")
	says("use -r", client.NotFound, "cp", "~/june", "~/may")
	says("use -r", client.NotFound, "get", "~/june", t.TempDir())
	says("nothing at", client.NotFound, "rm", "~/jun")
	says("no folder", client.NotFound, "rollback", "~@v1/jnue")
	says("3 or 5 replicas, not 4", client.Invalid, "ns", "create", "other", "--replicas", "4")
	says("cannot be 0", client.Invalid, "dev", "--nodes", "0", "--dir", t.TempDir())

	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, s.cluster.Endpoints()[0]+"/v1/files/tiles/b", strings.NewReader("x"))
	must(t, err)
	request.Header.Set("Content-Encoding", "gzip")
	reply, err := harness.HTTP().Do(request)
	must(t, err)
	if must(t, reply.Body.Close()); reply.StatusCode != http.StatusBadRequest {
		t.Errorf("a PUT with Content-Encoding got %s", reply.Status)
	}

	t.Log("None of that made a version, and a folder that was not there yet can be rolled back.")
	wantCommit(t, s.run("rollback", "~@v1/july"), 3, false)
}
