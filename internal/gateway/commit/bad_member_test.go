package commit

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// badMember is a write that fails, or whose client does, in a namespace with the file "source" and the snapshot "paper".
type badMember struct {
	change *varvepb.Change
	// meanwhile happens once all have joined the batch.
	meanwhile func(r *rig, source []byte, leave func())
	code      string
}

func badMembers() map[string]badMember {
	copyFrom := func(ref, path string) *varvepb.Change {
		return &varvepb.Change{Path: "bad", Op: &varvepb.Change_Copy{Copy: &varvepb.Copy{FromRef: ref, From: path}}}
	}
	ifVersion := func(version uint64, change *varvepb.Change) *varvepb.Change {
		change.IfVersion = &version
		return change
	}
	deleting := func(path string) *varvepb.Change {
		return &varvepb.Change{Path: path, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}
	}
	removeSnapshot := func(r *rig, _ []byte, _ func()) {
		r.runNotaries()
		_, err := r.DeleteSnapshot(r.t.Context(), &varvepb.DeleteSnapshotRequest{Namespace: tiles, Name: "paper"})
		must(r.t, err)
	}
	// After this the stores' word on the sources is too old, and they are asked again.
	const late = 300 * time.Millisecond
	return map[string]badMember{
		"a put's condition fails":     {change: ifVersion(99, putOf("bad")), code: errs.Conflict},
		"a copy's condition fails":    {change: ifVersion(99, copyFrom("", "source")), code: errs.Conflict},
		"a deleted path is not there": {change: deleting("absent"), code: errs.NotFound},
		"its client leaves":           {change: putOf("bad"), meanwhile: func(_ *rig, _ []byte, leave func()) { leave() }},
		"its snapshot is removed":     {change: copyFrom("paper", "source"), meanwhile: removeSnapshot, code: errs.NotFound},
		"its snapshot is removed, and the batch is late": {
			change: copyFrom("paper", "source"), code: errs.NotFound,
			meanwhile: func(r *rig, _ []byte, _ func()) { removeSnapshot(r, nil, nil); time.Sleep(late) },
		},
		"its source is lost, and the batch is late": {
			change: copyFrom("", "source"), code: errs.Damaged,
			meanwhile: func(r *rig, source []byte, _ func()) { r.removeCopies(source); time.Sleep(late) },
		},
	}
}

func (r *rig) beginMember(ctx context.Context, change *varvepb.Change) *smallPublish {
	if change.GetPut() != nil {
		return r.beginSmall(ctx, change, 100)
	}
	p, err := r.Begin(ctx, Destination{Namespace: tiles}, 0)
	must(r.t, err)
	r.t.Cleanup(p.Close)
	must(r.t, p.Add(change, nil))
	return &smallPublish{Publish: p, path: change.Path}
}

func TestABadMemberOfABatchFailsAlone(t *testing.T) {
	t.Parallel()
	for name, bad := range badMembers() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, source := newCopiesRig(t), random(wholeBlock)
			r.put(Destination{}, "source", source)
			_, err := r.CreateSnapshot(t.Context(), &varvepb.CreateSnapshotRequest{Namespace: tiles, Name: "paper"})
			must(t, err)
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			before, member, after := r.beginMember(t.Context(), putOf("before")), r.beginMember(ctx, bad.change), r.beginMember(t.Context(), putOf("after"))
			r.inOneBatch([]*smallPublish{before, member, after}, func() {
				if bad.meanwhile != nil {
					bad.meanwhile(r, source, leave)
				}
			})
			r.wantCode("the bad member", member.err, bad.code)
			for _, good := range []*smallPublish{before, after} {
				must(t, good.err)
				r.wantFile(good.path, good.data)
			}
		})
	}
}
