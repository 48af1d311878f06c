package store

import (
	"bytes"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOneReadVerifiesNeighboursAndBlamesOnlyTheCorrupt(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	r := newRig(t, fs)
	var names []byte
	for serial := range 10 {
		must(t, r.put(serial, 5000))
		names = nameOf(serial).Append(names)
	}
	path, _, data := r.locate(4)
	r.flip(path, data+4999)
	var reads atomic.Int32
	fs.before(func(o op) error {
		if o.is("read", segmentSuffix) {
			reads.Add(1)
		}
		return nil
	})
	unsound, err := r.client.Unsound(t.Context(), r.to, names, nil)
	if err != nil || !bytes.Equal(unsound, encodeName(nameOf(4))) || reads.Load() != 1 {
		t.Fatalf("it blames %x after %d reads (%v)", unsound, reads.Load(), err)
	}
}

func TestAVerifierMissesASegmentThatHasGoneThoughReadersHaveItOpen(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		r := openRig(t, Config{FS: vfs.Default, Dir: t.TempDir()})
		must(t, r.put(0, small))
		must(t, r.read(0, small))
		if lacking, err := r.lacks(nameOf(0)); lacking || err != nil {
			t.Fatalf("it is lacking at first (%v)", err)
		}
		path, _, _ := r.locate(0)
		if must(t, os.Remove(path)); replaced {
			must(t, os.WriteFile(path, make([]byte, minSegmentBytes), 0o600))
		}
		if lacking, err := r.lacks(nameOf(0)); !lacking {
			t.Fatalf("it is not missed (%v)", err)
		}
	}
}
