package cli

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// A cluster that format 4.10 founded may have a byte order mark as a part of its token (see trust.SavedToken).
// What has no directory to tell it so asks the cluster. For a file without a mark, none of this does anything.

const askAgainAfter = 2 * time.Second

// greet returns the standing of each endpoint that has the token, and why another would not deal with it, if so.
func greet(ctx context.Context, token trust.Token, endpoints []string) (_ []*membershippb.Standing, distrust error) {
	authority, err := trust.NewAuthority(token)
	if err != nil {
		return nil, err
	}
	greeter := membership.NewGreeter(authority.Identity().Dial(nil))
	standings := greeter.GreetAll(ctx, addressesOf(endpoints), &membershippb.Greeting{})
	return slices.DeleteFunc(standings, func(s *membershippb.Standing) bool { return s == nil }), greeter.Distrust()
}

func addressesOf(endpoints []string) (addresses []string) {
	for _, endpoint := range endpoints {
		addresses = append(addresses, strings.TrimRight(strings.TrimPrefix(strings.TrimPrefix(endpoint, "https://"), "http://"), "/"))
	}
	return addresses
}

func hasVerbatim(ctx context.Context, saved trust.SavedToken, endpoints []string) bool {
	standings, _ := greet(ctx, saved.Verbatim, endpoints) // A refusal means no.
	return len(standings) > 0
}

// tokenAt returns the token that a file means to the nodes at the endpoints. It is empty if there is none.
func tokenAt(ctx context.Context, file string, endpoints []string) (trust.Token, error) {
	saved, err := trust.FindToken(file)
	if hasVerbatim(ctx, saved, endpoints) {
		return saved.Verbatim, err
	}
	return saved.Text, err
}

// runNode runs a node with the token of its directory. One on a new disk starts again if its cluster turns out to have the verbatim one.
func runNode(ctx context.Context, config node.Config, saved trust.SavedToken) error {
	config.Token, config.NextToken = saved.In(config.Dir), saved.Next
	if saved.Verbatim == "" {
		return node.Run(ctx, config)
	}
	if config.Token != saved.Verbatim {
		errVerbatim := errors.New("the cluster has the verbatim token")
		first, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		go func() {
			if awaitsVerbatim(first, saved, config.Join) {
				stop(errVerbatim)
			}
		}()
		if err := node.Run(first, config); !errors.Is(context.Cause(first), errVerbatim) {
			return err
		}
	}
	config.Log.Warn("this cluster's token includes the byte order mark or the line ends of its file; to save the file without them would change the token")
	config.Token = saved.Verbatim
	return node.Run(ctx, config)
}

// awaitsVerbatim asks until it hears which token the cluster has, since all its nodes may be down at first.
func awaitsVerbatim(ctx context.Context, saved trust.SavedToken, join []string) bool {
	isMember := func(s *membershippb.Standing) bool { return s.ClusterId != "" }
	for len(join) > 0 {
		if standings, _ := greet(ctx, saved.Text, join); slices.ContainsFunc(standings, isMember) {
			return false
		}
		if hasVerbatim(ctx, saved, join) {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(askAgainAfter):
		}
	}
	return false
}
