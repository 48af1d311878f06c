package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

const firstRetry = 20 * time.Millisecond

// NewIdentity returns the identity of a blank disk.
func NewIdentity() *membershippb.Identity { return &membershippb.Identity{DiskId: randomID()} }

// RolledBack says that a directory must not go on as the incarnation that it was, and can become the next (rule 8).
type RolledBack struct {
	Reason string
	// Sponsor is the address of the member that said so, or "". An old map may know of none.
	Sponsor string
}

func (u RolledBack) Error() string { return u.Reason }

// ErrReinstated ends the join of a directory that seems old, and is needed as the incarnation that it was.
var ErrReinstated = errors.New("this disk seems old, but a group has nothing newer")

func randomID() string {
	id := make([]byte, 16)
	_, _ = rand.Read(id) // It never fails.
	return hex.EncodeToString(id)
}

// Newcomer makes a blank node a member, by one of Join and Found. It also speaks for a node until its Member runs.
type Newcomer struct {
	config   Config
	describe func() *clusterpb.Node
	name     string
	greeter  *Greeter
	// admitted is closed once the identity on disk is a member's.
	admitted chan struct{}

	mu       sync.Mutex
	identity *membershippb.Identity
	founding bool
	// sighting says how this node knows that a cluster exists which it may belong to.
	sighting string
	// caller is the address of the last member that called this node.
	caller string
	// obstacle is why the last join failed.
	obstacle string
	// recalled says that a recovery has asked for the directory as it was.
	recalled bool
	// recalling counts the calls of RecallIfLast. Others hear of it, so that of two nodes that are asked at once at most one goes on.
	recalling atomic.Int32
}

// NewNewcomer starts from a saved identity, blank or not. `describe` gives the record that the node asks for.
func NewNewcomer(config Config, identity *membershippb.Identity, describe func() *clusterpb.Node) *Newcomer {
	n := &Newcomer{
		config: config, describe: describe, name: describe().Name, greeter: NewGreeter(config.Dial),
		admitted: make(chan struct{}), identity: identity,
	}
	if identity.ClusterId != "" {
		close(n.admitted)
	} else if identity.Former != nil {
		n.sighting = "its directory has been a member's"
	}
	return n
}

// Identity returns the node's identity as it is now.
func (n *Newcomer) Identity() *membershippb.Identity {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.identity.CloneVT()
}

// Obstacle says why the node's last attempt to join a cluster failed, or returns "" if none has.
func (n *Newcomer) Obstacle() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.obstacle
}

// ServeHTTP serves all of /peer/. It answers greetings, turns the rest away, and remembers a call from any cluster.
func (n *Newcomer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != GreetPath {
		if clusterID, ok := transport.Greeting(r); ok {
			n.sight("members of cluster %.64s have been calling it", clusterID)
			n.mu.Lock()
			n.caller = transport.CallerAddress(r)
			n.mu.Unlock()
		}
		w.Header().Set("Connection", "close")
		http.Error(w, "this node is not serving yet", http.StatusServiceUnavailable)
		return
	}
	greeting := &membershippb.Greeting{}
	answer(w, r, greeting, func() (message, error) {
		if greeting.ClusterId != "" {
			n.sight("members of cluster %.64s have been calling it", greeting.ClusterId)
		}
		former := n.Identity().Former
		recalled := former.GetNode() != nil && former.ClusterId == greeting.ClusterId && n.name == greeting.Name && former.Node.Incarnation == greeting.RecalledIncarnation
		n.mu.Lock()
		defer n.mu.Unlock()
		n.recalled = n.recalled || recalled
		return &membershippb.Standing{
			ClusterId: n.identity.ClusterId, DiskId: n.identity.DiskId, Founding: n.founding, Name: n.name, Recalled: n.recalled || n.recalling.Load() > 0,
			FormerIncarnation: former.GetNode().GetIncarnation(),
		}, nil
	})
}

// RecallIfLast has a directory that seems old go on as it was, for a forced recovery of the root, and reports whether it will.
// It does not beside a member, where the root can be recovered as well: two old disks could be a majority of the old era.
func (n *Newcomer) RecallIfLast(ctx context.Context) bool {
	n.recalling.Add(1)
	defer n.recalling.Add(-1)
	goesOn := func(other *membershippb.Standing) bool {
		return other.GetDiskId() != n.Identity().DiskId && (other.GetClusterId() != "" || other.GetRecalled())
	}
	if n.Identity().Former.GetNode() == nil || slices.ContainsFunc(n.greeter.GreetAll(ctx, n.config.Join, &membershippb.Greeting{}), goesOn) || ctx.Err() != nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.recalled = true
	return true
}

// reinstated reports whether the directory is to go on as it was, after a join that has ended so.
func (n *Newcomer) reinstated(refusal error) bool {
	n.mu.Lock()
	wanted := n.identity.ClusterId == "" && n.identity.Former != nil && (n.recalled || errs.Is(refusal, errs.Damaged))
	n.mu.Unlock()
	if !wanted {
		return false
	}
	done, err := n.config.Reinstate()
	if err != nil {
		n.config.Log.Warn("cannot go on with this disk", "error", err)
	}
	return done
}

