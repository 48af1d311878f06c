package cli

import (
	"context"
	"errors"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/node"
)

func (a *app) tokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token FILE",
		Short: "Make the token of a new cluster, or change that of one that runs",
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
	command.AddCommand(a.tokenRotateCommand())
	return command
}

func addTokenFlag(command *cobra.Command) *string {
	return command.Flags().String("token-file", "", "`FILE` with the cluster's token, from 'varve token' (default: the token in $"+trust.TokenVariable+")")
}

// addSecurityFlags returns what reads the token once the flags are parsed.
func addSecurityFlags(command *cobra.Command, config *node.Config, token *trust.SavedToken) (settle func() error) {
	tokenFile, flags := addTokenFlag(command), command.Flags()
	// With this, clients need no ca.pem; nothing was measured. It is off because the cluster's own authority needs no file
	// and renews itself (journal 49), and lets a client tell a second cluster from its own (journal, bug-27). Give it where
	// clients can trust only the system's authorities.
	flags.StringVar(&config.CertFile, "tls-cert", "", "`FILE` with your own certificate for clients, read again when it changes (default: one from the cluster's authority)")
	flags.StringVar(&config.KeyFile, "tls-key", "", "`FILE` with that certificate's key")
	flags.StringSliceVar(&config.Hosts, "tls-host", nil, "a further `NAME` by which clients call this node, such as a load balancer's")
	// This lets in clients that have no TLS, and saves its CPU (about 0.3 s a GiB at each end, journal 50). It is off
	// because every request carries its key's secret. Turn it on only behind a proxy that ends TLS, on a network that nobody
	// else can read.
	flags.BoolVar(&config.PlainHTTP, "plain-http", false, "take requests without TLS from other machines too, whose keys others may then read")
	// This spares the token, keys and TLS, and so about 9% of a commit's CPU (journal 50). It is off because whoever reaches
	// the port may then read, vote and erase (journal, bug-37). Turn it on only for a trial or a measurement, on a closed
	// network, with data that may be lost.
	insecure := flags.Bool("insecure", false, "run without a token on an address that is not loopback: whoever reaches the node may do anything")
	flags.Var(valueFlag("URL", &config.PublicURL, parsePublicURL), "public-url", "the `URL` at which people outside reach the gateways, with which links and citations begin (default: the first gateway's address)")
	// This records who read what. It is off because it costs CPU and about 200 bytes of disk for each request (journal 432). Turn it
	// on where a licence or an embargo asks for such a record.
	flags.StringVar(&config.AccessLog, "access-log", "", "a gateway adds a line of JSON to this `FILE` for each request (default: none)")
	config.PublicRateBytes = defaultPublicRateBytes
	flags.Var(valueFlag("size", &config.PublicRateBytes, parseSize), "public-rate", "the `SIZE` that a gateway sends each second to all who read published snapshots without a key; 0 for no limit (default 64MiB)")
	return func() (err error) {
		config.ReadTokens = tokenReader(*tokenFile, config.Dir)
		switch *token, err = trust.FindToken(*tokenFile); {
		case err != nil || token.Text != "":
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
func configAsNode(ctx context.Context, tokenFile string, addresses ...string) (config client.Config, _ error) {
	for _, address := range addresses {
		config.Endpoints = append(config.Endpoints, strings.TrimPrefix(address, "https://"))
	}
	token, err := tokenAt(ctx, tokenFile, config.Endpoints)
	if err != nil || token == "" {
		return config, err
	}
	authority, err := trust.NewAuthority(token)
	if err == nil {
		config.Transport = authority.Identity().Transport()
	}
	return config, err
}
