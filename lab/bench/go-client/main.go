// Command go-client is the Go library's column in `make bench`. It reads one operation from each line of its input, as a JSON
// list of a name and arguments, and answers each with a line of JSON.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
)

const filesPerRead, readsAtOnce = 256, 8

func main() {
	if err := serve(context.Background()); !errors.Is(err, io.EOF) {
		log.Fatal(err)
	}
}

func serve(ctx context.Context) error {
	config, err := client.LoadConfig(os.Getenv("VARVE_CONFIG"))
	if err != nil {
		return err
	}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	for in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); ; {
		var words [4]string
		if err := in.Decode(&words); err != nil {
			return err
		}
		at, err := client.ParseAddress(client.Scheme + words[1])
		if err != nil {
			return err
		}
		answer, err := run(ctx, c, words[0], at, words[2], words[3])
		if err = errors.Join(err, out.Encode([]any{answer, err != nil})); err != nil {
			return err
		}
	}
}

func run(ctx context.Context, c *client.Client, operation string, at client.Address, first, second string) (any, error) {
	publish := func(changes ...client.Change) (any, error) {
		return c.Publish(ctx, at.Namespace, changes, client.PublishOptions{})
	}
	change := func(change client.Change) (any, error) {
		if strings.HasSuffix(at.Path, "/") {
			change = change.Recursive()
		}
		return publish(change)
	}
	switch operation {
	case "upload":
		puts, err := putsOf(first, at.Path)
		if err != nil {
			return nil, err
		}
		return publish(puts...)
	case "get":
		return nil, get(ctx, c, at, first)
	case "download":
		return nil, download(ctx, c, at, first)
	case "read":
		offset, _ := strconv.ParseInt(first, 10, 64)
		length, _ := strconv.ParseInt(second, 10, 64)
		data, _, err := c.Read(ctx, at, client.ReadOptions{Offset: offset, Length: length})
		return data, err
	case "size":
		stat, err := c.Stat(ctx, at)
		return stat.Size, err
	case "list":
		return list(ctx, c, at)
	case "copy":
		return change(client.Copy(at.Path, first))
	case "move":
		return change(client.Move(at.Path, first))
	case "delete":
		return change(client.Delete(at.Path))
	case "snapshot":
		return c.CreateSnapshot(ctx, at.Namespace, "", first)
	}
	return nil, fmt.Errorf("there is no operation %q", operation)
}

// putsOf takes a file, or all that is in a folder.
func putsOf(local, to string) (puts []client.Change, err error) {
	err = filepath.Walk(local, func(name string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			source := client.Opener(info.Size(), func() (io.ReadCloser, error) { return os.Open(name) })
			puts = append(puts, client.Put(to+strings.TrimPrefix(name[len(local):], "/"), source))
		}
		return err
	})
	return puts, err
}

func get(ctx context.Context, c *client.Client, file client.Address, local string) error {
	out, err := os.Create(local)
	if err != nil {
		return err
	}
	_, err = c.Download(ctx, file, out)
	return errors.Join(err, out.Close())
}

func list(ctx context.Context, c *client.Client, folder client.Address) (paths []string, err error) {
	for file, err := range c.Files(ctx, folder, client.ListOptions{Recursive: true, Limit: 10_000}) {
		if err != nil {
			return nil, err
		}
		paths = append(paths, file.Path)
	}
	return paths, nil
}

func download(ctx context.Context, c *client.Client, folder client.Address, local string) error {
	paths, err := list(ctx, c, folder)
	var group errgroup.Group
	group.SetLimit(readsAtOnce)
	for some := range slices.Chunk(paths, filesPerRead) {
		group.Go(func() error {
			contents, err := c.ReadFiles(ctx, folder, some)
			for _, content := range contents {
				name := filepath.Join(local, strings.TrimPrefix(content.Path, folder.Path))
				err = errors.Join(err, content.Err, os.MkdirAll(filepath.Dir(name), 0o700), os.WriteFile(name, content.Data, 0o600))
			}
			return err
		})
	}
	return errors.Join(err, group.Wait())
}
