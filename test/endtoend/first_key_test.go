package endtoend

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// S3's tools are given a config's key, and not its cluster's ID.
func TestTheFirstKeyThatIsWrittenForOneClusterIsDeniedByAnotherWithTheSameToken(t *testing.T) {
	t.Parallel()
	own, other := harness.Start(t, harness.Options{Nodes: 1}), harness.Start(t, harness.Options{Nodes: 1})
	token, written := filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "admin.json")
	must(t, os.WriteFile(token, []byte(harness.Token), 0o600))
	config := []string{"config", written, "--json", "--token-file", token, "--endpoint", own.Endpoints()[0]}
	harness.Run(t, harness.Command{Args: append(config, "--endpoint", other.Endpoints()[0])}).Fails(t, client.Invalid)
	harness.Run(t, harness.Command{Args: config}).OK(t)
	for _, file := range []string{written, own.ConfigFile()} {
		loaded, err := client.LoadConfig(file)
		must(t, err)
		key := client.Config{AccessKey: loaded.AccessKey, SecretKey: loaded.SecretKey}
		_, err = own.ClientWith(key).ListKeys(t.Context())
		must(t, err)
		if _, err := other.ClientWith(key).ListKeys(t.Context()); client.Code(err) != client.Denied || loaded.ClusterID == "" {
			t.Errorf("%s names the cluster %q, and the other answers its key with %v", file, loaded.ClusterID, err)
		}
	}
}

// A client without a key is given only the authority's file.
func TestTheAuthorityThatIsWrittenForOneClusterAcceptsNoOtherWithTheSameToken(t *testing.T) {
	t.Parallel()
	own, other := harness.Start(t, harness.Options{Nodes: 1}), harness.Start(t, harness.Options{Nodes: 1})
	token, written := filepath.Join(t.TempDir(), "token"), filepath.Join(t.TempDir(), "admin.json")
	must(t, os.WriteFile(token, []byte(harness.Token), 0o600))
	for range 2 { // It comes out the same, and so may be written again.
		harness.Run(t, harness.Command{Args: []string{"config", written, "--token-file", token, "--endpoint", own.Endpoints()[0]}}).OK(t)
	}
	for _, file := range []string{written, own.ConfigFile()} {
		loaded, err := client.LoadConfig(file)
		must(t, err)
		authority, err := os.ReadFile(loaded.CAFile)
		must(t, err)
		dialer := tls.Dialer{Config: &tls.Config{RootCAs: x509.NewCertPool()}}
		dialer.Config.RootCAs.AppendCertsFromPEM(authority)
		shakeHands := func(c *harness.Cluster) error {
			conn, err := dialer.DialContext(t.Context(), "tcp", strings.TrimPrefix(c.Endpoints()[0], "https://"))
			if err == nil {
				_ = conn.Close()
			}
			return err
		}
		must(t, shakeHands(own))
		err = shakeHands(other)
		if invalid, _ := errors.AsType[x509.CertificateInvalidError](err); invalid.Reason != x509.CANotAuthorizedForThisName {
			t.Errorf("with %s, a handshake with the other cluster gives %v", loaded.CAFile, err)
		}

		// Varve's own client passes over it.
		loaded.Endpoints, loaded.OnlyEndpoints = append(other.Endpoints(), own.Endpoints()...), true
		c, err := client.New(loaded)
		must(t, err)
		t.Cleanup(c.Close)
		for range 4 {
			_, err = c.ListKeys(t.Context())
			must(t, err)
		}
	}
}
