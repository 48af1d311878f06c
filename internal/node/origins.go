package node

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/console"
	"github.com/tidewater-imaging/varve/internal/doors/patient"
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
		case c.Token == "" || !isForOtherSites(r):
			next.ServeHTTP(w, r)
		case r.Method == http.MethodOptions:
			answerPreflight(w, r)
		default:
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Header().Set("Access-Control-Expose-Headers", "*")
			next.ServeHTTP(w, r)
		}
	})
}

// isForOtherSites picks the reads whose replies any site's page may see: those of files, and S3's. The origin "*" lets no cookie
// or password of the browser's come along, so a page reads only what is public, or what it has a link or a key for. A node without
// a token has everything public, and so allows none. A reply to a request without a key may be kept by a proxy, and given to a page later.
func isForOtherSites(r *http.Request) bool {
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == http.MethodOptions && r.Header["Origin"] != nil
	if !reads || r.Header["Origin"] == nil && r.Header["Authorization"] != nil {
		return false
	}
	return strings.HasPrefix(r.URL.Path, "/v1/files/") || console.ServesDataset(r) || forS3(r)
}

func answerPreflight(w http.ResponseWriter, r *http.Request) {
	if asked := r.Header.Get("Access-Control-Request-Method"); asked != http.MethodGet && asked != http.MethodHead {
		refuse(w, r, errs.New(errs.Denied, "a web page of another site may only read"))
		return
	}
	patient.LimitLeftovers(w, r)
	h := w.Header()
	h.Set("Access-Control-Allow-Origin", "*")
	h.Set("Access-Control-Allow-Methods", "GET, HEAD")
	h.Set("Access-Control-Allow-Headers", strings.Join(r.Header["Access-Control-Request-Headers"], ", "))
	h.Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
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
