package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/textfile"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

func (a *app) keyCommand() *cobra.Command {
	return parent("key", "Create, list, change and revoke access keys",
		a.keyCreateCommand(), a.reading("ls", "List the keys, without their secrets", 0, a.listKeys), a.keySetCommand(), a.keyRotateCommand(),
		a.writing("rm NAME", "Revoke a key for good; it is pending until every gateway refuses it", 1, a.revokeKey))
}

// addRightsFlags returns what reads them. Of two rights in one scope, the greater counts.
func addRightsFlags(command *cobra.Command, removable bool) func() (map[string]client.Right, error) {
	flags, order := command.Flags(), []client.Right{client.NoRight, client.ReadRight, client.WriteRight, client.AdminRight}
	given := map[client.Right]*[]string{
		client.NoRight:    {},
		client.ReadRight:  flags.StringArray("read", nil, "what it may read, as `NS[@SNAPSHOT][/FOLDER/]`; NS may end in *; a list with commas, or repeated"),
		client.WriteRight: flags.StringArray("write", nil, "what it may read and write, as `NS[/FOLDER/]`"),
		client.AdminRight: flags.StringArray("admin-of", nil, "a `NAMESPACE` that it may also create, configure, share and delete, and whose snapshots it may delete"),
	}
	if removable {
		given[client.NoRight] = flags.StringArray("none", nil, "where it is to have no right, as `NS[@SNAPSHOT][/FOLDER/]`")
	}
	return func() (map[string]client.Right, error) {
		rights := map[string]client.Right{}
		for _, right := range order {
			for _, text := range splitScopes(*given[right]) {
				scope, err := names.ParseScope(text)
				if err != nil {
					return nil, err
				}
				rights[scope.String()] = right
			}
		}
		return rights, nil
	}
}

// splitScopes leaves a comma inside a folder's name alone, or "tiles/a,models/" would give all of another namespace away.
func splitScopes(lists []string) (scopes []string) {
	for _, list := range lists {
		inFolder := false
		for part := range strings.SplitSeq(list, ",") {
			if inFolder {
				scopes[len(scopes)-1] += "," + part
			} else if list != "" {
				scopes = append(scopes, part)
			}
			inFolder = (inFolder || strings.Contains(strings.TrimPrefix(part, client.Scheme), "/")) && !strings.HasSuffix(part, "/")
		}
	}
	return scopes
}

// parseLife refuses 0, which a script's unset variable could give, and which must not mean for ever.
func parseLife(text string) (time.Duration, error) {
	life, err := parseDuration(text)
	if err == nil && life == 0 {
		err = errors.New("write a duration above 0, such as 90m or 30d")
	}
	return life, err
}

func (a *app) keyCreateCommand() *cobra.Command {
	var options client.KeyOptions
	var rights func() (map[string]client.Right, error)
	var configFile string
	command := a.writing("create NAME", "Create a key, and show its secret, which is shown only this once", 1,
		func(ctx context.Context, c *client.Client, args []string) (err error) {
			if options.Rights, err = rights(); err != nil {
				return err
			}
			if err := checkNewConfig(configFile); err != nil {
				return err
			}
			key, err := c.CreateKey(ctx, args[0], options)
			if err != nil {
				return err
			}
			if configFile != "" {
				a.saveKey(configFile, c.ClusterID(), &key)
			}
			return a.print(key, func(p page) { describeKey(p, key) })
		})
	rights = addRightsFlags(command, false)
	command.Flags().Var(valueFlag("duration", &options.Life, parseLife), "expires", "it stops working after this `DURATION`, such as 30d (default: never)")
	// This gives one key every right; nothing was measured. It is off so that one lab cannot harm another's data (journal
	// 49). Turn it on for operators' keys alone.
	command.Flags().BoolVar(&options.Admin, "admin", false, "it may do anything: in every namespace, to nodes, and to keys")
	command.Flags().StringVar(&configFile, "write-config", "", "put the secret in a new config `FILE` for the key's holder, and do not show it")
	return command
}

// saveKey leaves the secret in the key if the file cannot be written, since the key exists by now.
func (a *app) saveKey(file, clusterID string, key *client.Key) {
	config, err := a.clientConfig()
	config.ClusterID = clusterID
	var certificates []byte
	if err == nil && config.CAFile != "" {
		certificates, err = textfile.Read(config.CAFile)
	}
	// A config that trusts the cluster's own authority must come to trust the next one too.
	if key.Authorities != "" && trust.IsAuthority(certificates) {
		certificates = []byte(key.Authorities)
	}
	config.AccessKey, config.SecretKey = key.AccessKey, key.SecretKey
	if err == nil {
		err = writeConfig(file, config, certificates)
	}
	if err != nil {
		_, _ = fmt.Fprintf(a.stderr, "the key has its secret, but no config, so that is shown: %s\n", messageOf(err))
		a.status = 1
		return
	}
	key.SecretKey, key.Authorities = "", ""
}

func (a *app) keySetCommand() *cobra.Command {
	var rights func() (map[string]client.Right, error)
	command := a.writing("set NAME", "Change some of a key's rights, and leave the others", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			changes, err := rights()
			if err != nil {
				return err
			}
			if len(changes) == 0 {
				return invalid("no right was given; see `varve key set --help`")
			}
			key, err := c.UpdateKey(ctx, args[0], changes)
			if err != nil {
				return err
			}
			return a.print(key, func(p page) { describeKey(p, key) })
		})
	rights = addRightsFlags(command, true)
	return command
}

func (a *app) listKeys(ctx context.Context, c *client.Client, _ []string) error {
	keys, err := c.ListKeys(ctx)
	if err != nil {
		return err
	}
	return a.print(keys, func(p page) {
		p.line("NAME\tACCESS KEY\tRIGHTS\tEXPIRES")
		for _, key := range keys {
			p.line("%s\t%s\t%s\t%s", key.Name, key.AccessKey, formatRights(key), formatExpiry(key.Expires))
		}
	})
}

func (a *app) revokeKey(ctx context.Context, c *client.Client, args []string) error {
	if err := c.RevokeKey(ctx, args[0]); err != nil {
		return err
	}
	return a.print(map[string]any{"revoked": args[0], "unheard_by": []string{}}, func(p page) { p.line("revoked the key %s; every gateway refuses it", args[0]) })
}

func describeKey(p page, key client.Key) {
	p.line("name\t%s", key.Name)
	p.line("access key\t%s", key.AccessKey)
	if key.SecretKey != "" {
		p.line("secret key\t%s", key.SecretKey)
	}
	if key.URL != "" {
		p.line("link\t%s", key.URL)
	}
	if !key.PreviousSecretUntil.IsZero() {
		p.line("previous secret\tworks until %s", formatTime(key.PreviousSecretUntil))
	}
	p.line("rights\t%s", formatRights(key))
	if !key.Expires.IsZero() {
		p.line("expires\t%s", formatExpiry(key.Expires))
	}
}

func formatExpiry(expires time.Time) string {
	switch {
	case expires.IsZero():
		return "never"
	case expires.Before(time.Now()):
		return formatTime(expires) + " (expired)"
	}
	return formatTime(expires)
}

func formatRights(key client.Key) string {
	if key.Admin {
		return "admin of the cluster"
	}
	var rights []string
	for _, namespace := range slices.Sorted(maps.Keys(key.Rights)) {
		rights = append(rights, printable(namespace)+":"+string(key.Rights[namespace]))
	}
	return cmp.Or(strings.Join(rights, " "), "none")
}
