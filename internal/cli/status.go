package cli

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	defaultScreenWidth = 120
	clearScreen        = "\x1b[H\x1b[2J"
	// A look that was slow is followed by a rest this many times as long, so that watching adds little to a cluster in trouble.
	restsPerLook = 2
)

func (a *app) statusCommand() *cobra.Command {
	var watch bool
	var every time.Duration
	command := a.reading("status", "Show the cluster's health on one screen; exits 0 whenever it could ask", 0,
		func(ctx context.Context, c *client.Client, _ []string) error {
			if every <= 0 {
				return invalid("--every must be more than 0")
			}
			if watch {
				return a.watchStatus(ctx, c, every)
			}
			status, err := c.Status(ctx)
			if err != nil {
				return err
			}
			if a.json {
				return writeJSON(a.output(a.stdout), status)
			}
			width, _ := terminalSize(a.stdout)
			_, err = io.WriteString(a.output(a.stdout), drawStatus(status, width))
			return err
		})
	command.Long = "Show whether the data is safe. Each problem has a stable code, its culprits and a remedy; docs/troubleshooting.md says more of each."
	command.Flags().BoolVarP(&watch, "watch", "w", false, "look again and again, until Ctrl-C or --timeout; with --json, print a line for each look")
	command.Flags().DurationVar(&every, "every", 2*time.Second, "the least pause between the looks of --watch")
	return command
}

// watchStatus outlasts a cluster that does not answer, since that is when it is watched. It fails if it never could ask.
func (a *app) watchStatus(ctx context.Context, c *client.Client, every time.Duration) (failure error) {
	for answered := false; ctx.Err() == nil; {
		began, rest := time.Now(), every
		status, err := c.Status(ctx)
		switch {
		case err == nil:
			answered, failure, rest = true, nil, max(every, restsPerLook*time.Since(began))
		case errs.Is(err, errs.Denied) || errs.Is(err, errs.Invalid):
			return err
		case !answered:
			failure = err
		}
		if err == nil || ctx.Err() == nil {
			if err := a.showLook(status, err); err != nil {
				return err
			}
		}
		select {
		case <-time.After(rest):
		case <-ctx.Done():
		}
	}
	return failure
}

func (a *app) showLook(status client.Status, failure error) error {
	if a.json && failure != nil {
		return json.NewEncoder(a.output(a.stdout)).Encode(map[string]errorJSON{"error": {Code: client.Code(failure), Message: messageOf(failure)}})
	} else if a.json {
		return json.NewEncoder(a.output(a.stdout)).Encode(status)
	}
	width, height := terminalSize(a.stdout)
	text := formatTime(time.Now()) + "\n"
	if failure != nil {
		text += "no gateway answers: " + messageOf(failure) + "\n"
	} else {
		text += drawStatus(status, width)
	}
	if height == 0 {
		text += "\n"
	} else {
		text = clearScreen + firstLines(text, height-1)
	}
	_, err := io.WriteString(a.output(a.stdout), text)
	return err
}

// firstLines keeps the top of a text on a screen that is too short for it.
func firstLines(text string, room int) string {
	lines := strings.SplitAfter(text, "\n")
	if len(lines)-1 <= room {
		return text
	}
	return strings.Join(lines[:max(room-1, 0)], "") + "(`varve status` shows the rest)\n"
}

// terminalSize gives what is no terminal the usual width, and no height.
func terminalSize(w io.Writer) (width, height int) {
	if file, is := w.(*os.File); is {
		if width, height, err := term.GetSize(int(file.Fd())); err == nil && width > 0 {
			return width, height
		}
	}
	return defaultScreenWidth, 0
}
