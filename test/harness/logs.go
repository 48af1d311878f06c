package harness

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/tidewater-imaging/varve/lab/processes/child"
)

const (
	// logFile is where `varve dev` sends a node's output, within the node's directory.
	logFile    = "serve.log"
	shownLines = 25
)

// Log returns all that a node has printed, over all its starts.
func (c *Cluster) Log(name string) string {
	c.t.Helper()
	text, err := os.ReadFile(filepath.Join(c.Node(name).Dir, logFile))
	c.must(err)
	return string(text)
}

// logs returns every log by the name of its writer. It works even if the cluster never became ready.
func (c *Cluster) logs(yield func(name, text string) bool) {
	paths, _ := filepath.Glob(filepath.Join(c.Dir(), "*", logFile))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		if !yield(filepath.Base(filepath.Dir(path)), string(text)) {
			return
		}
	}
	text, _ := os.ReadFile(filepath.Join(c.root, "dev.log"))
	yield("dev", string(text))
}

func (c *Cluster) checkLogs() {
	for name, text := range c.logs {
		if report := child.Crash(text); report != "" {
			c.t.Errorf("%s crashed or raced:\n%s", name, report)
		}
	}
}

func (c *Cluster) showLogs() {
	keep := os.Getenv(logsVariable)
	if keep != "" {
		keep = filepath.Join(keep, filepath.Base(filepath.Dir(c.root)))
		c.must(os.MkdirAll(keep, 0o700))
		c.t.Logf("the nodes' logs are in %s", keep)
	}
	for name, text := range c.logs {
		if keep != "" {
			c.must(os.WriteFile(filepath.Join(keep, name+".log"), []byte(text), 0o600))
			continue
		}
		lines := strings.Split(strings.TrimSpace(text), "\n")
		c.t.Logf("the log of %s ends with:\n%s", name, strings.Join(lines[max(0, len(lines)-shownLines):], "\n"))
	}
}
