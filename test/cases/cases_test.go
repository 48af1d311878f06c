package cases

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	python = ".tools/python/bin/python"
	// raceMark is in each script whose fault must meet a moment, or a load, that a run can miss.
	raceMark = "\n# It rests on a race"

	coresPerCase, mostAtOnce = 4, 8
	timeout                  = 10 * time.Minute
)

func TestMain(m *testing.M) {
	harness.LimitParallel(coresPerCase, mostAtOnce)
	os.Exit(harness.Main(m))
}

func inRepository(ctx context.Context, program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, args...)
	command.Dir, command.WaitDelay = "../..", time.Second
	return command
}

func TestEachOpenBugStillShows(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the cases need root, for network and mount namespaces of their own")
	}
	if output, err := inRepository(t.Context(), "scripts/need-cases.sh").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	scripts, err := filepath.Glob("testdata/*-*.py")
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts {
		bug := strings.TrimSuffix(filepath.Base(script), ".py")
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(script)
			if err != nil {
				t.Fatal(err)
			}
			output := run(t, script)
			t.Log(output)
			verdict := regexp.MustCompile(`(?m)^(RIGHT|WRONG): .*`).FindString(output)
			switch seen, races := strings.HasPrefix(verdict, "WRONG"), bytes.Contains(source, []byte(raceMark)); {
			case verdict == "":
				t.Error("the script came to no verdict")
			case races:
				knownbug.ExpectSometimes(t, bug, seen, verdict)
			default:
				knownbug.Expect(t, bug, seen, verdict)
			}
		})
	}
}

// run gives a script a network, mounts and process IDs of its own, so that its faults reach nothing else, and nothing outlives it.
func run(t *testing.T, script string) string {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	command := inRepository(ctx, "unshare", "--net", "--pid", "--mount-proc", "--kill-child",
		"sh", "-c", `ip link set lo up && "$@"`, "-", filepath.Join(root, python), filepath.Join("test/cases", script))
	command.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "VARVE_BIN="+harness.Binary("varve"), "VARVE_OWN_NETWORK=1",
		"PYTHONPATH="+filepath.Join(root, ".tools/varve-client"), "PYTHONDONTWRITEBYTECODE=1")
	output, err := command.CombinedOutput()
	return fmt.Sprintf("it ended with %v:\n%s", err, output)
}
