package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/doors/access"
)

// clientConfig is the config file, under the environment's key and the flags' endpoints.
func (a *app) clientConfig() (config client.Config, err error) {
	if a.config != nil {
		return *a.config, nil
	}
	if a.asNode != nil {
		return a.asNode()
	}
	return a.configWithKey()
}

func (a *app) configWithKey() (config client.Config, err error) {
	if file := a.findConfigFile(); file != "" {
		if config, err = client.LoadConfig(file); err != nil {
			return config, err
		}
	}
	if len(a.endpoints) > 0 {
		config.Endpoints = a.endpoints
	}
	if len(config.Endpoints) == 0 {
		return config, invalid("no cluster is known: give --config FILE or --endpoint URL, set VARVE_CONFIG, or start one with `varve dev`")
	}
	return config.WithEnvironment(), nil
}

// findConfigFile looks in no default place if endpoints are given, since a key from there may not be meant for them.
func (a *app) findConfigFile() string {
	if file := cmp.Or(a.configFile, os.Getenv("VARVE_CONFIG")); file != "" || len(a.endpoints) > 0 {
		return file
	}
	for _, file := range []string{defaultConfigFile(), filepath.Join(defaultDevDir(), "cluster.json")} {
		if _, err := os.Stat(file); err == nil {
			return file
		}
	}
	return ""
}

func defaultConfigFile() string {
	dir, err := os.UserConfigDir()
	if err != nil {
		return ""
	}
	return filepath.Join(dir, "varve", "config.json")
}

func (a *app) configCommand() *cobra.Command {
	var accessKey, clusterID string
	var systemCA bool
	command := &cobra.Command{
		Use:   "config --endpoint ADDR,... [FILE]",
		Short: "Write a config file with the cluster's first admin key, from its token",
		Long: `Write a client's config to FILE, or to the default place, and the certificate of the cluster's authority beside it.
Both follow from the token and the cluster's ID, for which the endpoints are asked unless it is given. Neither file may exist yet, unless it would stay the same.`,
		Args: cobra.MaximumNArgs(1),
	}
	tokenFile := addTokenFlag(command)
	command.Flags().StringVar(&accessKey, "access-key", "", "the key to write, such as one whose secret has been lost (default: the first admin key)")
	command.Flags().StringVar(&clusterID, "cluster-id", "", "the cluster's ID, as init and status give it, so that no other cluster at these addresses is taken for it")
	// With this the config needs no ca.pem; nothing was measured. It is off because the system does not trust the cluster's
	// own authority (journal 49). Turn it on when the gateways run with --tls-cert.
	command.Flags().BoolVar(&systemCA, "system-ca", false, "the gateways have your own certificate (--tls-cert), which the system trusts")
	command.RunE = func(command *cobra.Command, args []string) error {
		file := append(args, defaultConfigFile())[0]
		token, err := tokenAt(command.Context(), *tokenFile, a.endpoints)
		if err == nil && (token == "" || len(a.endpoints) == 0 || file == "") {
			err = errors.New("the token, an --endpoint and a FILE are needed")
		}
		if err != nil {
			return err
		}
		saved, _ := trust.FindToken(*tokenFile) // It has just been read.
		ring, err := trust.RingOf(token, saved.Next)
		if err != nil {
			return err
		}
		a.started = true
		if accessKey == "" || accessKey == trust.FirstAccessKey {
			if clusterID == "" {
				if clusterID, err = askClusterID(command.Context(), token, a.endpoints); err != nil {
					return err
				}
			}
			accessKey = trust.FirstKeyOf(clusterID)
		}
		if clusterID == "" {
			clusterID, _ = askClusterID(command.Context(), token, a.endpoints) // Without the cluster, the config is for any of the token.
		}
		secret := access.AskSecret(command.Context(), ring, addressesOf(a.endpoints), clusterID, accessKey)
		config, certificates := client.Config{ClusterID: clusterID, AccessKey: accessKey, SecretKey: secret}, ring.Oldest().PEM()
		for _, endpoint := range a.endpoints {
			if !strings.Contains(endpoint, "://") {
				endpoint = "https://" + endpoint
			}
			config.Endpoints = append(config.Endpoints, endpoint)
		}
		if systemCA {
			certificates = nil
		} else if clusterID != "" {
			// It may be handed on without the key, and must then refuse another cluster of the token by itself.
			if certificates, err = ring.ClusterPEM(clusterID); err != nil {
				return err
			}
		}
		if err := writeConfig(file, config, certificates); err != nil {
			return err
		}
		return a.print(map[string]string{"config": file, "access_key": accessKey}, func(p page) { p.line("wrote %s; keep it private", file) })
	}
	return command
}

// askClusterID returns the one cluster that the endpoints are of. It asks as a node, since it has no key yet.
func askClusterID(ctx context.Context, token trust.Token, endpoints []string) (id string, err error) {
	standings, distrust := greet(ctx, token, endpoints)
	if len(standings) == 0 && distrust != nil {
		return "", invalid("no endpoint has this token; give the cluster's own --token-file (%v)", distrust)
	}
	for _, standing := range standings {
		said := standing.GetClusterId()
		if id = cmp.Or(id, said); said != "" && said != id {
			return "", invalid("the endpoints are of two clusters, %s and %s; give --cluster-id", id, said)
		}
	}
	if id == "" {
		return "", errs.New(errs.Unavailable, "no endpoint answers as a node of a cluster with this token; give --cluster-id, as init printed it")
	}
	return id, nil
}

// writeConfig puts the certificates, if any, beside the config, so that the two can be handed on together.
func writeConfig(file string, config client.Config, certificates []byte) error {
	if config.CAFile = ""; certificates != nil {
		path := strings.TrimSuffix(file, filepath.Ext(file)) + ".ca.pem"
		if err := writePrivate(path, certificates); err != nil {
			return err
		}
		config.CAFile = filepath.Base(path)
	}
	text, err := json.MarshalIndent(config, "", "  ")
	if err != nil {
		return err
	}
	return writePrivate(file, append(text, '\n'))
}

// writePrivate makes a file that only its owner can read. It replaces none, since that may be a secret's only copy.
func writePrivate(path string, text []byte) error {
	if old, err := os.ReadFile(path); err == nil && string(old) == string(text) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return invalid("cannot write %s: %v", path, err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_, err = file.Write(text)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		return invalid("cannot write %s: %v", path, err)
	}
	return nil
}
