package client

import (
	"fmt"
	"maps"
	"net/http"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// oneCluster keeps a client to one cluster, though an address may come to be another's, with the same token and the same
// names. Every request says which it is meant for: the config's, or else the first that answered.
type oneCluster struct {
	http.RoundTripper
	id atomic.Pointer[[]string]
}

func (o *oneCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	if id := o.id.Load(); id != nil {
		meant := *request
		meant.Header = make(http.Header, len(request.Header)+1)
		maps.Copy(meant.Header, request.Header)
		meant.Header[varvepb.HeaderCluster] = *id
		return o.RoundTripper.RoundTrip(&meant)
	}
	response, err := o.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := o.hear(clusterOf(response)); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response, nil
}

func clusterOf(response *http.Response) string {
	if id := response.Header[varvepb.HeaderCluster]; len(id) == 1 {
		return id[0]
	}
	return ""
}

// hear takes the cluster that answered a request which named none. Several such may be under way at once.
func (o *oneCluster) hear(id string) error {
	if id != "" && !o.id.CompareAndSwap(nil, &[]string{id}) && id != o.known() {
		return fmt.Errorf("it is of cluster %.64s, and this client speaks to %s", id, o.known())
	}
	return nil
}

func (o *oneCluster) known() string {
	if id := o.id.Load(); id != nil {
		return (*id)[0]
	}
	return ""
}

// ClusterID is that of the Config, or else that of the first gateway that answered. Until one has, it is empty.
func (c *Client) ClusterID() string { return c.cluster.known() }
