package trust

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/socket"
)

const (
	// renewEvery is by the monotonic clock.
	renewEvery = 24 * time.Hour
	// certificateLife is long, so that clients accept a node whose clock was years behind when it signed. A short one
	// would guard nothing: whoever can read the key out of a node's memory can read the token too.
	certificateLife = 10 * 365 * 24 * time.Hour
	// peerName is the server name by which a caller asks to be taken for a node.
	peerName = "peer.varve.internal"
)

// Dial opens a connection to an address.
type Dial = func(ctx context.Context, address string) (net.Conn, error)

// Identity is one process's certificate from the authority. Its key never leaves memory, and it renews itself.
type Identity struct {
	ring *Ring
	// peers is for both ends of a connection between nodes.
	peers *tls.Config

	mu      sync.Mutex
	hosts   []string
	current *tls.Certificate
	made    time.Time
	signers []*Authority
}

// Identity returns an identity that clients accept under the given host names and IP addresses.
func (a *Authority) Identity(hosts ...string) *Identity { return NewRing(a).Identity(hosts...) }

// Identity is that of an authority, but follows the ring as it changes.
func (r *Ring) Identity(hosts ...string) *Identity {
	id := &Identity{ring: r, hosts: hosts}
	id.peers = &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: peerName, ClientAuth: tls.RequireAnyClientCert,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.certificate() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.certificate() },
		// verifyPeer takes the place of the usual check.
		InsecureSkipVerify: true, VerifyConnection: r.verifyPeer,
		// A batch goes in as few records as will hold it, from the first byte on.
		DynamicRecordSizingDisabled: true, SessionTicketsDisabled: true,
	}
	return id
}

// certificate is for other nodes, and has one leaf for each of the ring's tokens.
func (id *Identity) certificate() (*tls.Certificate, error) {
	id.mu.Lock()
	defer id.mu.Unlock()
	held := id.ring.All()
	if id.current != nil && time.Since(id.made) < renewEvery && slices.Equal(held, id.signers) {
		return id.current, nil
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Varve node"}, NotBefore: longAgo(), NotAfter: time.Now().Add(certificateLife),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range id.hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	made := &tls.Certificate{PrivateKey: key}
	for _, authority := range held {
		leaf, err := authority.sign(template, authority.certificate, &key.PublicKey)
		if err != nil {
			return nil, fmt.Errorf("make a certificate for %q: %w", id.hosts, err)
		}
		made.Certificate, made.Leaf = append(made.Certificate, leaf.Raw), cmp.Or(made.Leaf, leaf)
	}
	id.current, id.made, id.signers = made, time.Now(), held
	return id.current, nil
}

// clientsCertificate has only the first leaf, since clients take any that follows for an authority's.
func (id *Identity) clientsCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	all, err := id.certificate()
	if err != nil || len(all.Certificate) == 1 {
		return all, err
	}
	return &tls.Certificate{Certificate: all.Certificate[:1], PrivateKey: all.PrivateKey, Leaf: all.Leaf}, nil
}

// Dial returns a Dial on which each end has proved that it holds the token. It builds on `plain`, or on TCP if that is nil.
func (id *Identity) Dial(plain Dial) Dial {
	if plain == nil {
		plain = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		raw, err := plain(ctx, address)
		if err != nil {
			return nil, err
		}
		c, err := socket.Client(ctx, raw, id.peers)
		if err != nil {
			if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
				err = errs.New(errs.Denied, "it does not speak TLS; was it started without the token?")
			}
			return nil, &net.OpError{Op: "dial", Net: "tls", Addr: raw.RemoteAddr(), Err: err}
		}
		return c, nil
	}
}

// Transport makes HTTP requests as a node. Their URLs say "http", since TLS lies beneath.
func (id *Identity) Transport() *http.Transport {
	dial := id.Dial(nil)
	return &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
	}
}
