package s3

import (
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// shortestBucket is S3's rule, by which an SDK goes. So s3.localhost has no bucket in it, and my.tiles.localhost has.
const shortestBucket = 3

// checkHost refuses a request that has its bucket in the host's name, as SDKs put it unless they are told otherwise. Its key's
// first folder would be taken for the bucket. A host that is none of the node's own has a bucket in it if it lies under one of
// those, or begins with what could be one: a mistyped bucket looks just like a proxy's name.
func (r *request) checkHost() error {
	host := strings.ToLower(strings.TrimSuffix((&url.URL{Host: r.Host}).Hostname(), "."))
	bucket, domain, dotted := strings.Cut(host, ".")
	if !dotted || net.ParseIP(host) != nil || slices.Contains(r.hosts, host) {
		return nil
	}
	under := func(own string) bool {
		before, found := strings.CutSuffix(host, "."+own)
		return found && len(before) >= shortestBucket
	}
	mayBeBucket := len(bucket) >= shortestBucket && !slices.Contains(r.hosts, "*."+domain)
	if l := locate(bucket, ""); !mayBeBucket && !slices.ContainsFunc(r.hosts, under) && (!l.named() || !r.caller.Knows(l.namespace)) {
		return nil
	}
	return refusal(http.StatusBadRequest, "InvalidRequest", "the bucket goes in the path, and not in the host's name: set the client to path style. "+
		"If %.255s is a name of the gateway itself, start that with --tls-host and this name", host)
}
