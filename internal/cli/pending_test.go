package cli

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestARemovalSaysThatItIsPendingAndForWhom(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 3})
	s := shell{t, cluster.Endpoints()[0], cluster.ConfigFile(), cluster.Client()}
	for _, line := range []string{"ns create tiles", "snapshot create varve://tiles paper", "key create lab"} {
		s.want(0, strings.Fields(line)...)
	}
	away := cluster.Names()[2]
	cluster.Kill(away)
	for _, line := range []string{"key rm lab", "snapshot rm tiles paper --yes"} {
		args := append(strings.Fields(line), "--config", s.config, "--endpoint", s.endpoint, "--retry-for", "1ms")
		harness.Eventually(t, line+" to be pending", func() error {
			status, output := run(t, append(args, "--json")...)
			if status != 5 && status != 6 {
				t.Fatalf("%s gave exit %d, while a node is away", line, status)
			}
			if e := errorIn(t, output); !slices.Equal(e.UnheardBy, []string{away}) {
				return &client.Error{Code: e.Code, Message: e.Message}
			}
			return nil
		})
		harness.Eventually(t, "its repeat to be pending", func() error {
			var said bytes.Buffer
			status := Run(t.Context(), args, nil, &said, &said)
			if status != 5 && status != 6 {
				t.Fatalf("a repeat of %s gave exit %d, while a node is away", line, status)
			}
			if !strings.HasPrefix(said.String(), "varve: pending: ") || !strings.Contains(said.String(), away) {
				return &client.Error{Message: said.String()}
			}
			return nil
		})
	}
	cluster.Restart(away)
	s.want(0, "key", "rm", "lab", "--retry-for", "1m")
}
