package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/textfile"
)

func (a *app) keyCommand() *cobra.Command {
	return parent("key", "Create, list, change and revoke access keys",
		a.keyCreateCommand(), a.reading("ls", "List the keys, without their secrets", 0, a.listKeys), a.keySetCommand(),
		a.writing("rm NAME", "Revoke a key for good; it is pending until every gateway refuses it", 1, a.revokeKey))
}

// addRightsFlags returns what reads them. Of two rights in one namespace, the greater counts.
func addRightsFlags(command *cobra.Command, removable bool) func() (map[string]client.Right, error) {
	flags, order := command.Flags(), []client.Right{client.NoRight, client.ReadRight, client.WriteRight, client.AdminRight}
	given := map[client.Right]*[]string{
		client.NoRight:    {},
		client.ReadRight:  flags.StringSlice("read", nil, "a `NAMESPACE` that it may read; a list with commas, or repeated"),
		client.WriteRight: flags.StringSlice("write", nil, "a `NAMESPACE` that it may read and write"),
		client.AdminRight: flags.StringSlice("admin-of", nil, "a `NAMESPACE` that it may also create, configure and delete, and whose snapshots it may delete"),
	}
	if removable {
		given[client.NoRight] = flags.StringSlice("none", nil, "a `NAMESPACE` in which it is to have no right")
	}
	return func() (map[string]client.Right, error) {
		rights := map[string]client.Right{}
		for _, right := range order {
			for _, name := range *given[right] {
				namespace, err := parseNamespace(name)
				if err != nil {
					return nil, err
				}
				rights[namespace] = right
			}
		}
		return rights, nil
	}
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
			if _, err := os.Stat(configFile); err == nil {
				return invalid("%s exists already", configFile)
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
	if config.AccessKey, config.SecretKey = key.AccessKey, key.SecretKey; err == nil {
		err = writeConfig(file, config, certificates)
	}
	if err != nil {
		_, _ = fmt.Fprintf(a.stderr, "the key was created, but has no config, so its secret is shown: %s\n", messageOf(err))
		a.status = 1
		return
	}
	key.SecretKey = ""
}

func (a *app) keySetCommand() *cobra.Command {
	var rights func() (map[string]client.Right, error)
	command := a.writing("set NAME", "Change a key's rights in some namespaces, and leave the others", 1,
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
		p.line("NAME\tACCESS KEY\tRIGHTS")
		for _, key := range keys {
			p.line("%s\t%s\t%s", key.Name, key.AccessKey, formatRights(key))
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
	p.line("rights\t%s", formatRights(key))
}

func formatRights(key client.Key) string {
	if key.Admin {
		return "admin of the cluster"
	}
	var rights []string
	for _, namespace := range slices.Sorted(maps.Keys(key.Rights)) {
		rights = append(rights, namespace+":"+string(key.Rights[namespace]))
	}
	return cmp.Or(strings.Join(rights, " "), "none")
}
