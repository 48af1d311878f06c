package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// usage adds up the files at a path.
type usage struct {
	Path  string `json:"path"`
	Files int    `json:"files"`
	Bytes int64  `json:"bytes"`
}

func (u *usage) add(file client.File) { u.Files, u.Bytes = u.Files+1, u.Bytes+file.Size }

type usageReport struct {
	usage
	Version uint64  `json:"version"`
	Folders []usage `json:"folders"`
}

func (a *app) duCommand() *cobra.Command {
	var history bool
	command := a.reading("du ADDRESS", "Add up the files of a folder, and of each folder in it", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			address, err := client.ParseAddress(args[0])
			if err != nil {
				return err
			}
			if history {
				return a.measureHistory(ctx, c, address)
			}
			r, err := measure(ctx, c, address)
			if err != nil {
				return err
			}
			return a.print(r, func(p page) {
				for _, u := range r.Folders {
					p.line("%10s\t%s\t%s", formatBytes(u.Bytes), count(u.Files, "file"), printable(u.Path))
				}
				p.line("%10s\t%s\tin all, at %s", formatBytes(r.Bytes), count(r.Files, "file"), cmp.Or(transactionOf(ctx, c, address), fmt.Sprint("version ", r.Version)))
			})
		})
	command.Flags().BoolVar(&history, "history", false, "add up instead the files that only older versions have, by what keeps them")
	return command
}

func measure(ctx context.Context, c *client.Client, address client.Address) (usageReport, error) {
	address, release := hold(ctx, c, address)
	defer release()
	address, err := c.Resolve(ctx, address)
	r := usageReport{usage: usage{Path: address.Path}, Folders: []usage{}}
	if err != nil {
		return r, err
	}
	if !isFolder(address.Path) {
		stat, err := c.Stat(ctx, address)
		r.add(stat.File)
		r.Version = stat.At
		return r, err
	}
	for page, err := range c.Pages(ctx, address, client.ListOptions{Recursive: true, Limit: pageFiles}) {
		if err != nil {
			return r, err
		}
		r.Version = page.At
		for _, file := range page.Files {
			r.addListed(file)
		}
	}
	if r.Files == 0 && r.Path != "" {
		return r, errs.New(errs.NotFound, "there is no file under %s", address)
	}
	return r, nil
}

// addListed relies on the order of a listing, in which the files of a folder come together.
func (r *usageReport) addListed(file client.File) {
	r.add(file)
	name, _, inFolder := strings.Cut(strings.TrimPrefix(file.Path, r.Path), "/")
	if !inFolder {
		return
	}
	if folder := r.Path + name + "/"; len(r.Folders) == 0 || r.Folders[len(r.Folders)-1].Path != folder {
		r.Folders = append(r.Folders, usage{Path: folder})
	}
	r.Folders[len(r.Folders)-1].add(file)
}
