package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// Files this short might be equal by chance, and then be stored once.
const leastDistinctBytes = 8

// Limited is a namespace whose jobs fill its quota, and then go on with what needs no room. Its first version has 513 KiB.
func Limited(quotaBytes uint64) NamespaceLoad {
	return NamespaceLoad{Name: "limited", Protection: "auto", QuotaBytes: quotaBytes, Rest: time.Second / 2, Jobs: Jobs{Plain: 4, Scribes: 1}}
}

func (c *Call) atQuota() bool {
	return c.Code == client.Full && (strings.Contains(c.Message, "namespace's quota") || strings.Contains(c.Message, "whole quota"))
}

// checkQuota sums what the versions hold from the record, and so takes no count of the cluster's on trust.
func (c *checker) checkQuota() {
	if c.QuotaBytes == 0 {
		return
	}
	sizes, stored := map[uint64]int64{}, int64(0)
	for version, w := range c.authors[1:] {
		for _, change := range w.Changes {
			if content := change.Content; content != nil && content.Size >= max(leastDistinctBytes, sizes[content.Seed]) {
				stored, sizes[content.Seed] = stored+content.Size-sizes[content.Seed], content.Size
			}
		}
		if uint64(stored) > c.QuotaBytes {
			c.breach(withinQuota, fmt.Sprintf("version %d brings the stored bytes to %d, past the quota of %d", version+1, stored, c.QuotaBytes), w)
			break
		}
	}
	if slices.ContainsFunc(c.Calls, (*Call).atQuota) {
		c.count(QuotasReached)
	}
}

// QuotasReached counts the namespaces that refused some write for their quota.
const QuotasReached = "quotas reached"
