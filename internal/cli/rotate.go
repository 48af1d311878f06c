package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

const (
	// A node takes up its token's file within about two seconds.
	tokensWait = 5 * time.Second
	tokensPoll = 250 * time.Millisecond
)

func (a *app) keyRotateCommand() *cobra.Command {
	var overlap time.Duration
	var configFile string
	command := a.writing("rotate NAME", "Give a key a new secret, which is shown only this once", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			if err := checkNewConfig(configFile); err != nil {
				return err
			}
			key, err := c.RotateKey(ctx, args[0], overlap)
			if err != nil {
				return err
			}
			if configFile != "" {
				a.saveKey(configFile, c.ClusterID(), &key)
			}
			if len(key.UnheardBy) > 0 {
				_, _ = fmt.Fprintf(a.stderr, "pending: the secret is changed, but until they hear of it these take the old one, and not the new: %s\n", strings.Join(key.UnheardBy, ", "))
				a.status = exitPending
			}
			return a.print(key, func(p page) { describeKey(p, key) })
		})
	command.Flags().Var(valueFlag("duration", &overlap, parseDuration), "overlap", "the present secret goes on working for this `DURATION` (default: it ends at once)")
	command.Flags().StringVar(&configFile, "write-config", "", "put the secret in a new config `FILE` for the key's holder, and do not show it")
	return command
}

// exitPending is the status of `unknown`, which every change has that some node has yet to hear of.
const exitPending = 6

// tokenReader is nil for a token from the environment, which cannot change.
func tokenReader(file, dir string) func() (token, next trust.Token, _ error) {
	if file == "" {
		return nil
	}
	if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() {
		return nil // A pipe can be read only once.
	}
	return func() (token, next trust.Token, _ error) {
		saved, err := trust.FindToken(file)
		return saved.In(dir), saved.Next, err
	}
}

// tokenChange is one run of `token rotate`.
type tokenChange struct {
	*app
	client *client.Client
	file   string
	saved  trust.SavedToken
}

func (a *app) tokenRotateCommand() *cobra.Command {
	var file string
	var finish, force bool
	command := a.writing("rotate", "Change the token of a cluster that runs", 0, func(ctx context.Context, c *client.Client, _ []string) error {
		if file == "" || force && !finish {
			return invalid("give --token-file FILE, and --force only with --finish")
		}
		saved, err := trust.FindToken(file)
		if err != nil {
			return err
		}
		change := &tokenChange{app: a, client: c, file: file, saved: saved}
		if finish {
			return change.finish(ctx, force)
		}
		return change.begin(ctx)
	})
	command.Long = `Change the token with no stop. The first run adds the next token to FILE. Copy FILE over every node's own, which the node reads
again by itself, and repeat the command until it succeeds. Then give each access key a new secret, with ` + "`varve key rotate`" + `.

With --finish it takes the old token out of FILE. Copy FILE again, and repeat that until it succeeds too. Only then is the old token
of no use. It takes the cluster's admin. See docs/security.md.`
	command.Flags().StringVar(&file, "token-file", "", "your copy of the nodes' token `FILE`, which this changes")
	// This ends the old token; nothing was measured. It is off because the keys need new secrets first (journal 433). Turn it on once they have.
	command.Flags().BoolVar(&finish, "finish", false, "end the old token, once every node has the next and every key a new secret")
	// This spares the wait for the keys; nothing was measured. It is off because it locks their holders out (journal 433). Turn it on
	// when the old token is known to be in the wrong hands.
	command.Flags().BoolVar(&force, "force", false, "finish although some keys still have secrets of the old token, which then stop working")
	return command
}