func (n *Newcomer) sight(format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sighting = fmt.Sprintf(format, args...)
}

// Join returns nil once the node is a member, in whichever way. It asks the addresses to join for as long as that takes.
func (n *Newcomer) Join(ctx context.Context) error {
	var takenSince time.Time
	for retry := firstRetry; n.Identity().ClusterId == ""; retry = min(retry*5/4, n.config.round()) {
		began := time.Now()
		err := n.tryJoin(ctx)
		if n.reinstated(err) {
			return ErrReinstated
		}
		if errs.Is(err, errs.Conflict) && takenSince.IsZero() {
			takenSince = time.Now()
		}
		// A name's holder may be dead and not marked yet. But to wait for longer than a mark takes
		// would be to seize the name of a living node at its next outage.
		if _, rolledBack := errors.AsType[RolledBack](err); rolledBack || errs.Is(err, errs.Invalid) || (errs.Is(err, errs.Conflict) && time.Since(takenSince) > 3*n.config.DownAfter) {
			return err
		}
		if err != nil && err.Error() != n.Obstacle() && ctx.Err() == nil {
			n.mu.Lock()
			n.obstacle = err.Error()
			n.mu.Unlock()
			n.config.Log.Warn("cannot join yet", "error", err)
		}
		rest := retry
		if err == nil || errs.Is(err, errs.Overloaded) {
			rest += crowdRest(began)
		}
		if !pause(ctx, rest, n.admitted) {
			return ctx.Err()
		}
	}
	return nil
}

// tryJoin returns nil also if none of the addresses is a member's yet.
func (n *Newcomer) tryJoin(ctx context.Context) error {
	node, former := n.describe(), n.Identity().Former
	addresses, standings := n.findMembers(ctx, &membershippb.Greeting{Name: node.Name})
	for _, i := range mathrand.Perm(len(standings)) {
		address, standing := addresses[i], standings[i]
		if standing.GetClusterId() == "" || standing.ClusterId != cmp.Or(former.GetClusterId(), standing.ClusterId) {
			continue
		}
		// From here on Found refuses, so the identity that is blank now stays blank.
		n.sight("%s is a member of cluster %s", address, standing.ClusterId)
		if n.Identity().ClusterId != "" {
			return nil
		}
		if standing.Epoch == 0 {
			continue // It is still starting, or has lost its map.
		}
		if err := checkFormats(address, standing.Formats, n.config.Formats); err != nil {
			return err
		}
		application := &membershippb.Application{
			ClusterId: standing.ClusterId,
			Formats:   n.config.Formats,
			Join: &clusterpb.Join{
				Node: node, SeenEpoch: standing.NameEpoch, FormerIncarnation: former.GetNode().GetIncarnation(), OldestLevel: level.Oldest, NewestLevel: level.Newest,
			},
		}
		admission := &membershippb.Admission{}
		if err := n.greeter.call(ctx, joinTimeout, address, JoinPath, application, admission); err != nil {
			return err
		}
		return n.accept(admission)
	}
	if why := n.greeter.distrust.Swap(nil); why != nil {
		return *why
	}
	return nil
}

// findMembers greets the addresses to join. There may be none, or all may have lost their disks too, so if none is a member
// it turns to one that has called, provided that its cluster knows this node's name.
func (n *Newcomer) findMembers(ctx context.Context, greeting *membershippb.Greeting) ([]string, []*membershippb.Standing) {
	standings := n.greeter.GreetAll(ctx, n.config.Join, greeting)
	n.mu.Lock()
	caller := n.caller
	n.mu.Unlock()
	isMember := func(s *membershippb.Standing) bool { return s.GetClusterId() != "" }
	if caller == "" || slices.ContainsFunc(standings, isMember) {
		return n.config.Join, standings
	}
	if called := n.greeter.GreetAll(ctx, []string{caller}, greeting); called[0].GetNameEpoch() != 0 {
		return []string{caller}, called
	}
	return nil, nil
}

func (n *Newcomer) accept(admission *membershippb.Admission) error {
	self := transport.Peer{Node: admission.Disk.GetNode(), Incarnation: admission.Disk.GetIncarnation()}
	node := cluster.NewMap(admission.Map).Current(self)
	if node == nil {
		return RolledBack{Reason: "this disk joined once, and has since been replaced"}
	}
	if err := SaveRecord(n.config.FS, n.config.Dir, mapFile, admission.Map); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.become(&membershippb.Identity{DiskId: n.identity.DiskId, ClusterId: admission.Map.ClusterId, Node: node, Former: n.identity.Former})
}

// become needs the lock.
func (n *Newcomer) become(identity *membershippb.Identity) error {
	if err := SaveIdentity(n.config.FS, n.config.Dir, identity); err != nil {
		return err
	}
	n.identity = identity
	close(n.admitted)
	return nil
}
