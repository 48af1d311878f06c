package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/relay"
)

// mirror runs the command at the second site, with a relay to each of the source's gateways. Its lag is the one that `status` shows.
func (s source) mirror(measuring context.Context, secondFile string, roundTrip time.Duration) error {
	ctx, stop := context.WithCancel(context.WithoutCancel(measuring))
	defer stop()
	second, _, err := connect(secondFile)
	if err != nil {
		return err
	}
	farFile := filepath.Join(filepath.Dir(secondFile), "source.json")
	if err := s.writeFarConfig(ctx, farFile, roundTrip); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "bin/varve", "mirror", "create", s.name, "--from", farFile, "--config", secondFile)
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return err
	}
	defer func() { stop(); _ = command.Wait() }() // It has been killed.
	if err := s.awaitLevel(ctx, second); err != nil {
		return err
	}
	fmt.Println("ready")
	var worst time.Duration
	var shown []string
	for seconds := 1; measuring.Err() == nil; seconds++ {
		time.Sleep(time.Second)
		lag := time.Since(s.levelAt(ctx, second))
		worst = max(worst, lag)
		if seconds%10 == 0 {
			shown = append(shown, lag.Round(time.Second).String())
		}
	}
	ended := time.Now()
	err = s.awaitLevel(ctx, second)
	fmt.Printf("the mirror's lag was at most %v, and it was level %v after the load; every 10 s: %s\n",
		worst.Round(time.Second), time.Since(ended).Round(time.Second), strings.Join(shown, " "))
	if err != nil {
		return err
	}
	// A promotion compares the two.
	return exec.CommandContext(ctx, "bin/varve", "mirror", "promote", s.name, "--config", secondFile).Run()
}

func (s source) writeFarConfig(ctx context.Context, file string, roundTrip time.Duration) error {
	far := s.config
	far.Endpoints, far.OnlyEndpoints = nil, true
	for _, endpoint := range s.config.Endpoints {
		address, err := relay.Start(ctx, "127.0.0.1", strings.TrimPrefix(endpoint, "https://"), roundTrip)
		if err != nil {
			return err
		}
		far.Endpoints = append(far.Endpoints, "https://"+address)
	}
	text, err := json.Marshal(far)
	if err != nil {
		return err
	}
	return os.WriteFile(file, text, 0o600)
}

// levelAt is zero until the first round has ended, and while the second site does not answer.
func (s source) levelAt(ctx context.Context, second *client.Client) time.Time {
	ns, err := second.GetNamespace(ctx, s.name)
	if err != nil || ns.Mirror == nil || ns.Mirror.Following == nil {
		return time.Time{}
	}
	return ns.Mirror.Following.LevelAt
}

func (s source) awaitLevel(ctx context.Context, second *client.Client) error {
	for began := time.Now(); time.Since(began) < 10*time.Minute; time.Sleep(200 * time.Millisecond) {
		if s.levelAt(ctx, second).After(began) {
			return nil
		}
	}
	return errors.New("the mirror has not caught up")
}
