// Package bind ties a request to the namespace and the version that it means, and asks that namespace for it.
// Reads and commits both begin here.
//
// A name can be given again, and this node's map may be old. So only the root may say that there is no such namespace, and
// work that began in one namespace never goes on in its successor (same.go, rest.go). A query is fresh, unless it names
// a fixed version, which replicas can vouch for (vouched.go), and serve without a leader (fixed.go).
package bind

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Namespaces finds a cluster's namespaces by name, and asks them.
type Namespaces struct {
	// deleted has the IDs of the tombstones that the root's rows have seconded.
	deleted sync.Map

	maps *cluster.Cache
	meta *route.Client
	// count is told of each request that finds its namespace in the map.
	count func(namespace uint64)
	// holdLife is how long a transaction of the gateway's own outlives it.
	holdLife time.Duration
	// outages has an outage for the ID of each namespace that was last found without a leader.
	outages  sync.Map
	shared   sharedQueries
	branches knownBranches
}

// New finds namespaces by a node's map, and has `count` count their requests. What it holds outlives the node by holdLife.
func New(maps *cluster.Cache, meta *route.Client, holdLife time.Duration, count func(namespace uint64)) *Namespaces {
	n := &Namespaces{maps: maps, meta: meta, count: count, holdLife: holdLife}
	n.shared.strain = meta.Strain
	n.shared.sendHeld = func() { meta.Together(func() { n.SendQueries(0) }) }
	return n
}

// Lookup finds a namespace in this node's map. Only the root can say that there is none.
func (n *Namespaces) Lookup(ctx context.Context, name string) (*clusterpb.Namespace, error) {
	if ns := n.maps.Map().Namespace(name); ns != nil {
		n.count(ns.Id)
		return n.KeepTo(ctx, ns)
	}
	ns, err := n.LookupFresh(ctx, name)
	if err != nil {
		return nil, err
	}
	return n.KeepTo(ctx, ns)
}

// LookupFresh finds a namespace in the root's map.
func (n *Namespaces) LookupFresh(ctx context.Context, name string) (*clusterpb.Namespace, error) {
	if err := names.CheckNamespace(name); err != nil {
		return nil, err
	}
	if _, err := n.meta.Refresh(ctx); err != nil {
		return nil, err
	}
	if ns := n.maps.Map().Namespace(name); ns != nil {
		return ns, route.Permitted(ctx)
	}
	if n.isWronglyEntombed(ctx, name) {
		return nil, errs.New(errs.Unavailable, "this node's map has the namespace %q as deleted, and the root's replicas do not", name)
	}
	return nil, errs.New(errs.NotFound, "there is no namespace %q", name)
}

// CheckSuccessor looks behind a namespace's word that it is deleted: its name may have a new owner
// that this node has not heard of.
func (n *Namespaces) CheckSuccessor(ctx context.Context, ns *clusterpb.Namespace, err error) error {
	if e := errs.From(err, errs.Unavailable); e.GetCode() != errs.NotFound || !e.StaleRequest {
		return err
	}
	now, lookupErr := n.LookupFresh(ctx, ns.Name)
	switch {
	case lookupErr != nil:
		return lookupErr
	case now.Id != ns.Id:
		return ErrRecreated(ns.Name)
	}
	return err
}

// ErrRecreated is for a request that was made for an earlier owner of a name.
func ErrRecreated(name string) error {
	err := errs.New(errs.Unavailable, "the namespace %q has been deleted and created anew; nothing was applied", name)
	err.StaleRequest = true
	return err
}

// Resolve makes a bound ref one that the namespace's log knows, unless it is another namespace's.
// Every ref of a client's comes by here, so a date is checked too.
func (n *Namespaces) Resolve(ctx context.Context, ns *clusterpb.Namespace, ref *string) (err error) {
	plain, id := names.Unbind(*ref)
	if id == 0 {
		return n.checkDate(ctx, ns, ref)
	} else if id == ns.Id {
		*ref = plain
		return nil
	}
	// Either the caller or this node is behind.
	if ns, err = n.LookupFresh(ctx, ns.Name); err != nil {
		return err
	} else if ns.Id == id {
		return ErrRecreated(ns.Name)
	}
	return errSucceeded(ns.Name)
}
