package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// questions are the two ways in which another node asks whether a store has a shard.
func questions() map[string]func(r *rig, serial int) (bool, error) {
	return map[string]func(r *rig, serial int) (bool, error){
		"an inventory check": func(r *rig, serial int) (bool, error) {
			lacking, err := r.client.Lacks(r.t.Context(), r.to, encodeName(nameOf(serial)))
			return len(lacking) == 0, err
		},
		"a listing": func(r *rig, serial int) (bool, error) {
			listed, err := r.client.List(r.t.Context(), r.to, nameOf(serial), 1)
			return len(listed) == 1 && listed[0].Name == nameOf(serial), err
		},
	}
}

func TestAStoreDoesNotSayThatItHasAShardWhichIsGoneEmptyOrZeros(t *testing.T) {
	t.Parallel()
	zeros := func(r *rig, path string, from int) {
		r.edit(path, func(b []byte) []byte { clear(b[from:]); return b })
	}
	for what, harm := range map[string]func(r *rig, path string, record, data int){
		"gone":  func(r *rig, path string, _, _ int) { must(r.t, r.config.FS.Remove(path)) },
		"empty": func(r *rig, path string, _, _ int) { r.edit(path, func([]byte) []byte { return nil }) },
		"cut": func(r *rig, path string, _, data int) {
			r.edit(path, func(b []byte) []byte { return b[:data+small-1] })
		},
		"zeros":                func(r *rig, path string, record, _ int) { zeros(r, path, record) },
		"zeros under a header": func(r *rig, path string, record, _ int) { zeros(r, path, record+headerBytes) },
	} {
		for how, ask := range questions() {
			t.Run(what+" in "+how, func(t *testing.T) {
				bothSizes(t, func(t *testing.T, size int) {
					r := newRig(t, vfs.NewMem())
					must(t, r.put(1, size))
					if has, err := ask(r, 1); !has || err != nil {
						t.Fatalf("of a sound shard it says %v, %v", has, err)
					}
					path, record, data := r.locate(1)
					harm(r, path, record, data)
					if has, err := ask(r, 1); has || err != nil {
						t.Fatalf("it says %v, %v", has, err)
					}
					r.wantFaults(1)
					must(t, errors.Join(r.put(2, small), r.read(2, small)))
				})
			})
		}
	}
}

func TestTheCollectorIsStillToldOfAShardThatIsEmpty(t *testing.T) {
	t.Parallel()
	r := newRig(t, vfs.NewMem())
	must(t, r.put(1, large))
	r.edit(r.store.disk.largePath(nameOf(1)), func([]byte) []byte { return nil })
	if listed, err := r.store.List(block.ShardName{}, 2); len(listed) != 1 || err != nil {
		t.Fatalf("the store lists %v and %v", listed, err)
	}
}

func TestAStoreThatCannotLookAtAShardSaysNothingOfIt(t *testing.T) {
	t.Parallel()
	for _, ask := range questions() {
		fs := newFaultFS()
		r := newRig(t, fs)
		must(t, r.put(1, small))
		fs.before(failing("open", segmentSuffix, syscall.EMFILE))
		_, err := ask(r, 1)
		wantCode(t, err, errs.Unavailable)
		r.wantFaults()
	}
}

func TestAVolumeThatIsAwayIsUnavailableAndLosesNothing(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		r := openRig(t, Config{FS: vfs.Default, Dir: t.TempDir() + "/store"})
		must(t, errors.Join(r.put(1, size), r.put(2, small)))
		must(t, r.config.FS.Rename(r.config.Dir, r.config.Dir+".away"))
		wantCode(t, r.read(1, size), errs.Unavailable)
		for _, ask := range questions() {
			_, err := ask(r, 1)
			wantCode(t, err, errs.Unavailable)
		}
		r.scrubPass()
		r.wantFaults()
		_ = r.tidy()
		must(t, r.config.FS.Rename(r.config.Dir+".away", r.config.Dir))
		must(t, errors.Join(r.tidy(), r.read(1, size), r.read(2, small)))
	})
}

func TestADeadStoreCallsNoShardAbsentOrDamaged(t *testing.T) {
	t.Parallel()
	bothSizes(t, func(t *testing.T, size int) {
		fs := newFaultFS()
		r := newRig(t, fs)
		must(t, r.put(1, size))
		r.store.disk.fail(syscall.EIO)
		must(t, r.read(1, size))
		wantCode(t, r.read(2, size), errs.Unavailable)
		fs.before(failing("read", "", syscall.EIO))
		wantCode(t, r.read(1, size), errs.Unavailable)
	})
}
