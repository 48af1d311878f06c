//go:build faketime

package main

import (
	"os"
	"runtime"

	"github.com/tidewater-imaging/varve/lab/simulation"
)

// main simulates one seed. It compiles only as lab/simulation/toolchain builds it.
func main() { os.Exit(simulation.Main(runtime.Simulation{})) }
