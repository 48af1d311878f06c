//go:build linux

package main

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"github.com/tidewater-imaging/varve/lab/relay"
)

// moveAway has the config name one endpoint, a relay to the first node. It lasts until the context ends.
func (c *cluster) moveAway(ctx context.Context, roundTrip time.Duration) error {
	address, err := relay.Start(ctx, hubHost, hostOf(0)+port, roundTrip)
	if err != nil {
		return err
	}
	text, err := json.Marshal(map[string]any{
		"endpoints": []string{"https://" + address}, "access_key": c.config.AccessKey, "secret_key": c.config.SecretKey, "ca_file": c.config.CAFile,
	})
	if err != nil {
		return err
	}
	return os.WriteFile(c.configFile(), text, 0o600)
}
