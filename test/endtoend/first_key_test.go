package endtoend

import (
	"os"
	"path/filepath"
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
