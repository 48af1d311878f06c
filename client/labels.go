package client

import (
	"context"
	"strconv"
)

// SourceLabels returns those by which a copy into another namespace records where it is from. The address must be at a version or
// a snapshot, or else in a branch, which has no version. There are none if the cluster is below level 3.
func (c *Client) SourceLabels(ctx context.Context, from Address) (map[string]string, error) {
	ns, err := c.GetNamespace(ctx, from.Namespace)
	if err != nil || ns.ClusterLevel == 0 && !ns.Limited { // Only level 3 has limited keys.
		return nil, err
	}
	labels := map[string]string{"source": from.String()}
	changing, err := c.MayChange(ctx, from)
	if err != nil || changing {
		return labels, err
	}
	page, err := c.List(ctx, from, ListOptions{Limit: 1})
	labels["source-version"] = strconv.FormatUint(page.At, 10)
	return labels, err
}
