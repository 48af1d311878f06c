// Package salvage owns the way back from a lost majority: `varve ns recover` and `varve root recover` (rule 11).
//
// Both survey the nodes, fence them against the old group, and have one node go on from the newest that is left, in a new era.
// It promises to refuse while a majority answers, and that a recovery which fails half way is finished by the next.
package salvage

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

const (
	kindSurvey      = transport.KindSalvage + iota // Survey, answered by Remains
	kindRefoundRoot                                // BeginEra, answered by nothing
)

const (
	// surveyTimeout outlasts a node's search for the root's leader, and its syncs.
	surveyTimeout = route.Timeout + 2*time.Second
	// readingTimeout bounds the search for rot in a survivor. What lies beyond is found when its heir is copied.
	readingTimeout = surveyTimeout / 2
	// settleTimeout bounds each wait for the new group. It goes on by itself afterwards.
	settleTimeout = 40 * time.Second
	// restoreTimeout ends the wait for a large backup before the client gives up.
	restoreTimeout = time.Minute
	pollEvery      = 100 * time.Millisecond
	// callTries outlast the back-off of a link to a node that has just restarted.
	callTries = 12
)

// Config is what a node needs to take part in a recovery, or to lead one.
type Config struct {
	Net    *transport.Net
	Maps   *cluster.Cache
	Meta   *route.Client
	Member *membership.Member
	// Server is nil without the meta role.
	Server *host.Server
	// KeepRoles makes a meta role that the node was given at this start a lasting one, before a new root counts on it.
	KeepRoles func() error
	Log       *slog.Logger
}

// Salvage is one node's part. It needs no closing.
type Salvage struct{ Config }

// Serve answers other nodes from now on.
func Serve(config Config) *Salvage {
	s := &Salvage{config}
	handle(s.Net, kindSurvey, s.answerSurvey)
	handle(s.Net, kindRefoundRoot, s.refoundRoot)
	return s
}

// maxRequests bounds those under way on a node, which come only from operators.
const maxRequests = 256

func handle[T any, P interface {
	*T
	UnmarshalVT([]byte) error
}](net *transport.Net, kind transport.Kind, serve func(context.Context, P) (*fleetpb.Remains, error)) {
	slots := make(chan struct{}, maxRequests)
	net.Handle(kind, func(_ transport.Peer, data []byte, reply transport.Reply) {
		request := P(new(T))
		if reply == nil {
			return
		}
		if err := request.UnmarshalVT(data); err != nil {
			reply(nil, errs.New(errs.Invalid, "malformed request: %v", err))
			return
		}
		select {
		case slots <- struct{}{}:
		default:
			reply(nil, errs.New(errs.Overloaded, "too many recoveries are under way"))
			return
		}
		go func() {
			defer func() { <-slots }()
			ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
			defer cancel()
			if remains, err := serve(ctx, request); err != nil {
				reply(nil, errs.From(err, errs.Unavailable))
			} else {
				reply(remains, nil)
			}
		}()
	})
}

// await reports whether something came true in time.
func await(ctx context.Context, condition func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for ; ctx.Err() == nil; background.Sleep(ctx, pollEvery) {
		if condition(ctx) {
			return true
		}
	}
	return false
}

// awaitGrowth returns a note if a group has too few voters to bear a loss, after it has had the time to gain them.
func (s *Salvage) awaitGrowth(ctx context.Context, group uint64) (notes []string) {
	const safeVoters = 3
	voters := func() (count int) {
		for _, replica := range s.Maps.Map().ReplicaSet(group).GetReplicas() {
			if replica.Stage == cluster.Voter {
				count++
			}
		}
		return count
	}
	await(ctx, func(context.Context) bool { return voters() >= safeVoters || !s.Maps.Map().CanGrow() })
	switch {
	case voters() >= safeVoters:
		return nil
	case s.Maps.Map().CanGrow():
		return []string{"it is still being copied to other nodes, and serves once a second has it; see `varve status`"}
	}
	return []string{"it has one replica until three meta nodes are up, and until then serves after a restart only with --single-voter"}
}

// unfinished is the error of a recovery that has fenced some nodes. No client tries again by itself, since that may use up an era.
func unfinished(what string, why error) error {
	err := errs.New(errs.Unknown, "the recovery of %s has begun and is not finished: %s. Run the command again", what, errs.From(why, errs.Unknown).Message)
	err.Settled = true
	return err
}
