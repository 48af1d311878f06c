package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

func (a *app) getCommand() *cobra.Command {
	var recursive bool
	var chosen selection
	var manifest string
	command := a.reading("get [-r] ADDRESS LOCAL", "Download files of one version, checking every hash", 2,
		func(ctx context.Context, c *client.Client, args []string) error {
			from, err := client.ParseAddress(args[0])
			if err != nil {
				return err
			}
			get := getFile
			switch {
			case manifest != "" && (!recursive || from.Path != "" || from.Ref == "" || chosen.checkUnused() != nil):
				return invalid("--manifest goes with -r and the whole of a snapshot, as in varve://NS@NAME")
			case !recursive && chosen.checkUnused() != nil:
				return chosen.checkUnused()
			case args[1] == "-" && recursive:
				return invalid("a folder cannot go to standard output")
			case args[1] == "-", !recursive && a.isStdout(args[1]):
				return a.cat(ctx, c, args[0], nil)
			case recursive:
				from = asFolder(from)
				get, err = chosen.getFolder, names.CheckFolder(from.Path)
			default:
				err = checkFile(from)
			}
			if err != nil {
				return err
			}
			digest, err := exportManifest(ctx, c, from, manifest)
			if err != nil {
				return err
			}
			from, release := hold(ctx, c, from)
			defer release()
			bar := a.startProgress("downloading")
			t, err := get(ctx, c, from, args[1], bar)
			bar.finish()
			if err != nil {
				return suggestRecursive(ctx, c, from, localError(err))
			}
			return a.print(exported{t, digest}, func(p page) {
				if p.line("got %v, verified", t); t.Skipped > 0 {
					p.line("%d of them needed no download", t.Skipped)
				}
				if digest != "" {
					p.line("the manifest's digest is sha256:%s", digest)
				}
				for _, own := range slices.Sorted(maps.Keys(t.Renamed)) {
					p.line("note: %q is also a folder, so it was saved as %q", own, t.Renamed[own])
				}
			})
		})
	command.Long = `Download a file, or with -r the contents of a folder, all from one version.
A file gets its name only once all its hashes are checked, so a failure leaves no wrong file.
A repeat skips the files that are there, and goes on with those that were cut off.
Executable bits, times and symbolic links come back. With -r, nothing is written outside LOCAL, whatever any link says.
If there is both a file a and a file a/b, the first is saved as a~1.
If LOCAL takes two names for one, as IMG.tif and img.tif where case is ignored, the second is not saved, and that is an error.`
	command.Flags().BoolVarP(&recursive, "recursive", "r", false, "download all that is in a folder")
	command.Flags().StringVar(&manifest, "manifest", "", "also write a snapshot's manifest to `FILE`, with which 'varve verify' checks the copy offline")
	chosen.addPatterns(command)
	return command
}

func (s *selection) getFolder(ctx context.Context, c *client.Client, from client.Address, dir string, bar *progress) (tally, error) {
	return s.saveFolder(ctx, fetcher{client: c, bar: bar}, asFolder(from), dir)
}

func (s *selection) saveFolder(ctx context.Context, f fetcher, from client.Address, dir string) (tally, error) {
	// The folder is made only when there is something to put in it.
	openRoot := sync.OnceValue(func() (err error) {
		if err = makeFolder(dir); err == nil {
			f.root, err = os.OpenRoot(dir)
		}
		return err
	})
	var lost casualties
	var used usedFolders
	var skipped atomic.Int64
	var mu sync.Mutex
	renamed := map[string]string{}
	done := func(file seenFile, d client.Difference, err error) error {
		if own := strings.TrimPrefix(file.Path, from.Path); own != file.local {
			mu.Lock()
			renamed[own] = file.local
			mu.Unlock()
		}
		if err == nil && d.Kind == "" {
			skipped.Add(1)
		}
		if err == nil {
			used.add(file.local)
		}
		return lost.absorb(file.Address, err)
	}
	t, err := walk(ctx, f.client, from, s, true, f.bar, func(ctx context.Context, files []seenFile) error {
		if err := openRoot(); err != nil {
			return err
		}
		return f.downloadBatch(ctx, files, done)
	})
	if err == nil {
		err = openRoot()
	}
	if f.root != nil {
		err = cmp.Or(err, used.sync(f.root))
		_ = f.root.Close()
	}
	t.Renamed, t.Skipped = renamed, int(skipped.Load())
	return t, lost.err(t, err)
}

func getFile(ctx context.Context, c *client.Client, from client.Address, local string, bar *progress) (tally, error) {
	stat, err := c.Stat(ctx, from)
	if err != nil {
		return tally{}, err
	}
	from = from.Pin(stat.At)
	bar.total.Store(stat.Size)
	t := tally{Version: stat.At, Transaction: transactionOf(ctx, c, from), Files: 1, Bytes: stat.Size}

	dir, name := local, path.Base(from.Path)
	// A link that the user named is meant to be followed. But if a link is coming, the one there may be of an earlier get.
	look, follow := os.Stat, attributesIn(stat.Metadata).kind != kindLink
	if !follow {
		look = os.Lstat
	}
	switch info, err := look(local); {
	case err == nil && info.IsDir(), strings.HasSuffix(local, string(filepath.Separator)):
	case err == nil && (!info.Mode().IsRegular() && info.Mode()&os.ModeSymlink == 0 || isDescriptor(local)):
		return t, pour(ctx, c, from, local)
	default:
		if target, err := filepath.EvalSymlinks(local); err == nil && follow {
			local = target
		}
		// Unlike filepath.Dir, this leaves link/.. to the system.
		dir, name = filepath.Split(local)
		dir = cmp.Or(dir, ".")
	}
	if err := makeFolder(dir); err != nil {
		return t, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return t, err
	}
	defer root.Close()
	d, err := fetcher{client: c, root: root, bar: bar}.download(ctx, seenFile{Address: from, stat: stat, local: name})
	if d.Kind == "" {
		t.Skipped = 1
	}
	return t, err
}

// pour writes into a device, a pipe or a descriptor, such as /dev/null, which a rename would destroy.
func pour(ctx context.Context, c *client.Client, file client.Address, device string) error {
	r, err := c.OpenVerified(ctx, file)
	if err != nil {
		return err
	}
	defer r.Close()
	opened, out, err := openOutput(ctx, device, os.O_WRONLY|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, r)
	return errors.Join(err, opened.Close())
}

func (a *app) catCommand() *cobra.Command {
	var part *client.ReadOptions
	command := a.reading("cat [--range A-B] ADDRESS", "Write a file to standard output", 1,
		func(ctx context.Context, c *client.Client, args []string) error { return a.cat(ctx, c, args[0], part) })
	command.Flags().Var(optionalFlag("A-B", &part, parseRange), "range", "only bytes A to B, both included and counted from 0; or A- or -N")
	return command
}

// cat checks a whole file's hashes itself. A part has no hash of its own, so there the gateway's check must do.
func (a *app) cat(ctx context.Context, c *client.Client, address string, part *client.ReadOptions) error {
	file, err := parseFile(address)
	if err != nil {
		return err
	}
	var r io.ReadCloser
	if part != nil {
		defer keepAlive(ctx, c, file)()
		r, err = c.Open(ctx, file, *part)
	} else {
		file, release := hold(ctx, c, file)
		defer release()
		r, err = c.OpenVerified(ctx, file)
	}
	if err != nil {
		return err
	}
	defer r.Close()
	n, err := io.Copy(a.output(a.stdout), r)
	// A write that was given up may have left a part of itself.
	a.rawOutput = n > 0 || ctx.Err() != nil
	return localError(err)
}
