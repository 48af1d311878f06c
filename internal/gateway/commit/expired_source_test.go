package commit

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestACopyFromARelativeRefOutlastsTheVersionThatThisNamed(t *testing.T) {
	t.Parallel()
	r := newRig(t, &varvepb.Settings{KeepVersions: new(uint64(2))}, 0)
	r.put(Destination{}, "d/a", random(100))
	r.mustChange("", putOf("other"))
	p, err := r.Begin(t.Context(), Destination{Namespace: tiles}, 0)
	must(t, err)
	defer p.Close()
	must(t, p.Add(copyOfFolder("d/", "~1", "e/"), nil))
	r.put(Destination{}, "other", random(100))
	r.eventually("version 1 has expired", func() bool { return r.describe().Oldest > 1 })
	_, err = p.Commit(nil)
	knownbug.Expect(t, "moving-ref-expires", errs.Is(err, errs.NotFound), "a copy from ~1 is not_found, though ~1 has had its source at every moment")
	r.mustChange("", copyOfFolder("d/", "~1", "e/"))
}
