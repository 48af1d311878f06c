package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime/pprof"
	"strconv"
)

// Environment is what the program for one seed must be started with. A profile is written to cpu.prof; its
// timers may change the run.
func Environment(seed uint64, profile bool) []string {
	return []string{
		fmt.Sprint("SEED=", seed), fmt.Sprint("PROFILE=", profile), "TZ=UTC", "GOMAXPROCS=1", "GOGC=off", "GOTRACEBACK=all",
		"GODEBUG=asyncpreemptoff=1,tracebacklabels=1,memprofilerate=0",
	}
}

// Main is the program for one seed. It logs to standard error, writes its Result to standard output, and leaves
// the evidence of a failure in the working directory.
func Main(kernel Kernel) (exitCode int) {
	if err := simulateSeed(kernel); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

func simulateSeed(kernel Kernel) error {
	seed, err := strconv.ParseUint(os.Getenv("SEED"), 10, 64)
	if err != nil {
		return err
	}
	if os.Getenv("PROFILE") == "true" {
		file, err := os.Create("cpu.prof")
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return json.NewEncoder(os.Stdout).Encode(Run(kernel, seed, os.Stderr))
}
