package cli

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
)

// hastyRetryFor is how long verify retries a file once another has already outlasted the full timeout.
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
	if err := verifyAlone(ctx, c, seenFile{Address: file.Pin(stat.At), stat: stat}, bar); err != nil {
		lost.add(file, err)
	}
	return t, lost.err(t, nil)
}

// verifyAlone reads even one small file as a batch, since a gateway answers that only from the stores.
func verifyAlone(ctx context.Context, c *client.Client, file seenFile, bar *progress) error {
	if file.small() {
		contents, err := c.ReadFiles(ctx, file.Address, []string{file.Path})
		if err != nil {
			return err
		}
		if !hasGrown(&contents[0]) {
			bar.done.Add(contents[0].Size)
			return contents[0].Err
		}
	}
	_, err := c.Download(ctx, file.Address, countingWriter{discard{}, bar})
	return err
}

// verifier reads a folder's files, and goes on past those that fail.
type verifier struct {
	patient, hasty *client.Client
	// reader is one of those two.
	reader atomic.Pointer[client.Client]
	bar    *progress
	lost   casualties
}

// verifyBatch reads by itself each file of which the batch has not told, so that none is blamed for another's trouble.
func (v *verifier) verifyBatch(ctx context.Context, files []seenFile) error {
	read, err := readBatch(ctx, v.reader.Load(), files)
	if err != nil {
		if err := v.shortenTimeout(ctx, files[len(read)]); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFiles)
	for i, file := range files {
		if i < len(read) {
			file = read[i]
		}
		switch content := file.content; {
		case content != nil && content.Err == nil:
			v.bar.done.Add(content.Size)
		case content != nil && client.Code(content.Err) == client.Damaged:
			v.lost.add(file.Address, content.Err)
		default:
			group.Go(func() error { return v.verify(ctx, file) })
		}
	}
	return group.Wait()
}

func (v *verifier) verify(ctx context.Context, file seenFile) error {
	err := verifyAlone(ctx, v.reader.Load(), file, v.bar)
	if err == nil {
		return nil
	}
	if client.Code(err) != client.Damaged {
		if err := v.shortenTimeout(ctx, file); err != nil {
			return err
		}
	}
	v.lost.add(file.Address, err)
	return nil
}

// shortenTimeout fails if the namespace itself does not answer. Then the fault is not this file's, and all would fail alike.
func (v *verifier) shortenTimeout(ctx context.Context, file seenFile) error {
	_, err := v.patient.Stat(ctx, file.Address)
	if err == nil {
		v.reader.Store(v.hasty)
	}
	return err
}

// verifyFolder also reads the file that `named` names, if there is one beside the folder.
func (a *app) verifyFolder(ctx context.Context, c *client.Client, folder, named client.Address, bar *progress) (tally, error) {
	hasty, err := a.connect(min(a.retryFor, hastyRetryFor))
	if err != nil {
		return tally{}, err
	}
	defer hasty.Close()
	v := &verifier{patient: c, hasty: hasty, bar: bar}
	v.reader.Store(c)
	lost := &v.lost
	t, err := walk(ctx, c, folder, &selection{}, false, bar, v.verifyBatch)
	if err != nil || isFolder(named.Path) {
		return t, lost.err(t, err)
	}
	// Unlike a Stat's not_found, a listing tells an absent file from an expired version.
	for first, err := range c.Files(ctx, named, client.ListOptions{Recursive: true, Limit: 1}) {
		if err == nil && first.Path == named.Path {
			t.Files, t.Bytes = t.Files+1, t.Bytes+first.Size
			bar.total.Store(t.Bytes)
			err = v.verify(ctx, seenFile{Address: named, stat: client.Stat{File: first}})
		}
		return t, lost.err(t, err)
	}
	return t, lost.err(t, nil)
}
