package background

import "time"

// A commit's sync passes through the disk's queue three times: with its bytes, with its inode, and for the flush. So each megabyte
// that others have put there costs it milliseconds, and the nodes that share a disk tend to have the same chores at the same time (journal 250).
const (
	// WriteBackBytes is how much to write between two calls of WriteBack.
	WriteBackBytes = 256 << 10

	diskRestFactor, longestDiskRest = 2, 20 * time.Millisecond
)

// File is the part of Pebble's vfs.File that starts writing, once what the last call started has arrived.
type File interface {
	SyncTo(bytes int64) (synced bool, err error)
}

// WriteBack waits until the disk has a file's first bytes, and then rests for longer than that took. So the busier the disk is,
// the less it is given. It makes nothing durable, but its error counts as that of a sync.
func WriteBack(file File, bytes int64) error {
	began := time.Now()
	synced, err := file.SyncTo(bytes)
	if err == nil && !synced && time.Since(began) < longestDiskRest {
		_, err = file.SyncTo(bytes)
	}
	if err == nil {
		time.Sleep(min(diskRestFactor*time.Since(began), longestDiskRest))
	}
	return err
}
