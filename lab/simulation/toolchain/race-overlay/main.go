// Race-overlay writes overlay.json for `go test -race -overlay` into the folder that it is given. `make test-race` uses it.
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"

	"github.com/tidewater-imaging/varve/lab/simulation/toolchain"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: race-overlay FOLDER")
	}
	dir, err := filepath.Abs(os.Args[1])
	if err == nil {
		_, err = toolchain.RaceOverlay(context.Background(), dir)
	}
	if err != nil {
		log.Fatal(err)
	}
}
