package node

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WithStandIns is what a node lays over the operating system's files.
func WithStandIns(files vfs.FS, dir string) vfs.FS {
	return withStandIns(files, dir, slog.New(slog.DiscardHandler))
}
