// Package varve puts load on a Varve cluster, through the public client and nothing else.
package varve

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/lab/target"
)

const (
	labelKey     = "lab"
	maxPageFiles = 10_000
)

// Target is a Varve cluster.
type Target struct {
	Config client.Config
}

// Abilities implements target.Target.
func (t Target) Abilities() target.Abilities {
	return target.Abilities{
		Name: "varve", Versioned: true, Consecutive: true, Expires: true, Transactions: true, Diffs: true, Adoptable: true,
		BatchFiles: 1000, BatchBytes: 128 << 20,
	}
}

// Metrics asks the cluster for its nodes, since a list of endpoints need only name some gateways.
func (t Target) Metrics(ctx context.Context) (target.Metrics, error) {
	c, err := client.New(t.Config)
	if err != nil {
		return target.Metrics{}, err
	}
	defer c.Close()
	nodes, err := c.ListNodes(ctx)
	metrics := target.Metrics{Elections: "varve_elections_total", Overdue: "varve_upkeep_overdue_seconds"}
	for _, node := range nodes {
		metrics.URLs = append(metrics.URLs, "http://"+node.Address+"/metrics")
	}
	return metrics, err
}

// Connect implements target.Target.
func (t Target) Connect(_ context.Context, maxIdle int) (target.Conn, error) {
	c, config := &conn{refused: func(time.Duration) {}, translation: new(translation)}, t.Config
	config.OnRefusal = func(took time.Duration) { c.refused(took) }
	config.OnAnswer = c.hear
	config.MaxIdleConnections = maxIdle
	var err error
	c.client, err = client.New(config)
	return c, err
}

type conn struct {
	client      *client.Client
	refused     func(time.Duration)
	translation *translation

	// A transaction is renewed in the background, so answers can come on several goroutines.
	mu      sync.Mutex
	gateway string
}

func (c *conn) hear(gateway string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gateway = gateway
}

func (c *conn) Gateway() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gateway
}

func (c *conn) Home(ctx context.Context, namespace string) (string, error) {
	ns, err := c.client.GetNamespace(ctx, namespace)
	return strings.Join(slices.Sorted(slices.Values(ns.Replicas)), "+"), err
}

func (c *conn) OnRefusal(report func(time.Duration)) { c.refused = report }

func (c *conn) Close() { c.client.Close() }

func (c *conn) Create(ctx context.Context, namespace string, settings target.Settings) error {
	_, err := c.client.CreateNamespace(ctx, namespace, client.CreateOptions{Settings: client.Settings{
		BlockSize:    settings.BlockSize,
		KeepVersions: &settings.Retain.Versions,
		KeepFor:      new(time.Duration(settings.Retain.Seconds * float64(time.Second))),
	}})
	if client.Code(err) == client.Conflict {
		return nil
	}
	return err
}

// Warm learns the namespace's logged time and its gateways, which a first write would stop to ask for, and then connects to one of those.
func (c *conn) Warm(ctx context.Context, namespace string) (err error) {
	for i := 0; i < 2 && err == nil; i++ {
		_, err = c.client.GetNamespace(ctx, namespace)
	}
	return err
}

func (c *conn) Commit(ctx context.Context, commit *target.Commit) (target.Outcome, error) {
	options := client.PublishOptions{Key: commit.Key, IfHead: commit.IfHead, Protection: commit.Protection}
	prefetch.Object(c.client)
	prefetch.Object(c.translation)
	c.hear("")
	outcome, err := c.client.Publish(ctx, commit.Namespace, c.translation.changesOf(commit), options)
	if err != nil && client.Code(err) != client.Conflict { // An upload that has failed before its end may still be reading.
		c.translation = new(translation)
	}
	return target.Outcome{Version: outcome.Version, Replayed: outcome.Replayed}, err
}

func (c *conn) Abandon(ctx context.Context, commit *target.Commit) error {
	transaction, err := c.client.Begin(ctx, commit.Namespace, client.BeginOptions{TTL: commit.TTL})
	if err == nil {
		_, err = transaction.Publish(ctx, new(translation).changesOf(commit), client.PublishOptions{Protection: commit.Protection})
	}
	return err
}

func address(namespace string, at target.Ref, path string) client.Address {
	a := client.Address{Namespace: namespace, Ref: at.Snapshot, Path: path}
	if at.Pinned && at.Snapshot == "" {
		a.Ref = client.VersionRef(at.Version)
	}
	return a
}

func (c *conn) Read(ctx context.Context, read target.Read) (*target.File, error) {
	prefetch.Object(c.client)
	options := client.ReadOptions{Offset: read.Offset, Length: read.Length, Large: read.Large}
	r, err := c.client.Open(ctx, address(read.Namespace, read.At, read.Path), options)
	if read.Length > 0 && client.Code(err) == client.Invalid {
		return nil, target.ErrPastEnd
	}
	if err != nil {
		return nil, err
	}
	return &target.File{At: r.At, Version: r.Version, Size: r.Size, Label: r.Metadata[labelKey], Body: r}, nil
}

func (c *conn) List(ctx context.Context, namespace string, at target.Ref, prefix string, limit int) (*target.Listing, error) {
	listing := &target.Listing{}
	a, options := address(namespace, at, prefix), client.ListOptions{Recursive: true}
	for {
		options.Limit = min(limit-len(listing.Files), maxPageFiles)
		page, err := c.client.List(ctx, a, options)
		if options.From != nil && client.Code(err) == client.NotFound {
			return nil, &target.MovedOnError{At: listing.At, Err: err}
		}
		if err != nil {
			return nil, err
		}
		if options.From == nil {
			listing.At = page.At
		}
		for _, file := range page.Files {
			listing.Files = append(listing.Files, target.Entry{Path: file.Path, Version: file.Version, Size: file.Size})
		}
		if len(page.Next) == 0 || len(listing.Files) >= limit {
			return listing, nil
		}
		a, options.From = a.Pin(listing.At), page.Next
	}
}

func (c *conn) Diff(ctx context.Context, namespace string, from uint64) (*target.Diff, error) {
	diff := &target.Diff{}
	for page, err := range c.client.DiffPages(ctx, namespace, client.DiffOptions{FromRef: client.VersionRef(from), Limit: maxPageFiles}) {
		if err != nil {
			return nil, err
		}
		diff.From, diff.To = page.FromVersion, page.ToVersion
		for _, d := range page.Differences {
			switch d.Kind {
			case "added":
				d.SizeBefore = -1
			case "deleted":
				d.SizeAfter = -1
			}
			diff.Paths = append(diff.Paths, target.Difference{Path: d.Path, SizeBefore: d.SizeBefore, SizeAfter: d.SizeAfter})
		}
	}
	return diff, nil
}

func (c *conn) Snapshot(ctx context.Context, namespace, name string) (uint64, error) {
	outcome, err := c.client.CreateSnapshot(ctx, namespace, "", name)
	return outcome.Version, err
}

func (c *conn) DeleteSnapshot(ctx context.Context, namespace, name string) error {
	return c.client.DeleteSnapshot(ctx, namespace, name)
}
