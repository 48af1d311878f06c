package cli

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
)

// hastyRetryFor is how long verify retries a file once another has already outlasted the full patience.
const hastyRetryFor = time.Second

type discard struct{}

func (discard) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }

func (a *app) verifyCommand() *cobra.Command {
	command := a.reading("verify ADDRESS", "Read every byte and check every hash", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			address, err := client.ParseAddress(args[0])
			if err != nil {
				return err
			}
			address, release := hold(ctx, c, address)
			defer release()
			found, err := c.Resolve(ctx, address)
			if err != nil {
				return err
			}
			var t tally
			bar := a.startProgress("verifying")
			if isFolder(found.Path) {
				t, err = a.verifyFolder(ctx, c, found, found.WithPath(address.Path), bar)
			} else {
				t, err = verifyFile(ctx, c, found, bar)
			}
			bar.finish()
			if err != nil {
				return err
			}
			return a.print(t, func(p page) { p.line("verified %v: every hash matches", t) })
		})
	command.Long = "Read every byte of a file, a folder or a whole version, and check every block's SHA-256 on this machine.\n" +
		"Every file that fails is named.\n\n" +
		"With --manifest, the argument is a local folder from `varve get -r --manifest`, and no cluster is asked."
	a.addOfflineCheck(command)
	return command
}

func verifyFile(ctx context.Context, c *client.Client, file client.Address, bar *progress) (tally, error) {
	stat, err := c.Stat(ctx, file)
	if err != nil {
		return tally{}, err
	}
	bar.total.Store(stat.Size)
	t := tally{Version: stat.At, Transaction: transactionOf(ctx, c, file), Files: 1, Bytes: stat.Size}
	var lost casualties
	if _, err := c.Download(ctx, file.Pin(stat.At), countingWriter{discard{}, bar}); err != nil {
		lost.add(file, err)
	}
	return t, lost.err(t, nil)
}

// verifyFolder also reads the file that `named` names, if there is one beside the folder.
func (a *app) verifyFolder(ctx context.Context, c *client.Client, folder, named client.Address, bar *progress) (tally, error) {
	hasty, err := a.connect(min(a.retryFor, hastyRetryFor))
	if err != nil {
		return tally{}, err
	}
	defer hasty.Close()
	var reader atomic.Pointer[client.Client]
	reader.Store(c)

	var lost casualties
	visit := func(ctx context.Context, file client.Address) error {
		_, err := reader.Load().Download(ctx, file, countingWriter{discard{}, bar})
		if err == nil {
			return nil
		}
		if client.Code(err) != client.Damaged {
			// If the namespace itself does not answer, the fault is not this file's, and all would fail alike.
			if _, err := c.Stat(ctx, file); err != nil {
				return err
			}
			reader.Store(hasty)
		}
		lost.add(file, err)
		return nil
	}
	t, err := walk(ctx, c, folder, bar, func(ctx context.Context, file seenFile) error { return visit(ctx, file.Address) })
	if err != nil || isFolder(named.Path) {
		return t, lost.err(t, err)
	}
	// Unlike a Stat's not_found, a listing tells an absent file from an expired version.
	for first, err := range c.Files(ctx, named, client.ListOptions{Recursive: true, Limit: 1}) {
		if err == nil && first.Path == named.Path {
			t.Files, t.Bytes = t.Files+1, t.Bytes+first.Size
			bar.total.Store(t.Bytes)
			err = visit(ctx, named)
		}
		return t, lost.err(t, err)
	}
	return t, lost.err(t, nil)
}
