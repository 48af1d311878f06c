package node

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/doors/api"
)

// authorityFile is the certificate of the cluster's authority, for clients. It also shows that the directory has had a token.
const authorityFile = "ca.pem"

// Security is the part of a Config that says who may reach the node.
type Security struct {
	// Token is the cluster's secret. Without one there is no TLS and there are no keys: whoever reaches the node may do anything.
	Token trust.Token
	// NextToken is set while the token is being changed. ReadTokens, if it is set, says what both are to be now.
	NextToken  trust.Token
	ReadTokens func() (token, next trust.Token, err error)
	// AccessLog is the file to which a gateway adds a line for each request, if any.
	AccessLog string
	// PublicURL is where people outside reach the gateways. Links and citations begin with it.
	PublicURL string
	// PublicRateBytes is how much a gateway sends each second to all who read publications without a key. 0 means no limit.
	PublicRateBytes int64
	// CertFile and KeyFile hold the certificate that clients are shown. Without them it is one from the cluster's authority,
	// for the node's addresses and for Hosts.
	CertFile, KeyFile string
	Hosts             []string
	// PlainHTTP lets clients on other machines do without TLS.
	// It lets in clients that have no TLS, and spares them its CPU: about 0.3 s a GiB at each end, as measured on a link
	// between nodes. It is off because every request carries its key's secret (journal 49). Turn it on only behind a proxy
	// that ends TLS, over a network that nobody else can read. The figure is in journal 50.
	PlainHTTP bool

	// These are nil without a token.
	ring *trust.Ring
	port *trust.Port
	// memberOf is the cluster's ID, once that is known.
	memberOf *atomic.Pointer[string]
}

// secure puts TLS on the node's listener and on all that it dials.
func (c *Config) secure() (err error) {
	path := c.FS.PathJoin(c.Dir, authorityFile)
	if c.Token == "" {
		if _, err := c.FS.Stat(path); err == nil {
			return errs.New(errs.Invalid, "%s has been run with a token, and without it would be open to all; give --token-file", c.Dir)
		}
		return nil
	}
	c.ring, err = trust.RingOf(c.Token, c.NextToken)
	if err != nil {
		return err
	}
	c.memberOf = new(atomic.Pointer[string])
	var operator *trust.OperatorCertificate
	if c.CertFile != "" || c.KeyFile != "" {
		if operator, err = trust.LoadOperatorCertificate(c.CertFile, c.KeyFile, c.Log); err != nil {
			return err
		}
	}
	identity := c.ring.Identity(c.hosts()...)
	c.port, c.Dial = identity.Port(operator), identity.Dial(c.Dial)
	if operator != nil {
		c.Hosts = slices.Concat(c.Hosts, operator.Names())
	}
	c.Listener = c.secured(c.Listener)
	if _, err := c.FS.Stat(path); err != nil {
		c.writeAuthority(c.ring.Oldest().PEM())
	}
	return nil
}

// secureAsMember lets a client that has the directory's certificate tell this cluster from another with the same token.
func (c *Config) secureAsMember(clusterID string) error {
	if c.port == nil {
		return nil
	}
	c.port.Join(clusterID)
	c.memberOf.Store(&clusterID)
	certificate, err := c.ring.ClusterPEM(clusterID)
	if err == nil {
		c.writeAuthority(certificate)
	}
	return err
}

func (c *Config) writeAuthority(certificate []byte) {
	if err := writeIfChanged(c.FS, c.FS.PathJoin(c.Dir, authorityFile), certificate); err != nil {
		c.Log.Warn("cannot write the authority's certificate", "error", err)
	}
}

// secured gives a listener the node's TLS, if it has any.
func (s Security) secured(listener net.Listener) net.Listener {
	if s.port == nil {
		return listener
	}
	return s.port.Listener(listener)
}

// hosts returns all that a client may call this node.
func (c *Config) hosts() []string {
	hosts := append([]string{"localhost", "127.0.0.1", "::1"}, c.Hosts...)
	for _, address := range []string{c.Advertise, c.Listen} {
		if host, _, _ := net.SplitHostPort(address); host != "" {
			hosts = append(hosts, host)
		}
	}
	if name, err := os.Hostname(); err == nil {
		hosts = append(hosts, name)
	}
	addresses, _ := net.InterfaceAddrs() // A client that needs one of them says which.
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok {
			hosts = append(hosts, network.IP.String())
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func writeIfChanged(files vfs.FS, path string, text []byte) error {
	if old, err := files.Open(path); err == nil {
		was, err := io.ReadAll(old)
		if errors.Join(err, old.Close()) == nil && bytes.Equal(was, text) {
			return nil
		}
	}
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// screen keeps what is between nodes from all who lack the token, and keys off wires that others can read.
func (s Security) screen(next http.Handler) http.Handler {
	if s.port == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, path := trust.ConnOf(r.Context()), r.URL.Path
		unplaced, joined := conn.Unplaced()
		if unplaced {
			w.Header().Set("Connection", "close")
		}
		switch {
		case !conn.Peer() && (strings.HasPrefix(path, "/peer/") || path == "/v1/Init" || path == recoverRootPath) && !forS3(r):
			api.WriteError(w, r, errs.New(errs.Denied, "this is only for those who hold the cluster's token; no access key opens it"))
		case !conn.Encrypted() && !s.PlainHTTP && (!openToAll(path) || forS3(r)) && !fromLoopback(r):
			refuse(w, r, errs.New(errs.Denied, "use https: this node takes plain HTTP only from its own machine, unless it is started with --plain-http"))
		case unplaced && joined:
			refuse(w, r, errs.New(errs.Unavailable, "this node was starting when the connection was made; connect again"))
		default:
			next.ServeHTTP(w, r)
		}
	})
}
