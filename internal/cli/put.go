package cli

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// shortInputBytes is how much of a pipe is read ahead. Input that ends within it can be sent again after a failure.
const shortInputBytes = 4 << 20

// putter gathers the files of one put.
type putter struct {
	commitFlags
	selection
	// It has either files of this machine, or a batch of one stream.
	files plan
	batch
	contentType string
	metadata    map[string]string
}

func (a *app) putCommand() *cobra.Command {
	var p putter
	command := a.writing("put [-r] LOCAL|- ADDRESS", "Publish files as one atomic commit", 2,
		func(ctx context.Context, c *client.Client, args []string) error {
			to, err := parseTarget(args[1])
			if err != nil {
				return err
			}
			if err := p.aim(ctx, c, to); err != nil {
				return err
			}
			defer keepAlive(ctx, c, to)()
			defer p.files.close()
			if args[0] == "-" {
				err = p.addInput(ctx, a.stdin, to)
			} else {
				err = p.addLocal(ctx, args[0], to)
			}
			if err != nil {
				return localError(err)
			}
			if p.files.count == 0 {
				return a.commit(ctx, c, to, p.batch, &p.commitFlags)
			}
			return a.putFiles(ctx, c, to, &p)
		})
	command.Long = `Publish a file, standard input, or with -r the contents of a folder, as one atomic commit.
An ADDRESS that ends in "/" takes the file's own name. A large put that is cut off goes on where it stopped, if it is repeated.

Executable bits and modification times are kept, and with -r symbolic links too. A link that leads out of the folder needs
--follow-links or --keep-links. Such a link, a socket, pipe or device, a file that cannot be read
and a name that cannot be a path are all reported, and then nothing is published. Empty folders are not kept.`
	p.addPatterns(command)
	p.addFollowing(command)
	p.addUploading(p.addTo(command))
	p.resumable = true
	command.Flags().StringVar(&p.contentType, "content-type", "", "media type of the files (default: guessed from each extension)")
	command.Flags().Var(metadataFlag(&p.metadata), "meta", "metadata of your own for each file; may be repeated")
	return command
}

func (a *app) putFiles(ctx context.Context, c *client.Client, to client.Address, p *putter) error {
	if err := a.healFrom(ctx, c, to.Namespace, &p.files, &p.commitFlags); err != nil {
		return err
	}
	changeOf := func(s step) client.Change { return p.change(s.path, s.source(), s.attributes) }
	outcome, err := a.publishPlan(ctx, c, to, &p.files, changeOf, &p.commitFlags)
	if err != nil {
		return err
	}
	return a.printOutcome(outcome, to.Namespace, outcome, describeUpload(p.files.count, p.files.bytes))
}

func (p *putter) change(to string, source client.Source, a attributes) client.Change {
	contentType := cmp.Or(p.contentType, client.ContentTypeOf(to))
	return client.Put(to, source).WithContentType(contentType).WithMetadata(a.with(p.metadata))
}

func (p *putter) addLocal(ctx context.Context, local string, to client.Address) error {
	info, err := os.Stat(local)
	switch {
	case err != nil:
		return err
	case info.IsDir() && !p.recursive:
		return invalid("%s is a folder: use -r to publish what is in it", local)
	case info.IsDir():
		if err := p.walkLocal(ctx, local, asFolder(to).Path, p.addFile); err != nil || p.files.count > 0 {
			return err
		}
		return invalid("%s holds no files to publish", local)
	}
	if err := p.checkUnused(); err != nil {
		return err
	}
	to.Path = destination(to.Path, filepath.Base(local))
	if info.Mode().IsRegular() {
		file, err := newLocalFile(local, to.Path, true)
		if err != nil {
			return invalid("%q cannot be published: %s", local, messageOf(err))
		}
		p.addFile(file)
		return nil
	}
	// A pipe that was asked for by name, as a shell's <(…) is. It stays open until the process ends.
	pipe, err := unlessStopped(ctx, func() (*os.File, error) { return os.Open(local) })
	if err != nil {
		return err
	}
	return p.addStream(ctx, pipe, to.Path)
}

func (p *putter) addFile(file localFile) { p.files.add(step{localFile: file}) }

func (p *putter) addInput(ctx context.Context, stdin io.Reader, to client.Address) error {
	if p.recursive || isFolder(to.Path) || p.checkUnused() != nil {
		return invalid("standard input is one file without a name: give its whole path, and no -r")
	}
	return p.addStream(ctx, stdin, to.Path)
}

func (p *putter) addStream(ctx context.Context, r io.Reader, to string) error {
	if err := names.CheckPath(to); err != nil {
		return err
	}
	var start bytes.Buffer
	_, err := unlessStopped(ctx, func() (int64, error) {
		n, err := start.ReadFrom(io.LimitReader(r, shortInputBytes))
		if err != nil {
			err = invalid("cannot read the input: %v", err)
		}
		return n, err
	})
	if err != nil {
		return err
	}
	if start.Len() < shortInputBytes {
		p.batch = batch{[]client.Change{p.change(to, client.Bytes(start.Bytes()), attributes{})}, int64(start.Len())}
	} else {
		p.changes = []client.Change{p.change(to, client.Stream(-1, io.MultiReader(&start, r)), attributes{})}
	}
	return nil
}

func interrupted(ctx context.Context) error {
	return errs.New(errs.Unavailable, "stopped early: %v", context.Cause(ctx))
}
