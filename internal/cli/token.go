package cli

import (
	"errors"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/node"
)

func (a *app) tokenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "token FILE",
		Short: "Make the token of a new cluster",
		Long: `Write a new random token to FILE, which must not exist. Give a copy to each node, and to nobody else: whoever has it
can join the cluster and can make any key. It cannot be had back from the cluster, so keep a copy somewhere safe.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			a.started = true
			if err := writePrivate(args[0], []byte(trust.NewToken()+"\n")); err != nil {
				return err
			}
			return a.print(map[string]string{"token_file": args[0]}, func(p page) { p.line("wrote %[1]s; start each node with --token-file %[1]s", args[0]) })
		},
	}
}

func addTokenFlag(command *cobra.Command) *string {
	return command.Flags().String("token-file", "", "`FILE` with the cluster's token, from 'varve token' (default: the token in $"+trust.TokenVariable+")")
}

// addSecurityFlags returns what completes the config once the flags are parsed.
func addSecurityFlags(command *cobra.Command, config *node.Config) (settle func() error) {
	tokenFile, flags := addTokenFlag(command), command.Flags()
	flags.StringVar(&config.CertFile, "tls-cert", "", "`FILE` with your own certificate for clients, read again when it changes (default: one from the cluster's authority)")
	flags.StringVar(&config.KeyFile, "tls-key", "", "`FILE` with that certificate's key")
	flags.StringSliceVar(&config.Hosts, "tls-host", nil, "a further `NAME` by which clients call this node, such as a load balancer's")
	flags.BoolVar(&config.PlainHTTP, "plain-http", false, "take requests without TLS from other machines too, whose keys others may then read")
	insecure := flags.Bool("insecure", false, "run without a token on an address that is not loopback: whoever reaches the node may do anything")
	return func() (err error) {
		switch config.Token, err = trust.FindToken(*tokenFile); {
		case err != nil || config.Token != "":
			return err
		case config.CertFile != "" || config.KeyFile != "":
			return errors.New("TLS needs the cluster's token: give --token-file")
		case !*insecure && !isLoopback(config.Listen):
			return errors.New("a node that other machines can reach needs the cluster's token: make one with `varve token FILE`, and give each node --token-file FILE")
		}
		return nil
	}
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// configAsNode reaches a node as other nodes do. TLS lies beneath the client, which therefore speaks plain HTTP.
func configAsNode(address, tokenFile string) (client.Config, error) {
	authority, err := findAuthority(tokenFile)
	config := client.Config{Endpoints: []string{strings.TrimPrefix(address, "https://")}}
	if authority != nil {
		config.Transport = authority.Identity().Transport()
	}
	return config, err
}
