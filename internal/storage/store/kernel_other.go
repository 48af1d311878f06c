//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

func setDirect(vfs.File, bool) bool { return false }
func uncached(vfs.File, int64) bool { return false }
func liesInMemory(vfs.File) bool    { return false }
func sameFile(_, _ any) bool        { return false }
func linkedElsewhere(any) bool      { return false }