func (t *tokenChange) begin(ctx context.Context) error {
	if t.saved.Next == "" {
		if err := t.checkIsClusters(ctx); err != nil {
			return err
		}
		old, err := os.ReadFile(t.file)
		if err != nil {
			return localError(err)
		}
		t.saved.Next = trust.NewToken()
		if err := t.save(ctx, trust.WithNext(old, t.saved.Next)); err != nil {
			return err
		}
	}
	rotation, err := t.await(ctx, t.saved.Next, func(r client.TokenRotation) []string { return r.NodesWithoutNext })
	if err != nil {
		return err
	}
	if len(rotation.NodesWithoutNext) > 0 {
		return t.pending(rotation.NodesWithoutNext, "has the next token")
	}
	return t.print(rotation, func(p page) {
		p.line("every node has the next token, and still takes the old one")
		if len(rotation.KeysOnOld) > 0 {
			p.line("give these keys new secrets, with `varve key rotate`: %s", strings.Join(rotation.KeysOnOld, ", "))
		}
		p.line("then end the old token, with `varve token rotate --finish --token-file %s`", t.file)
	})
}

// checkIsClusters refuses a file that no node has: one of another cluster, or from a change that has been finished here and not there.
func (t *tokenChange) checkIsClusters(ctx context.Context) error {
	if _, err := t.client.RotateToken(ctx, ""); err != nil {
		return err
	}
	config, err := t.clientConfig()
	if err != nil {
		return err
	}
	token, err := tokenAt(ctx, t.file, config.Endpoints)
	if err != nil {
		return err
	}
	if standings, _ := greet(ctx, token, config.Endpoints); len(standings) == 0 {
		return invalid("no endpoint has the token in %s, which is left as it was", t.file)
	}
	return nil
}

func (t *tokenChange) finish(ctx context.Context, force bool) error {
	last := t.saved.Text
	if t.saved.Next != "" {
		last = t.saved.Next
		rotation, err := t.await(ctx, last, func(r client.TokenRotation) []string { return r.NodesWithoutNext })
		switch {
		case err != nil:
			return err
		case len(rotation.NodesWithoutNext) > 0:
			return errs.New(errs.Conflict, "these nodes lack the next token or do not answer, and would be cut off: %s", strings.Join(rotation.NodesWithoutNext, ", "))
		case len(rotation.KeysOnOld) > 0 && !force:
			return errs.New(errs.Conflict, "these keys would stop working; give them new secrets with `varve key rotate`, or add --force: %s", strings.Join(rotation.KeysOnOld, ", "))
		}
		if err := t.save(ctx, []byte(last+"\n")); err != nil {
			return err
		}
	}
	rotation, err := t.await(ctx, last, func(r client.TokenRotation) []string { return r.NodesWithOld })
	if err != nil {
		return errs.New(errs.Unknown, "%s has only the new token, but the cluster did not say which nodes have that file: %s. If your own secret "+
			"was of the old token, `varve config` writes the new one", t.file, messageOf(err))
	}
	if len(rotation.NodesWithOld) > 0 {
		return t.pending(rotation.NodesWithOld, "has only the new token")
	}
	return t.print(rotation, func(p page) { p.line("every node has only the token in %s, and no other opens anything", t.file) })
}

// await gives nodes that share the file, or have just been sent it, the time to read it.
func (t *tokenChange) await(ctx context.Context, token trust.Token, lagging func(client.TokenRotation) []string) (client.TokenRotation, error) {
	authority, err := trust.NewAuthority(token)
	if err != nil {
		return client.TokenRotation{}, err
	}
	for began := time.Now(); ; background.Sleep(ctx, tokensPoll) {
		rotation, err := t.client.RotateToken(ctx, authority.ID())
		if err != nil || len(lagging(rotation)) == 0 || time.Since(began) > tokensWait {
			return rotation, err
		}
	}
}

func (t *tokenChange) pending(nodes []string, state string) error {
	err := errs.New(errs.Unknown, "pending: %s %s. Copy it over the token file of these nodes, and repeat this: %s", t.file, state, strings.Join(nodes, ", "))
	err.UnheardBy, err.Settled = nodes, true
	return err
}

// save replaces the file whole, since nodes may be reading it, and it may be the token's only copy.
func (t *tokenChange) save(ctx context.Context, text []byte) error {
	return localError(writeWhole(ctx, t.file, func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	}))
}
