package node

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// screenPages keeps web pages from using a browser that can reach the node. No page of another site may change anything.
// Without keys, a page could also point its own name at the node, and so be of the same site: then only the node's names will do.
func (c *Config) screenPages(next http.Handler) http.Handler {
	origins := http.NewCrossOriginProtection()
	var hosts []string
	if c.Token == "" {
		hosts = c.hosts()
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case origins.Check(r) != nil:
			refuse(w, r, errs.New(errs.Denied, "a web page of another site may not ask this"))
		case c.Token == "" && !isOwnHost(r.Host, hosts) && !takesAnyHost(r):
			refuse(w, r, errs.New(errs.Denied, "this node has no token, so it answers only to its own names; use its address, or start it with --tls-host and that name"))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// takesAnyHost is for scrapers, and for nodes, whose --join may use any name. A page's POST has an Origin, and its GET opens no link.
func takesAnyHost(r *http.Request) bool {
	return !forS3(r) && (openToAll(r.URL.Path) || strings.HasPrefix(r.URL.Path, "/peer/") && r.Header["Origin"] == nil)
}

// isOwnHost also takes what no site can be called: an address, or a name without a dot.
func isOwnHost(host string, own []string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil || !strings.Contains(host, ".") {
		return true
	}
	return slices.ContainsFunc(own, func(name string) bool { return strings.EqualFold(name, strings.TrimSuffix(host, ".")) })
}
