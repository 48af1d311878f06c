// Package toolchain builds the program that simulates one seed. It lays a few changes over Go's runtime, for that
// one build, so that no source of Varve's knows that it is simulated.
//
// It promises a program with one thread, in which the clock, the order of goroutines and all randomness follow from
// a seed; or an error that names the line of this Go which is not as expected.
//
// In the same way it gives the tests under the race detector a clock that allows for the detector's slowness.
package toolchain

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const program = "github.com/tidewater-imaging/varve/lab/simulation/varve-simulate"

//go:embed scheduler.go.txt
var scheduler string

// edit replaces text that occurs once in a file of Go's. In `with`, "§" stands for that text.
type edit struct{ file, find, with string }

func edits() []edit {
	return []edit{
		// One thread: nothing preempts a goroutine by the real clock, or hands work over during a system call.
		{"runtime/proc.go", `const haveSysmon = GOARCH != "wasm"`, "const haveSysmon = false"},
		{"runtime/proc.go", "\tlockOSThread()\n\n\tif mp != &m0", "\tif mp != &m0"},
		{"runtime/proc.go", "\tneedUnlock = false\n\tunlockOSThread()\n", "\tneedUnlock = false\n"},

		// Snapshots are paced by the number of cores, and a seed must replay on another machine.
		{"runtime/debug.go", "\treturn int(numCPUStartup)\n", "\treturn 32\n"},

		// A goroutine belongs to the process that started it, or that set the timer which did.
		{"runtime/runtime2.go", "\tvalgrindStackID uintptr\n", "§\tsimProcess uint16\n\tsimLast bool\n"},
		{"runtime/proc.go", "\tif isSystemGoroutine(newg, false) {\n", "\tnewg.simProcess = callergp.simProcess\n§\t\tnewg.simProcess = 0\n"},
		{"runtime/time.go", "type timer struct {\n", "§\tsimProcess uint16\n"},
		{"runtime/time.go", "\tt := new(timeTimer)\n", "§\tt.simProcess = getg().simProcess\n"},
		{"runtime/time.go", "\tf(arg, seq, delay)\n", "\tgetg().simProcess = process\n§\tgetg().simProcess = 0\n"},

		// The seed chooses who runs next, and the clock moves when nobody can.
		{"runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {\n", "§\tif simReady(gp) {\n\t\treturn\n\t}\n"},
		{"runtime/proc.go", "func globrunqput(gp *g) {\n", "§\tif simReady(gp) {\n\t\treturn\n\t}\n"},
		{"runtime/proc.go", "now, pollUntil, _ := pp.timers.check(0, nil)", "now, pollUntil := faketime, int64(0)"},
		{"runtime/proc.go", "\t// Poll network.\n", "\tif gcphase == _GCoff {\n\t\tif gp := simNext(pp); gp != nil {\n\t\t\treturn gp, false, false\n\t\t}\n\t\tgoto top\n\t}\n§"},
		{"sync/mutex.go", "func (m *Mutex) Lock() {\n", "func simMaybeYield()\n\n§\tsimMaybeYield()\n"},
		{"sync/rwmutex.go", "func (rw *RWMutex) RLock() {\n", "§\tsimMaybeYield()\n"},
		// Timers of one instant fire in the order in which they were made, whatever else has been in their heap.
		{"runtime/time.go", "\tlockInit(&t.mu, lockRankTimer)\n", "§\tsim.timers++\n\tt.rand = sim.timers\n"},

		// The seed gives all randomness: math/rand, the order of maps, select. What comes before it is the same in every run.
		{"runtime/rand.go", "\tglobalRand.state.Init(*seed)\n", "\tclear(seed[:])\n§"},
		{"runtime/rand.go", "func rand() uint64 {\n", "§\tif getg().simProcess != 0 {\n\t\treturn simRand()\n\t}\n"},
		{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "simRandn(uint32(norder + 1))"},
		// Protobuf varies the spaces in its JSON by a hash of the program's file, if it can find that.
		{"os/executable.go", "\treturn executable()\n", "\treturn \"\", ErrNotExist\n"},
		// A node's certificate names its machine, and TLS takes its randomness from the kernel.
		{"os/sys.go", "\treturn hostname()\n", "\treturn \"\", ErrNotExist\n"},
		{"net/interface.go", "func InterfaceAddrs() ([]Addr, error) {\n", "§\tif true {\n\t\treturn nil, nil\n\t}\n"},
		{"crypto/internal/sysrand/rand.go", "var firstUse atomic.Bool\n", "§\n//go:linkname simRand runtime.rand\nfunc simRand() uint64\n"},
		{"crypto/internal/sysrand/rand.go", "func Read(b []byte) {\n", "§\tfor i := range b {\n\t\tb[i] = byte(simRand())\n\t}\n\tif true {\n\t\treturn\n\t}\n"},
		// Its caches of certificates and keys hold weak pointers, so a collection of garbage would show.
		{"crypto/tls/cache.go", "(*x509.Certificate, error) {\n", "§\tif true {\n\t\treturn x509.ParseCertificate(der)\n\t}\n"},
		{"crypto/internal/fips140cache/cache.go", "\tp := weak.Make(k)\n", "\tif true {\n\t\treturn new()\n\t}\n§"},
		// All pointers into the heap hash alike, so that a line of logging more does not change the order of a map of them.
		// A table of such keys could not be split, so tables may grow large.
		{"runtime/alg.go", "\t\tcpu.X86.HasAES && // AESENC\n", "\t\tfalse &&\n"},
		{"runtime/alg.go", `GOARCH == "arm64" && cpu.ARM64.HasAES`, "false"},
		{"runtime/hash64.go", "func memhash64Fallback(p unsafe.Pointer, seed uintptr) uintptr {\n", "§\tif r8(p)>>36 == 0xc000000000>>36 {\n\t\treturn seed\n\t}\n"},
		{"internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192"},
		// If collecting garbage emptied the pools, or set a timer to give memory back, it would show.
		{"runtime/mgcscavenge.go", "func (s *scavengerState) wake() {\n", "§\tif true {\n\t\treturn\n\t}\n"},
		{"runtime/mgc.go", "\tif poolcleanup != nil {\n", "\tif false {\n"},
		// So it would if a goroutine could give way where package unique makes anew what was collected.
		{"unique/canonmap.go", "\t\"sync\"\n", "\t\"internal/sync\"\n"},

		// A dead process has no tickers, holds no memory by its stacks, and is left out of their dumps.
		{"runtime/time.go", "\tif t.period > 0 {\n\t\t// Leave in heap", "\tprocess := t.simProcess\n\tif t.period > 0 && !simDead(process) {\n\t\t// Leave in heap"},
		{"runtime/mgcmark.go", "func scanstack(gp *g, gcw *gcWork) int64 {\n", "§\tif simDead(gp.simProcess) {\n\t\treturn 0\n\t}\n"},
		{"runtime/traceback.go", "tracebacksomeothers(me, func(*g) bool { return true })", "tracebacksomeothers(me, func(gp *g) bool { return !simDead(gp.simProcess) })"},

		// Each process has a wall clock of its own, and output is not framed as for Go's playground.
		{"runtime/time_fake.go", "return faketime / 1e9, int32(faketime % 1e9), faketime", "return simWall() / 1e9, int32(simWall() % 1e9), faketime"},
		{"runtime/time_fake.go", "if !(fd == 1 || fd == 2) {", "if true {"},
	}
}

