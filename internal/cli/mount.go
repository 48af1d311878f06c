package cli

import (
	"context"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/mount"
)

const defaultCacheBytes = 10 << 30

// mounted is printed once programs can read the folder.
type mounted struct {
	Version uint64 `json:"version"`
	Dir     string `json:"dir"`
}

func (a *app) mountCommand() *cobra.Command {
	var cacheDir string
	var cacheBytes *int64
	command := a.reading("mount ADDRESS DIR", "Show one version as a read-only folder, until Ctrl-C", 2,
		func(ctx context.Context, c *client.Client, args []string) error {
			config, err := a.mountConfig(args[0], cacheDir, cacheBytes)
			if err != nil {
				return err
			}
			config.Client, config.Dir = c, args[1]
			return a.serveMount(ctx, config)
		})
	command.Long = `Show a version, a snapshot or one of their folders as a read-only folder of this machine, until Ctrl-C or until it is unmounted.
It stays at that version, and keeps it from expiring. Files are fetched as they are read, and every byte is checked on this machine.
A read that fails is an I/O error, whose cause is printed here. It needs FUSE, and either root or the program fusermount3.`
	command.Flags().StringVar(&cacheDir, "cache", "", "`DIR` that keeps what has been read, for this mount and later ones (default: varve in the user's cache folder)")
	command.Flags().Var(optionalFlag("SIZE", &cacheBytes, parseSize), "cache-size", "the most that the cache keeps, or 0 for none (default 10GiB)")
	return command
}

func (a *app) mountConfig(address, cacheDir string, cacheBytes *int64) (mount.Config, error) {
	config := mount.Config{
		CacheDir: cacheDir, CacheBytes: defaultCacheBytes, Author: authorOr("") + " (mount)",
		Attributes: modeAndTime, Rename: renamedFiles, Log: log.New(a.stderr, "", log.LstdFlags),
	}
	folder, err := client.ParseAddress(address)
	if err != nil {
		return config, err
	}
	config.Folder = asFolder(folder)
	if cacheBytes != nil {
		config.CacheBytes = *cacheBytes
	}
	if cacheDir == "" {
		own, err := os.UserCacheDir()
		if err != nil && config.CacheBytes > 0 {
			return config, invalid("there is no place for the cache (%v); give one with --cache", err)
		}
		config.CacheDir = filepath.Join(own, "varve")
	}
	return config, names.CheckFolder(config.Folder.Path)
}

func (a *app) serveMount(ctx context.Context, config mount.Config) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if !signal.Ignored(syscall.SIGHUP) {
		// A terminal that closes would otherwise leave the folder mounted, with nobody to serve it.
		var release func()
		ctx, release = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer release()
	}
	m, err := mount.Start(ctx, config)
	if err != nil {
		return err
	}
	printErr := a.print(mounted{m.Version, config.Dir}, func(p page) {
		p.line("%s shows version %d of %s; Ctrl-C unmounts it", config.Dir, m.Version, config.Folder.Namespace)
	})
	if printErr != nil {
		stop()
	}
	if err := m.Wait(); err != nil {
		return err
	}
	return printErr
}

// modeAndTime are those that a download gives a file, before the umask.
func modeAndTime(metadata map[string]string) (fs.FileMode, time.Time) {
	a := attributesIn(metadata)
	switch a.kind {
	case kindLink:
		return fs.ModeSymlink | fs.ModePerm, a.modified
	case kindExecutable:
		return fs.ModePerm, a.modified
	}
	return 0o666, a.modified
}

// renamedFiles returns, by their paths, the files of a listing that a download saves under others.
func renamedFiles(paths []string) map[string]string {
	renamed := map[string]string{}
	files := layout{place: func(path, local string) {
		if local != path {
			renamed[path] = local
		}
	}}
	for _, path := range paths {
		files.add(path)
	}
	files.finish()
	return renamed
}
