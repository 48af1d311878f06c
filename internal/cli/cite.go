package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/cite"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

func (a *app) citeCommand() *cobra.Command {
	var bibtex bool
	var manifest string
	command := a.reading("cite NS NAME", "Print a snapshot's address, version, date and digest", 2,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			if bibtex && a.json {
				return invalid("--bibtex and --json exclude each other")
			}
			cited, err := findSnapshot(ctx, c, args[0], args[1])
			if err != nil {
				return err
			}
			if err := addPublication(ctx, c, cited); err != nil {
				return err
			}
			if cited.Digest == "" || manifest != "" {
				if err := writeWhole(ctx, manifest, func(w io.Writer) error { return cited.WriteManifest(w, citedFiles(ctx, c, cited)) }); err != nil {
					return localError(err)
				}
			}
			text := cited.Text()
			if bibtex {
				text = cited.BibTeX()
			}
			return a.print(cited, func(p page) { p.line("%s", text) })
		}))
	command.Long = `Print what a paper should say of a snapshot. The digest covers every path and every byte. It is the SHA-256 of
the manifest, with which anyone can check a download offline, using standard tools: see docs/citing.md.`
	command.Flags().BoolVar(&bibtex, "bibtex", false, "print a BibTeX entry")
	command.Flags().StringVar(&manifest, "manifest", "", "also write the manifest to `FILE`")
	return command
}

func findSnapshot(ctx context.Context, c *client.Client, namespace, name string) (*cite.Citation, error) {
	snapshots, err := c.ListSnapshots(ctx, namespace)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(snapshots, func(s client.Snapshot) bool { return s.Name == name })
	if i < 0 {
		return nil, errs.New(errs.NotFound, "%s has no snapshot %.80q", namespace, name)
	}
	return &cite.Citation{
		Address: client.Address{Namespace: namespace, Ref: name, Path: snapshots[i].Folder}.String(), Namespace: namespace, Snapshot: name,
		Folder: snapshots[i].Folder,
		// Version 0 was never committed.
		Version: snapshots[i].Version, Date: cmp.Or(snapshots[i].Committed, snapshots[i].Created),
	}, nil
}

// writeWhole leaves no part of a file that could pass for the whole, and a failure spares the one that was there.
// Without a name it keeps nothing.
func writeWhole(ctx context.Context, name string, write func(io.Writer) error) error {
	if name == "" {
		return write(io.Discard)
	}
	if target, err := filepath.EvalSymlinks(name); err == nil && !isDescriptor(name) {
		name = target
	}
	if old, err := os.Lstat(name); err == nil && old.Mode().IsRegular() {
		return replaceWhole(name, old.Mode(), write)
	}
	file, out, err := openOutput(ctx, name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	before, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if err = errors.Join(write(out), syncFile(file), file.Close()); err != nil {
		_ = os.Truncate(name, before.Size())
		return err
	}
	return syncOpened(os.Open(folderAbove(name)))
}

func replaceWhole(name string, mode os.FileMode, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(name), partialPrefix+"*"+partialSuffix)
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), name)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return err
	}
	return syncOpened(os.Open(folderAbove(name)))
}

func citedFiles(ctx context.Context, c *client.Client, cited *cite.Citation) iter.Seq2[cite.File, error] {
	return func(yield func(cite.File, error) bool) {
		snapshot := client.Address{Namespace: cited.Namespace, Ref: cited.Snapshot}
		if names.IsDayName(cited.Snapshot) {
			snapshot.Ref = names.VersionRef(cited.Version) // The day may be none that a ref can name.
		}
		for listed, err := range c.Files(ctx, snapshot, client.ListOptions{Recursive: true, Blocks: true, Limit: pageFiles}) {
			file := cite.File{Path: listed.Path, Size: listed.Size}
			for _, b := range listed.Blocks {
				file.Blocks = append(file.Blocks, cite.Block{SHA256: b.SHA256, Size: b.Size})
			}
			if !yield(file, err) {
				return
			}
		}
	}
}
