package python

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/test/harness"
)

// Each test is a Python process beside a shared cluster, and takes about half a core.
const coresPerTest, maxTestsAtOnce = 1, 12

func TestMain(m *testing.M) {
	harness.LimitParallel(coresPerTest, maxTestsAtOnce)
	os.Exit(harness.Main(m))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// python is the environment of scripts/need-python.sh, with the library installed beside it.
type python struct{ site, config string }

func install(t *testing.T, c *harness.Cluster) python {
	p := python{site: t.TempDir(), config: c.ConfigFile()}
	p.run(t, "-m", "pip", "install", "--quiet", "--no-index", "--no-deps", "--no-build-isolation", "--target", p.site, ".")
	return p
}

func (p python) command(t *testing.T, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, "../.tools/python/bin/python", args...)
	command.Dir, command.WaitDelay = "../../python", time.Second
	command.Env = []string{
		"PATH=" + filepath.Dir(harness.Binary("varve")) + ":" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "TMPDIR=" + t.TempDir(), "LANG=C.UTF-8",
		"PYTHONPATH=" + p.site, "PYTHONDONTWRITEBYTECODE=1", "VARVE_CONFIG=" + p.config, "AWS_EC2_METADATA_DISABLED=true",
	}
	for _, variable := range os.Environ() {
		if strings.HasPrefix(variable, "OPENBLAS_") {
			command.Env = append(command.Env, variable)
		}
	}
	return command
}

func (p python) run(t *testing.T, args ...string) {
	t.Helper()
	output, err := p.command(t, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("python %q: %v\n%s", args, err, output)
	}
	t.Logf("%s", output)
}

func TestTheLibraryAndTheExamples(t *testing.T) {
	t.Parallel()
	p := install(t, harness.Start(t, harness.Options{Nodes: 4, ServeArgs: []string{"--txn-ttl", "5m"}}))
	runs := map[string][]string{
		"lint":   {"-m", "ruff", "check", "--no-cache", ".", "../examples", "../lab", "../test"},
		"format": {"-m", "ruff", "format", "--check", "--no-cache", ".", "../examples", "../lab/bench"},
		"types":  {"-m", "mypy", "--cache-dir", t.TempDir()},
	}
	files, err := filepath.Glob("../../python/tests/test_*.py")
	must(t, err)
	for _, path := range files {
		file := filepath.Base(path)
		runs[file] = []string{"-m", "pytest", "--quiet", "-p", "no:cacheprovider", filepath.Join("tests", file)}
	}
	for _, file := range []string{"checkpoint.py", "geotiff_window.py", "parquet_table.py", "zarr_from_four_processes.py"} {
		runs[file] = []string{filepath.Join("../examples", file)}
	}
	for name, args := range runs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p.run(t, args...)
		})
	}
}

// The library adapts much of fsspec, whose inner workings change from release to release.
func TestTheOldestAndTheNewestFsspec(t *testing.T) {
	t.Parallel()
	if output, err := exec.CommandContext(t.Context(), "../../scripts/need-fsspec.sh").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	installed := install(t, harness.Start(t, harness.Options{Nodes: 4, ServeArgs: []string{"--txn-ttl", "5m"}}))
	for _, version := range []string{"2024.12.0", "2027.1.0"} {
		release, err := filepath.Abs("../../.tools/fsspec-" + version)
		must(t, err)
		_, err = os.Stat(release)
		must(t, err)
		p := python{site: installed.site + ":" + release, config: installed.config}
		for _, topic := range []string{
			"absent_names", "cached_copies", "cached_writers", "dropped", "final_slashes", "fsspec", "given_up", "held_files", "layers", "one_version",
			"overtaken_copies", "partials", "repeated_calls", "transfer_cases", "unfinished_copies", "unwinding",
		} {
			t.Run(version+"/"+topic, func(t *testing.T) {
				t.Parallel()
				p.run(t, "-m", "pytest", "--quiet", "-p", "no:cacheprovider", "tests/test_"+topic+".py")
			})
		}
	}
}

// Each node in turn is killed or paused under the writers, so every gateway and every leader that they use is hit.
func TestEveryAnswerIsTrueWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	writers := install(t, c).command(t, "tests/under_faults.py")
	var report bytes.Buffer
	writers.Stderr = &report
	input, err := writers.StdinPipe()
	must(t, err)
	output, err := writers.StdoutPipe()
	must(t, err)
	must(t, writers.Start())

	commits := make(chan struct{})
	go func() {
		defer close(commits)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			select {
			case commits <- struct{}{}:
			default: // Only those that are made during a wait count for it.
			}
		}
	}()
	awaitCommits := func(count int) {
		for range count {
			if _, running := <-commits; !running {
				t.Fatalf("the writers ended early: %v\n%s", writers.Wait(), &report)
			}
		}
	}
	for i, name := range c.Names() {
		awaitCommits(50)
		strike, mend := c.Kill, c.Restart
		if i%2 == 1 {
			strike, mend = c.Pause, c.Resume
		}
		strike(name)
		awaitCommits(200)
		mend(name)
		awaitHealthy(t, c)
	}
	must(t, input.Close())
	for range commits { //nolint:revive // Wait would close the output under its reader.
	}
	if err := writers.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &report)
	}
	t.Logf("%s", &report)
}

func awaitHealthy(t *testing.T, c *harness.Cluster) {
	t.Helper()
	asker := c.Client()
	harness.Eventually(t, "the cluster is healthy", func() error {
		status, err := asker.Status(t.Context())
		if err == nil && status.Health != "ok" {
			err = fmt.Errorf("%+v", status.Problems)
		}
		return err
	})
}
