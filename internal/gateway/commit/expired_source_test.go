package commit

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestACopyFromARelativeRefOutlastsTheVersionThatThisNamed(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{KeepVersions: new(uint64(2))}, 0)
	data := random(100)
	r.put(Destination{}, "d/a", data)
	r.mustChange("", putOf("other"))
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	must(t, p.Add(copyOfFolder("d/", "~1", "e/"), nil))
	r.put(Destination{}, "d/a", random(100))
	r.eventually("version 1 has expired", func() bool { return r.describe().Oldest > 1 })
	_, err = p.Commit(nil)
	must(t, err)
	r.wantFile("e/a", data)
	p.Close()
	r.eventually("the version is let go", func() bool { return errs.Is(r.change("", copyOfFolder("d/", "v1", "f/")), errs.NotFound) })
}

func TestTheRelativeRefsOfOneCommitNeverCountFromDifferentHeads(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{KeepVersions: new(uint64(2))}, 0)
	overwrite := func(times int) {
		for range times {
			r.put(Destination{}, "d/a", random(100))
		}
	}
	overwrite(2)
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	must(t, p.Add(copyOfFolder("d/", "~0", "newer/"), nil))
	overwrite(2)
	r.eventually("version 1 has expired", func() bool { return r.describe().Oldest > 1 })
	if err := p.Add(copyOfFolder("d/", "~1", "older/"), nil); !errs.Is(err, errs.Unavailable) {
		t.Fatalf("beside version 2 as ~0, a copy from ~1 gives %v", err)
	}
	again, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer again.Close()
	must(t, again.Add(copyOfFolder("d/", "~0", "newer/"), nil))
	must(t, again.Add(copyOfFolder("d/", "~1", "older/"), nil))
	_, err = again.Commit(nil)
	must(t, err)
}

func TestACopyFromManyRelativeRefsOutlastsTheirVersions(t *testing.T) {
	t.Parallel()
	const refs = 17
	r := newRig(t, &varvepb.Settings{KeepVersions: new(uint64(refs + 1))}, 0)
	for range refs + 1 {
		r.put(Destination{}, "d/a", random(100))
	}
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	for back := 1; back <= refs; back++ {
		must(t, p.Add(copyOfFolder("d/", fmt.Sprint("~", back), fmt.Sprint("e", back, "/")), nil))
	}
	r.put(Destination{}, "other", random(100))
	r.eventually("version 1 has expired", func() bool { return r.describe().Oldest > 1 })
	_, err = p.Commit(nil)
	must(t, err)
	r.mustChange("", copyOfFolder("d/", fmt.Sprint("~", refs), "f/"))
}

func TestACopyFromARelativeRefThatCannotBeHeldIsRefusedForThatReason(t *testing.T) {
	t.Parallel()
	atLevel := uint32(level.Newest)
	if poison.On {
		atLevel = level.Two // It has forty times fewer places. The race detector would take minutes to fill the others.
	}
	r := newRigAt(t, atLevel, vfs.Default, &varvepb.Settings{KeepVersions: new(uint64(2))}, 0)
	r.put(Destination{}, "d/a", random(100))
	r.put(Destination{}, "d/a", random(100))
	var readers errgroup.Group
	for range 64 {
		readers.Go(func() (err error) {
			for err == nil {
				_, err = r.BeginTransaction(t.Context(), &varvepb.BeginTransactionRequest{Namespace: tiles, ReadOnly: true, TtlMs: 3600_000})
			}
			return err
		})
	}
	r.wantCode("the last hold", readers.Wait(), errs.Overloaded)
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	r.wantCode("the copy", p.Add(copyOfFolder("d/", "~1", "e/"), nil), errs.Overloaded)
}
