package rig

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// open returns a disk with a file of four bytes in each of two folders.
func open(t *testing.T) (disk *FS, inStore, inMeta vfs.File) {
	disk = NewFS(vfs.NewMem(), 1)
	create := func(folder string) vfs.File {
		_ = disk.MkdirAll(folder, 0o700)
		file, err := disk.OpenReadWrite(folder+"/file", vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.Write([]byte("1234"))
		}
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	return disk, create("n1/store"), create("n1/meta")
}

func TestAFullDiskRefusesOnlyWhatNeedsRoom(t *testing.T) {
	disk, file, _ := open(t)
	disk.Set(Disk{Full: true})
	_, appended := file.Write([]byte("5"))
	_, created := disk.Create("n1/store/new", vfs.WriteCategoryUnspecified)
	if !errors.Is(appended, syscall.ENOSPC) || !errors.Is(created, syscall.ENOSPC) {
		t.Errorf("an append ended with %v, and a new file with %v", appended, created)
	}
	if _, err := file.WriteAt([]byte("ab"), 2); errors.Join(err, file.Sync(), disk.Remove("n1/meta/file")) != nil {
		t.Error("what needs no room was refused")
	}
}

func TestFailuresKeepToTheirFolderAndEndWhenTheDiskIsSetAnew(t *testing.T) {
	disk, inStore, inMeta := open(t)
	calls := func(file vfs.File) []error {
		_, read := file.ReadAt(make([]byte, 1), 0)
		_, written := file.WriteAt([]byte("x"), 0)
		return []error{read, written, file.Sync(), file.SyncData()}
	}
	disk.Set(Disk{Folder: "meta", FailSyncs: 1, FailWrites: 1, FailReads: 1})
	for i, err := range calls(inMeta) {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("call %d ended with %v", i, err)
		}
	}
	elsewhere := calls(inStore)
	disk.Set(Disk{})
	if err := errors.Join(append(elsewhere, calls(inMeta)...)...); err != nil {
		t.Error(err)
	}
}

func TestAHungCallEndsWithTheHangAndASlowOneByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, file, _ := open(t)
		disk.Set(Disk{Hung: true})
		time.AfterFunc(time.Hour, func() { disk.Set(Disk{Slow: time.Second}) })
		began := time.Now()
		if err := file.Sync(); err != nil || time.Since(began) <= time.Hour || time.Since(began) > time.Hour+time.Second {
			t.Fatalf("the sync ended with %v after %v", err, time.Since(began))
		}
	})
}

func TestASlowSyncHoldsUpNoWriteAndEndsWhenTheDiskIsSetAnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := NewFS(vfs.NewMem(), 1)
		disk.Set(Disk{SlowSync: time.Minute})
		file, err := disk.Create("file", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		time.AfterFunc(90*time.Second, func() { disk.Set(Disk{}) })
		_, err = file.Write([]byte("x"))
		if err = errors.Join(err, file.Sync()); err != nil || time.Since(began) != time.Minute {
			t.Fatalf("a write and a sync took %v: %v", time.Since(began), err)
		}
		if err := file.Sync(); err != nil || time.Since(began) != 90*time.Second {
			t.Fatalf("the second sync ended after %v: %v", time.Since(began), err)
		}
	})
}
