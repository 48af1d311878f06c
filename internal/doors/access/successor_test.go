package access

import (
	"context"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// racedRoot is the root's real machine, with the key "lab" and the namespace tiles. That name changes hands just before the root's nth call.
type racedRoot struct {
	*Guard
	t         *testing.T
	db        *tables.DB
	machine   *cluster.Machine
	id        uint64
	callsLeft int
}

func newRacedRoot(t *testing.T, nth int) *racedRoot {
	authority, err := trust.NewAuthority(trust.NewToken())
	wantCode(t, err, "")
	r := &racedRoot{t: t, id: 1 << 40, callsLeft: nth}
	r.Guard = New(authority, cluster.NewCache(), r)
	r.db, err = tables.Open(tables.Options{FS: vfs.NewMem(), Dir: "tables"})
	wantCode(t, err, "")
	t.Cleanup(func() { _ = r.db.Close() })
	batch := r.db.Batch(cluster.RootGroup)
	defer batch.Close()
	cluster.Seed(batch, "c", cluster.FirstNode(&clusterpb.Node{Name: "n1", DiskId: "d", Meta: true}))
	r.machine, err = cluster.Open(&batch.Reader)
	wantCode(t, err, "")
	wantCode(t, batch.Commit(), "")
	wantCode(t, r.apply(&clusterpb.Command{Op: &clusterpb.Command_PutKey{PutKey: &clusterpb.Key{AccessKey: "K", Name: "lab"}}}), "")
	r.create()
	return r
}

func (r *racedRoot) apply(command *clusterpb.Command) error {
	encoded, _ := command.MarshalVT()
	batch := r.db.Batch(cluster.RootGroup)
	defer batch.Close()
	result := r.machine.Apply(batch, 0, encoded).(*clusterpb.Result)
	wantCode(r.t, batch.Commit(), "")
	if r.maps.Merge(r.machine.Map().Since(r.maps.Map().Epoch())); result.Error != nil {
		return result.Error
	}
	return nil
}

func (r *racedRoot) create() {
	r.id++
	wantCode(r.t, r.apply(&clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: &clusterpb.CreateNamespace{Id: r.id, Name: "tiles", Reuse: true}}}), "")
}

func (r *racedRoot) called() {
	if r.callsLeft--; r.callsLeft == 0 {
		deletion := &clusterpb.DeleteNamespace{Id: r.id, Tombstone: &clusterpb.Tombstone{SealIndex: 1}}
		wantCode(r.t, r.apply(&clusterpb.Command{Op: &clusterpb.Command_DeleteNamespace{DeleteNamespace: deletion}}), "")
		r.create()
	}
}

func (r *racedRoot) Refresh(context.Context) (uint32, error) {
	r.called()
	return 1, nil
}

func (r *racedRoot) Root(_ context.Context, command *clusterpb.Command) (*clusterpb.Result, error) {
	r.called()
	return &clusterpb.Result{}, r.apply(command)
}

func (r *racedRoot) wantNoRights() {
	r.t.Helper()
	for _, key := range r.maps.Map().Keys() {
		if len(key.Grants) > 0 {
			r.t.Fatalf("%s has a right in the successor", key.Name)
		}
	}
}

// orders each give a right in tiles.
var orders = map[string]func(ctx context.Context, g *Guard, seen uint64) error{
	"SetPublic": func(ctx context.Context, g *Guard, seen uint64) error {
		_, err := g.SetPublic(ctx, &varvepb.SetPublicRequest{Namespace: "tiles", Public: true, SeenEpoch: &seen})
		return err
	},
	"UpdateKey": func(ctx context.Context, g *Guard, seen uint64) error {
		_, err := g.UpdateKey(ctx, &varvepb.UpdateKeyRequest{Name: "lab", Grants: writerOf("tiles").Grants, SeenEpoch: &seen})
		return err
	},
	"CreateKey": func(ctx context.Context, g *Guard, _ uint64) error {
		_, err := g.CreateKey(ctx, &varvepb.CreateKeyRequest{Name: "new", Grants: writerOf("tiles").Grants})
		return err
	},
}

// The seen_epoch is one that holds nothing back.
func TestARightThatIsMeantForOneNamespaceIsNotGivenInItsSuccessor(t *testing.T) {
	for name, order := range orders {
		for nth, moment := range []string{"never", "before the look at the map", "before the command"} {
			t.Run(name+" "+moment, func(t *testing.T) {
				r := newRacedRoot(t, nth)
				err := order(bind.WithSame(t.Context(), &bind.Same{IDs: map[string]uint64{"tiles": r.id}}), r.Guard, math.MaxUint64)
				if nth == 0 {
					wantCode(t, err, "")
					return
				}
				r.wantNoRights()
				wantCode(t, err, errs.NotFound)
			})
		}
	}
}

func TestALateOrderGivesNoRightInASuccessorUntilItIsGivenAnew(t *testing.T) {
	for _, name := range []string{"SetPublic", "UpdateKey"} {
		for nth := 1; nth <= 2; nth++ {
			r := newRacedRoot(t, nth)
			err := orders[name](t.Context(), r.Guard, r.maps.Map().Epoch())
			r.wantNoRights()
			wantCode(t, err, errs.Conflict)
			wantCode(t, orders[name](t.Context(), r.Guard, errs.From(err, "").Head), "")
		}
	}
	r := newRacedRoot(t, 2)
	wantCode(t, orders["CreateKey"](t.Context(), r.Guard, 0), "")
}

// The caller's right ends with the deletion, which comes just after it has been checked.
func TestTheOwnerOfADeletedNamespaceCannotMakeItsSuccessorPublic(t *testing.T) {
	r := newRacedRoot(t, 2)
	owned := r.id
	ctx := route.WithPermit(t.Context(), func() error {
		defer r.called()
		if r.id != owned {
			return errs.New(errs.Denied, "it is another's")
		}
		return nil
	})
	err := orders["SetPublic"](ctx, r.Guard, math.MaxUint64)
	if r.wantNoRights(); err == nil {
		t.Fatal("it has succeeded")
	}
}
