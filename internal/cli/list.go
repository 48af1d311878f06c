package cli

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func (a *app) lsCommand() *cobra.Command {
	var recursive bool
	command := a.reading("ls [-r] ADDRESS", "List files, all at one version", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			address, err := client.ParseAddress(args[0])
			if err != nil {
				return err
			}
			files, err := list(ctx, c, address, recursive)
			if err != nil {
				return err
			}
			return a.print(files, func(p page) {
				for _, f := range files {
					if f.IsFolder() {
						p.line("%10s\t\t\t%s", "folder", printable(f.Path))
					} else {
						p.line("%10s\t%s\t%s\t%s", formatBytes(f.Size), formatVersion(f.Version), formatTime(f.Modified), printable(f.Path))
					}
				}
			})
		})
	command.Long = "List the folder that ADDRESS names, or else the file. If there is neither, it is not_found."
	command.Flags().BoolVarP(&recursive, "recursive", "r", false, "list every file, instead of folders")
	return command
}

// list gathers the whole listing first, so that a part of one is never printed as if it were all.
func list(ctx context.Context, c *client.Client, address client.Address, recursive bool) ([]client.File, error) {
	address, release := hold(ctx, c, address)
	defer release()
	address, err := c.Resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	files := []client.File{}
	for file, err := range c.Files(ctx, address, client.ListOptions{Recursive: recursive, Limit: pageFiles}) {
		if err != nil {
			return nil, err
		}
		if isFolder(address.Path) || file.Path == address.Path {
			files = append(files, file)
		}
		if !isFolder(address.Path) {
			break // The file sorts before all other paths that start with it.
		}
	}
	if len(files) == 0 && address.Path != "" {
		return nil, errs.New(errs.NotFound, "there is nothing at %s", address)
	}
	return files, nil
}

// formatVersion marks what a transaction has written itself, which has no version yet.
func formatVersion(version uint64) string {
	if version == 0 {
		return "pending"
	}
	return client.VersionRef(version)
}

func (a *app) statCommand() *cobra.Command {
	return a.reading("stat ADDRESS", "Describe a file, and where its blocks are", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			file, err := parseFile(args[0])
			if err != nil {
				return err
			}
			stat, err := c.Stat(ctx, file)
			if err != nil {
				return err
			}
			return a.print(stat, func(p page) { describeFile(p, stat) })
		})
}

func describeFile(p page, stat client.Stat) {
	p.line("path\t%s", printable(stat.Path))
	p.line("size\t%s (%d bytes)", formatBytes(stat.Size), stat.Size)
	if stat.Version == 0 {
		p.line("version\tnot yet committed")
	} else {
		p.line("version\t%d, made %s", stat.Version, formatTime(stat.Modified))
	}
	if stat.ContentType != "" {
		p.line("type\t%s", printable(stat.ContentType))
	}
	for _, key := range slices.Sorted(maps.Keys(stat.Metadata)) {
		p.line("meta\t%s=%s", printable(key), printable(stat.Metadata[key]))
	}
	if len(stat.Blocks) > 0 {
		p.line("\nBLOCK\tSIZE\tPROTECTION\tNODES")
	}
	for _, b := range stat.Blocks {
		p.line("%.16s\t%s\t%s\t%s", b.SHA256, formatBytes(b.Size), b.Protection, strings.Join(b.Nodes, " "))
	}
}
