// Package client is Varve's Go library. A Client is given several gateways, and fails over, retries and
// backs off by itself.
//
// Every error that it returns is an *Error, and every answer is true: a write that fails with any code but
// Unknown was not applied and never will be, and a write is applied at most once however often it was sent.
// A read stays on one version from its first byte to its last, whichever gateways serve it.
//
//	c, err := client.New(client.Config{Endpoints: []string{"http://127.0.0.1:9400"}})
//	outcome, err := c.Publish(ctx, "tiles", []client.Change{
//		client.Put("2027/a.tif", client.Bytes(tile)).IfAbsent(),
//		client.Delete("2027/draft.tif"),
//	}, client.PublishOptions{Message: "add a tile"})
//	data, file, err := c.Read(ctx, client.Address{Namespace: "tiles", Path: "2027/a.tif"}, client.ReadOptions{})
package client

import (
	"cmp"
	"encoding/json"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/textfile"
)

// Config says where a cluster is and how patient to be with it. Only Endpoints is needed.
type Config struct {
	// Endpoints are gateways, as URLs or as host:port, which means TLS if there is a key or a CAFile.
	Endpoints []string `json:"endpoints"`
	// AccessKey and SecretKey say who is calling. Without them, only public namespaces can be read.
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
	// CAFile holds, in PEM, the authorities that the gateways' certificates may come from. Empty means the system's.
	CAFile string `json:"ca_file,omitempty"`
	// ClusterID has every other cluster refuse the client. Empty means the cluster of the first gateway that answers.
	ClusterID string `json:"cluster_id,omitempty"`

	// OnlyEndpoints keeps the client to its Endpoints. Otherwise, if it has several and all have TLS, it also uses the
	// gateways that replies name for a namespace, once it has found that it can reach them.
	// It makes the client's peers known in advance; no gain was measured. It is off because commits batch better at a
	// namespace's own gateways (journal 61). Turn it on when traffic must take given addresses, as through a proxy, or in a
	// test.
	OnlyEndpoints bool `json:"only_endpoints,omitempty"`

	// HedgeAfter is the least time after which a small read or commit is sent to a second gateway too. 0 means 200 ms:
	// at 50, one hiccup of a hot leader had all its jobs hedge at once, and each lose a connection (journal 63).
	HedgeAfter time.Duration `json:"-"`
	// RetryBudget is how long an operation is tried again while it makes no progress. 0 means 15 s.
	// An attempt that has begun within it is waited for.
	// A namespace that says it is at work on something large is making progress.
	// The context can end an operation sooner, but a write that it cuts off is left Unknown.
	RetryBudget time.Duration `json:"-"`
	// SilenceTimeout is how long to wait for a gateway that shows no sign of life. 0 means 4 s.
	SilenceTimeout time.Duration `json:"-"`
	// AnswerTimeout is how long to wait for the next byte from a gateway that is alive. It should be
	// longer than a gateway takes to give up by itself. 0 means 20 s. Large transfers get twice as long.
	AnswerTimeout time.Duration `json:"-"`

	// OnRefusal, if set, is told of each attempt that a gateway refuses as Overloaded, and of how long the refusal took.
	// The operation may yet succeed. It must not block.
	OnRefusal func(took time.Duration) `json:"-"`
	// OnAnswer, if set, is told the URL of each gateway that gives a final answer. It must not block.
	OnAnswer func(gateway string) `json:"-"`

	// MaxIdleConnections bounds those kept for small requests, and as many again for uploads. 0 means 512.
	MaxIdleConnections int `json:"-"`

	// Transport replaces the client's own connections. It must not send a request a second time, and TLS is its business.
	Transport http.RoundTripper `json:"-"`
}

// LoadConfig reads a JSON file with "endpoints", such as the cluster.json that `varve dev` writes.
// Its "ca_file" may be relative to its own folder.
func LoadConfig(file string) (Config, error) {
	var config Config
	data, err := textfile.Read(file)
	if err != nil {
		return config, errs.New(Invalid, "cannot read the config: %v", err)
	}
	if err := json.Unmarshal(data, &config); err != nil {
		return config, errs.New(Invalid, "%s is not a config: %v", file, err)
	}
	if len(config.Endpoints) == 0 {
		return config, errs.New(Invalid, `%s lists no "endpoints"`, file)
	}
	if config.CAFile != "" && !filepath.IsAbs(config.CAFile) {
		folder, _ := filepath.Split(file) // Dir and Join would take link/.. for the folder that holds the link.
		config.CAFile = folder + config.CAFile
	}
	return config, nil
}

// Client speaks to one cluster. It is safe for concurrent use, and has its own connections.
type Client struct {
	// What a small request touches lies here, and not behind pointers, so that it can be fetched at once (journal 200).
	config    Config
	transport http.RoundTripper
	// own carries the small requests in its place, unless the Config has a Transport.
	own      pool
	cluster  oneCluster
	gateways gateways
	clocks   clocks
	pace     pace
	// spare is left by a call that was answered in time.
	spare atomic.Pointer[firstAttempt[[]byte]]
	// statusTurn counts the times that Status has left its gateway for another.
	statusTurn atomic.Uint64
	branches   sync.Map // branchName → uint64
}

// New returns a client. It connects only when it is first used.
func New(config Config) (*Client, error) {
	if config.MaxIdleConnections < 0 || min(config.HedgeAfter, config.RetryBudget, config.SilenceTimeout, config.AnswerTimeout) < 0 {
		return nil, errs.New(Invalid, "no number in a client's config may be negative")
	}
	config.HedgeAfter = cmp.Or(config.HedgeAfter, 200*time.Millisecond)
	config.RetryBudget = cmp.Or(config.RetryBudget, 15*time.Second)
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, 4*time.Second)
	config.AnswerTimeout = cmp.Or(config.AnswerTimeout, 20*time.Second)
	c := &Client{config: config, transport: config.Transport}
	gateways := &c.gateways
	if err := gateways.list(config.URLs()); err != nil {
		return nil, err
	}
	// Without TLS, an address might be another cluster's, and would be sent the key in the clear.
	plain := slices.ContainsFunc(gateways.urls, func(url string) bool { return !strings.HasPrefix(url, "https://") })
	gateways.mayAdd = !config.OnlyEndpoints && gateways.listed > 1 && !plain
	if c.transport == nil {
		c.own.open(config)
		if err := config.Secure(c.own.Transport); err != nil {
			return nil, err
		}
		c.transport, c.own.DialTLSContext = c.own.Transport, c.own.dialForUploads
	}
	if config.ClusterID != "" {
		c.cluster.id.Store(&[]string{config.ClusterID})
	}
	c.cluster.RoundTripper = config.WithKey(c.transport)
	c.transport = &c.cluster
	gateways.probe = c.isReady
	return c, nil
}

func newTransport(config Config) *http.Transport {
	dialer := &net.Dialer{Timeout: config.SilenceTimeout}
	return &http.Transport{
		DialContext:         dialer.DialContext,
		DisableCompression:  true,
		MaxIdleConnsPerHost: 64,
		MaxIdleConns:        cmp.Or(config.MaxIdleConnections, 512),
		IdleConnTimeout:     idleTimeout,
		// An upload waits for the gateway's consent until the watchdog gives up on it.
		ExpectContinueTimeout: time.Hour,
	}
}

// Close drops the client's idle connections. A Transport from the Config is left to its owner.
func (c *Client) Close() {
	if c.own.Transport != nil {
		c.own.CloseIdleConnections()
	}
}