// overlay is the format of `go build -overlay`.
type overlay struct{ Replace map[string]string }

// Build writes the program into dir, and returns its path. It must be called from within Varve's source.
// extra is empty, or names a file as for `go build -overlay`, with changes to that source.
func Build(ctx context.Context, dir, extra string) (string, error) {
	description, err := runtimeOverlay(ctx, dir, edits(), scheduler, extra)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "seed")
	// Without the paths, two checkouts of one commit build the same program.
	_, err = goTool(ctx, "build", "-tags", "faketime,poison", "-trimpath", "-buildvcs=false", "-overlay", description, "-o", binary, program)
	return binary, err
}

// runtimeOverlay writes an overlay that edits Go's sources and adds one file to its runtime, and returns its path.
func runtimeOverlay(ctx context.Context, dir string, edits []edit, added, extra string) (string, error) {
	root, err := goTool(ctx, "env", "GOROOT")
	if err != nil {
		return "", err
	}
	sources, err := patch(filepath.Join(root, "src"), edits)
	if err != nil {
		return "", err
	}
	sources[filepath.Join(root, "src", "runtime", "simulation.go")] = added
	return writeOverlay(dir, sources, extra)
}

// patch returns the edited sources by their paths.
func patch(root string, edits []edit) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(root, e.file)
		if sources[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(source)
		}
		if count := strings.Count(sources[path], e.find); count != 1 {
			return nil, fmt.Errorf("the simulation was written for Go 1.26, whose %s has %q once; this Go's has it %d times, "+
				"so use that Go, or bring lab/simulation/toolchain up to date", e.file, e.find, count)
		}
		sources[path] = strings.Replace(sources[path], e.find, strings.ReplaceAll(e.with, "§", e.find), 1)
	}
	return sources, nil
}

func writeOverlay(dir string, sources map[string]string, extra string) (string, error) {
	all := overlay{Replace: map[string]string{}}
	for path, source := range sources {
		all.Replace[path] = filepath.Join(dir, filepath.Base(filepath.Dir(path))+"-"+filepath.Base(path))
		if err := os.WriteFile(all.Replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	if extra != "" {
		var more overlay
		text, err := os.ReadFile(extra)
		if err == nil {
			err = json.Unmarshal(text, &more)
		}
		if err != nil {
			return "", fmt.Errorf("read the overlay %s: %w", extra, err)
		}
		maps.Copy(all.Replace, more.Replace)
	}
	text, err := json.Marshal(all)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, text, 0o600)
}

func goTool(ctx context.Context, args ...string) (string, error) {
	var problems strings.Builder
	command := exec.CommandContext(ctx, "go", args...)
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0", "GOEXPERIMENT=norandomizedheapbase64"), &problems
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &problems)
	}
	return strings.TrimSpace(string(output)), nil
}
