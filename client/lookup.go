package client

import (
	"context"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// mayBeFolder reports whether an address that lacks a final slash has room for one.
func (a Address) mayBeFolder() bool {
	return a.Path != "" && !strings.HasSuffix(a.Path, "/") && len(a.Path) < names.MaxPathBytes
}

// covers reports whether a path is the address's own, or lies in the folder of that name.
func (a Address) covers(path string) bool {
	return a.Path == "" || path == a.Path || strings.HasPrefix(path, strings.TrimSuffix(a.Path, "/")+"/")
}

// Resolve says what an address without a final slash stands for: the folder of that name if it holds
// anything, and else the address as it is. The answer is pinned to the version that it is true of.
func (c *Client) Resolve(ctx context.Context, address Address) (Address, error) {
	if !address.mayBeFolder() {
		return address, nil
	}
	for page, err := range c.Pages(ctx, address.WithPath(address.Path+"/"), ListOptions{Recursive: true, Limit: 1}) {
		if err != nil {
			return address, err
		}
		if address = address.Pin(page.At); len(page.Files) > 0 {
			return address.WithPath(address.Path + "/"), nil
		}
	}
	return address, nil
}

// checkExists is NotFound unless one of the addresses, which share a path, is a file, a folder or a whole namespace.
// It keeps a mistyped path from passing for one that has not changed.
func (c *Client) checkExists(ctx context.Context, addresses ...Address) error {
	for _, address := range addresses {
		found, err := c.Resolve(ctx, address)
		if err != nil || address.Path == "" || found.Path != address.Path {
			return err
		}
		for first, err := range c.Files(ctx, found, ListOptions{Recursive: true, Limit: 1}) {
			if err != nil || address.covers(first.Path) {
				return err
			}
			break
		}
	}
	return errs.New(NotFound, "there is nothing at %s", addresses[0])
}
