// Command rigged is one node of Varve with lab/rig in its seams. lab/processes builds and runs it; it is never shipped.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/lab/processes"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, processes.EndedWith+err.Error())
		os.Exit(1)
	}
}

// run takes `--dir DIR CONFIG`, and the descriptors that processes.Obey names.
func run(ctx context.Context) error {
	if len(os.Args) != 4 {
		return fmt.Errorf("it is for lab/processes to run %s", os.Args[0])
	}
	config := node.Config{Dir: os.Args[2], Log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	if err := json.Unmarshal([]byte(os.Args[3]), &config); err != nil {
		return err
	}
	seams, err := processes.Obey(config.Listen)
	if err != nil {
		return err
	}
	config.FS, config.Listener, config.Dial = seams.FS, seams, seams.Dial
	return node.Run(ctx, config)
}
