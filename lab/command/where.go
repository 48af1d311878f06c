package command

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/cli/dev"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/target/etcd"
	"github.com/tidewater-imaging/varve/lab/target/s3"
	"github.com/tidewater-imaging/varve/lab/target/varve"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// whereFlags say which store to load.
type whereFlags struct {
	target     string
	endpoints  []string
	configFile string
}

func (f whereFlags) open(w *workload.Workload) (target.Target, error) {
	switch f.target {
	case "varve":
		config, err := f.varveConfig()
		return varve.Target{Config: config}, err
	case "etcd":
		if len(f.endpoints) == 0 {
			return nil, errors.New("--target etcd needs an --endpoint for each member")
		}
		onHead := func(g workload.Group) bool { return g.Condition == workload.OnHead }
		return &etcd.Target{Endpoints: f.endpoints, TrackHeads: slices.ContainsFunc(w.Groups, onHead)}, nil
	case "s3":
		return f.openS3()
	}
	return nil, fmt.Errorf("--target %s is none of varve, etcd and s3", f.target)
}

func (f whereFlags) varveConfig() (config client.Config, err error) {
	if file := f.findConfigFile(); file != "" {
		config, err = client.LoadConfig(file)
	}
	if len(f.endpoints) > 0 {
		config.Endpoints = f.endpoints
	}
	if err == nil && len(config.Endpoints) == 0 {
		err = errors.New("no cluster is known: give --config FILE or --endpoint URL, set VARVE_CONFIG, or start one with `varve dev`")
	}
	return config.WithEnvironment(), err
}

// findConfigFile looks where the varve command does, in the same order.
func (f whereFlags) findConfigFile() string {
	if file := cmp.Or(f.configFile, os.Getenv("VARVE_CONFIG")); file != "" || len(f.endpoints) > 0 {
		return file
	}
	var places []string
	if dir, err := os.UserConfigDir(); err == nil {
		places = append(places, filepath.Join(dir, "varve", "config.json"))
	}
	devDir := "varve-dev"
	if dir := os.Getenv("XDG_DATA_HOME"); dir != "" {
		devDir = filepath.Join(dir, "varve", "dev")
	} else if home, err := os.UserHomeDir(); err == nil {
		devDir = filepath.Join(home, ".local", "share", "varve", "dev")
	}
	for _, file := range append(places, filepath.Join(devDir, dev.ClusterFileName)) {
		if _, err := os.Stat(file); err == nil {
			return file
		}
	}
	return ""
}

// openS3 takes the keys from the usual variables, and the endpoint too if no flag gives one.
func (f whereFlags) openS3() (target.Target, error) {
	t := &s3.Target{
		Endpoints:    f.endpoints,
		Region:       cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1"),
		AccessKey:    os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretKey:    os.Getenv("AWS_SECRET_ACCESS_KEY"),
		SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
	if url := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")); len(t.Endpoints) == 0 && url != "" {
		t.Endpoints = []string{url}
	}
	if len(t.Endpoints) == 0 {
		return nil, errors.New("--target s3 needs an --endpoint, or AWS_ENDPOINT_URL")
	}
	return t, nil
}
