package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/mirror"
)

// follow logs to standard error, which is the journal under systemd. It says only what has changed.
func (a *app) follow(ctx context.Context, options mirror.Options) error {
	say := func(text string) { _, _ = fmt.Fprintln(a.output(a.stderr), harmless("varve: "+text)) }
	isLevel := false
	options.OnLevel = func(head uint64) {
		if !isLevel {
			say(fmt.Sprintf("%s is level with its source at version %d, and follows it", options.Name, head))
		}
		isLevel = true
	}
	options.OnTrouble = func(err error) {
		isLevel = false
		say("still trying: " + messageOf(err))
	}
	options.OnMissed = func(after, before uint64) {
		say(fmt.Sprintf("the source let the versions between %d and %d expire before they were brought, so only those that it still keeps will come", after, before))
	}
	err := mirror.Follow(ctx, options)
	if ctx.Err() != nil && a.timeout == 0 { // To be stopped is how it ends, and no failure of its unit.
		say("stopped; repeat the command, and it goes on where it was")
		return nil
	}
	if code := client.Code(err); a.resumable != "" && (code == client.Conflict || code == client.NotFound) {
		a.resumable = "What has been brought stays as it is."
	}
	if err != nil {
		return err
	}
	return a.print(map[string]string{"promoted": options.Name}, func(p page) {
		p.line("%s%s has been promoted, and follows its source no more", client.Scheme, options.Name)
	})
}

func (a *app) mirrorPromoteCommand() *cobra.Command {
	var options mirror.PromoteOptions
	command := a.writing("promote NS [--force]", "Make a mirror an ordinary namespace, which takes writes and follows its source no more", 1,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			options.To, options.Name, options.SilenceTimeout = c, args[0], a.retryFor
			a.afterInterrupt = "It has not been promoted, and goes on following its source."
			report, err := mirror.Promote(ctx, options)
			if err != nil {
				return err
			}
			return a.printMirrorReport(report)
		}))
	command.Long = `Make a mirror writable. The running "varve mirror create" first brings the rest, and compares the mirror with its source, so stop the source's writers before.
With --force it needs neither that program nor the source. It goes on from what the mirror has, and says what may be missing. It is safe to repeat.`
	command.Flags().BoolVar(&options.Force, "force", false, "go on without the source, which is gone; its later versions read as lost")
	return command
}

func describeFollowing(f *client.Following) string {
	if f == nil {
		return "it does not follow"
	}
	parts := []string{"not yet level"}
	if !f.LevelAt.IsZero() {
		parts[0] = "level as of " + formatTime(f.LevelAt)
	}
	if f.Stopped {
		parts = append(parts, "stopped")
	}
	if f.Trouble != "" {
		parts = append(parts, printable(f.Trouble))
	}
	if len(f.Lacking) > 0 {
		parts = append(parts, "lacks "+printable(strings.Join(f.Lacking, ", ")))
	}
	return strings.Join(parts, "; ")
}
