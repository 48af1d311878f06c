// Package etcd puts the same load on an etcd cluster, for comparison. A namespace is a prefix, a version is a
// revision, and a commit is one conditional transaction that holds the files' bytes.
//
//	<namespace>/f/<path>    the length of the label in one byte, the label, and the file
//	<namespace>/k/<key>     an idempotency key that has been used
//	<namespace>/s/<name>    a snapshot: the revision that wrote this key
//	<namespace>/head        written by every commit, if any commit has a condition on the head
package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/target"
)

const (
	// etcd's default limits are 1.5 MiB and 128 operations in a request.
	maxFileBytes = 1400 << 10
	// maxSendBytes is the most that is offered to a server, in case its limit has been raised.
	maxSendBytes = 10 << 20

	askTimeout = 2 * time.Second
	leaderAge  = 5 * time.Second
)

// Target is an etcd cluster.
type Target struct {
	Endpoints []string
	// TrackHeads must be set if any commit will have a condition on the head. It costs every commit one more key.
	TrackHeads bool

	mu          sync.Mutex
	leaderFirst []string
	askedAt     time.Time
}

// Abilities implements target.Target.
func (t *Target) Abilities() target.Abilities {
	return target.Abilities{
		Name: "etcd", Versioned: true, BatchFiles: 100, BatchBytes: 1 << 20, MaxFileBytes: maxFileBytes,
		Notes: []string{
			"etcd has no protection, block size or retention: nothing is compacted, so a snapshot is only a revision that is remembered",
			"etcd cannot take a commit above its limits (by default 1.5 MiB and 128 operations): such commits are skipped, " +
				"as are preloaded files above 1,400 KiB and the reads of them",
			"etcd reads a whole value for a range, and reads a copy's sources before it writes them",
		},
	}
}

// dial connects to the first of the endpoints that answers, and moves on when that one fails.
// The library's own choice, round robin, would send two requests in three through a follower.
func dial(endpoints []string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Endpoints:          endpoints,
		Logger:             zap.NewNop(),
		MaxCallSendMsgSize: 2 * maxSendBytes,
		DialOptions: []grpc.DialOption{
			grpc.WithDisableServiceConfig(),
			grpc.WithDefaultServiceConfig(`{"loadBalancingPolicy": "pick_first"}`),
		},
	})
}

// Connect returns a client with one connection, to the leader.
func (t *Target) Connect(ctx context.Context, _ int) (target.Conn, error) {
	endpoints, err := t.byPreference(ctx)
	if err != nil {
		return nil, err
	}
	client, err := dial(endpoints)
	return &conn{client: client, trackHeads: t.TrackHeads}, err
}

func (t *Target) byPreference(ctx context.Context) ([]string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.askedAt) < leaderAge {
		return t.leaderFirst, nil
	}
	client, err := dial(t.Endpoints)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	t.leaderFirst = slices.Clone(t.Endpoints)
	for i, endpoint := range t.Endpoints {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		status, err := client.Status(ctx, endpoint)
		cancel()
		if err == nil && status.Leader == status.Header.MemberId {
			t.leaderFirst[0], t.leaderFirst[i] = endpoint, t.Endpoints[0]
			break
		}
	}
	t.askedAt = time.Now()
	return t.leaderFirst, nil
}

// Metrics implements target.Target.
func (t *Target) Metrics(ctx context.Context) (target.Metrics, error) {
	metrics := target.Metrics{Elections: "etcd_server_leader_changes_seen_total", ElectionsShared: true}
	client, err := dial(t.Endpoints)
	if err != nil {
		return metrics, err
	}
	defer client.Close()
	list, err := client.MemberList(ctx)
	if err != nil {
		return metrics, err
	}
	for _, member := range list.Members {
		if len(member.ClientURLs) > 0 {
			metrics.URLs = append(metrics.URLs, strings.TrimSuffix(member.ClientURLs[0], "/")+"/metrics")
		}
	}
	return metrics, nil
}

// translate gives a code to the errors after which nothing can have been applied.
func translate(err error) error {
	switch {
	case errors.Is(err, rpctypes.ErrRequestTooLarge), errors.Is(err, rpctypes.ErrTooManyOps),
		err != nil && strings.Contains(err.Error(), "received message larger than max"):
		return fmt.Errorf("%w: %v", target.ErrCannot, err)
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		return errs.New(errs.Overloaded, "%v", err)
	case errors.Is(err, rpctypes.ErrNoLeader):
		return errs.New(errs.Unavailable, "%v", err)
	}
	// That leaves "database space exceeded" in doubt, as it must: etcd applies the write that crosses its quota.
	return err
}
