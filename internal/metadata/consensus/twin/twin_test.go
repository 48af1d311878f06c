package twin

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// reopen returns the records that read, in order, and the files ready for the next.
func reopen(disk vfs.FS) (records []string, files *Files) {
	files = &Files{FS: disk, Stem: "/record"}
	for _, path := range files.Paths() {
		if body, err := files.Read(path); err == nil {
			records = append(records, string(body))
		}
	}
	slices.Sort(records)
	return records, files
}

func TestEachSaveReplacesTheOlderRecordAlsoAfterALossOfPower(t *testing.T) {
	for name, save := range map[string]func(*Files, []byte) error{"in place": (*Files).Save, "anew": (*Files).SaveAnew} {
		disk := vfs.NewCrashableMem()
		for _, record := range []string{"1", "2", "3"} {
			_, files := reopen(disk)
			must(t, save(files, []byte(record)))
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
		}
		if records, _ := reopen(disk); !slices.Equal(records, []string{"2", "3"}) {
			t.Errorf("saved %s, the files have %q", name, records)
		}
	}
}

func TestATornRecordIsRefusedAndIsTheNextToBeReplaced(t *testing.T) {
	disk := vfs.NewMem()
	_, files := reopen(disk)
	must(t, errors.Join(files.Save([]byte("1")), files.Save([]byte("2"))))
	newer := files.path(files.saves)
	f, err := disk.OpenReadWrite(newer, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt([]byte("x"), headerBytes)
	must(t, errors.Join(err, f.Close()))

	_, files = reopen(disk)
	if _, err := files.Read(newer); !errors.Is(err, errChecksum) {
		t.Errorf("the torn file gave %v", err)
	}
	must(t, files.Save([]byte("3")))
	if records, _ := reopen(disk); !slices.Equal(records, []string{"1", "3"}) {
		t.Errorf("the files have %q", records)
	}
}
