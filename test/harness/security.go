package harness

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"strings"
	"sync"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// Token is that of every cluster in a test, so that one key and one certificate serve for all.
const Token = "the token of a test, which guards nothing"

var (
	authority = sync.OnceValue(func() *trust.Authority {
		made, err := trust.NewAuthority(Token)
		if err != nil {
			panic(err)
		}
		return made
	})

	// AsNode is an identity that nodes take for one of their own.
	AsNode = sync.OnceValue(func() *trust.Identity { return authority().Identity("127.0.0.1") })
)

// Admin is a config with the first admin key, and nothing else.
func Admin() client.Config {
	return client.Config{AccessKey: trust.FirstAccessKey, SecretKey: authority().Secret(trust.FirstAccessKey)}
}

// Keyless returns a new transport that trusts the nodes' certificates, and adds nothing to a request.
func Keyless() *http.Transport {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority().PEM())
	return &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
}

// HTTP returns a new client that nothing is denied to: it has the admin's key, and is a node where only nodes may call.
func HTTP() *http.Client {
	a := almighty{client: Keyless(), node: AsNode().Transport()}
	a.node.DisableKeepAlives = false
	return &http.Client{Transport: a}
}

type almighty struct{ client, node *http.Transport }

func (a almighty) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(r.URL.Path, "/peer/") && r.URL.Path != "/v1/Init" && r.URL.Path != "/v1/RecoverRoot" {
		return Admin().WithKey(a.client).RoundTrip(r)
	}
	r = r.Clone(r.Context())
	r.URL.Scheme = "http"
	return a.node.RoundTrip(r)
}

func (a almighty) CloseIdleConnections() {
	a.client.CloseIdleConnections()
	a.node.CloseIdleConnections()
}
