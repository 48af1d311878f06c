package harness

import (
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
)

// Metric returns the sum of a metric without labels over the running nodes.
func (c *Cluster) Metric(metric string) (sum float64) {
	c.t.Helper()
	for _, name := range c.Running() {
		sum += c.metric(name, metric)
	}
	return sum
}

// NodeMetric returns a metric without labels of one node.
func (c *Cluster) NodeMetric(name, metric string) float64 {
	c.t.Helper()
	return c.metric(name, metric)
}

func (c *Cluster) metric(name, metric string) float64 {
	c.t.Helper()
	value, found := c.metricIfAny(name, metric)
	if !found {
		c.t.Fatalf("%s has no metric %s", name, metric)
	}
	return value
}

func (c *Cluster) metricIfAny(name, metric string) (value float64, found bool) {
	c.t.Helper()
	response, err := http.Get(c.Node(name).Metrics)
	c.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	c.must(err)
	_, rest, _ := strings.Cut(string(text), "\n"+metric+" ")
	figure, _, _ := strings.Cut(rest, "\n")
	value, err = strconv.ParseFloat(figure, 64)
	return value, err == nil
}

// StoreBytes returns the size of the files that hold shards, on all nodes.
func (c *Cluster) StoreBytes() (sum int64) {
	for _, node := range c.Nodes() {
		for _, folder := range []string{"large", "segments"} {
			// A file that goes meanwhile takes no space.
			_ = filepath.WalkDir(filepath.Join(node.Dir, "store", folder), func(_ string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return nil
				}
				if info, err := entry.Info(); err == nil {
					sum += info.Size()
				}
				return nil
			})
		}
	}
	return sum
}
