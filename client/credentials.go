package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"maps"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/textfile"
)

// handshakeTimeout only ends a handshake that its request has long given up on.
const handshakeTimeout = 30 * time.Second

// WithEnvironment returns the config with what VARVE_ACCESS_KEY, VARVE_SECRET_KEY and VARVE_CA_FILE say in place of its own.
func (c Config) WithEnvironment() Config {
	if key, set := os.LookupEnv("VARVE_ACCESS_KEY"); set {
		c.AccessKey, c.SecretKey = key, os.Getenv("VARVE_SECRET_KEY")
	}
	c.CAFile = cmp.Or(os.Getenv("VARVE_CA_FILE"), c.CAFile)
	return c
}

// URLs returns the endpoints, so that no secret goes without TLS unless one says "http://".
func (c Config) URLs() []string {
	urls := make([]string, len(c.Endpoints))
	for i, endpoint := range c.Endpoints {
		if urls[i] = endpoint; (c.SecretKey != "" || c.CAFile != "") && !strings.Contains(endpoint, "://") {
			urls[i] = "https://" + endpoint
		}
	}
	return urls
}

// Secure gives a transport of the caller's own the TLS that the client's has. That keeps it to HTTP/1.1, which costs less than HTTP/2.
func (c Config) Secure(transport *http.Transport) error {
	transport.TLSClientConfig, transport.TLSHandshakeTimeout = &tls.Config{DynamicRecordSizingDisabled: true}, handshakeTimeout
	if c.CAFile == "" {
		return nil
	}
	text, err := textfile.Read(c.CAFile)
	if err != nil {
		return invalid("cannot read the config's ca_file: %v", err)
	}
	if transport.TLSClientConfig.RootCAs = x509.NewCertPool(); !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(text) {
		return invalid("%s holds no certificate", c.CAFile)
	}
	return nil
}

// WithKey returns a transport that adds the config's key to every request.
func (c Config) WithKey(transport http.RoundTripper) http.RoundTripper {
	if authorization := c.authorization(); authorization != "" {
		return keyed{transport, []string{authorization}}
	}
	return transport
}

// authorization returns the header that carries the config's key, or "" if it has none.
func (c Config) authorization() string {
	if c.AccessKey == "" && c.SecretKey == "" {
		return ""
	}
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(c.AccessKey+":"+c.SecretKey))
}

type keyed struct {
	http.RoundTripper
	authorization []string
}

func (k keyed) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header["Authorization"] != nil {
		return k.RoundTripper.RoundTrip(request) // It is signed in a way of its own, such as S3's.
	}
	signed := *request
	signed.Header = make(http.Header, len(request.Header)+1)
	maps.Copy(signed.Header, request.Header)
	signed.Header["Authorization"] = k.authorization
	return k.RoundTripper.RoundTrip(&signed)
}

// CloseIdleConnections passes on what an http.Client asks.
func (k keyed) CloseIdleConnections() {
	(&http.Client{Transport: k.RoundTripper}).CloseIdleConnections()
}
