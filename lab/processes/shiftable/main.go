// Shiftable builds a varve whose wall clock can be moved, in the folder that it is given. lab/promise-check uses it.
package main

import (
	"log"
	"os"
	"path/filepath"

	"github.com/tidewater-imaging/varve/lab/processes/child"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: shiftable FOLDER")
	}
	dir, err := filepath.Abs(os.Args[1])
	if err == nil {
		_, err = child.Build{Package: "github.com/tidewater-imaging/varve/cmd/varve"}.WithShiftableClock(dir)
	}
	if err != nil {
		log.Fatal(err)
	}
}
