// Package promises takes real processes through scripted faults, in which it is certain who may answer and what must heal.
// The load, the record and the checks are those of lab/check.
package promises

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/test/harness"
)

var (
	seedFlag   = flag.Uint64("seed", 1, "draws the faults and the load")
	roundsFlag = flag.Int("rounds", 1, "how often each kind of fault comes; a round takes about a minute")
	jobsFlag   = flag.Int("jobs", 12, "jobs for each namespace; the busy one has three times as many")
	serveFlag  = flag.String("serve", "", "more flags for every node, such as a small --max-log-bytes")
	recordFlag = flag.String("record", "", "checks the record in this folder again, and starts no cluster")
)

func TestMain(m *testing.M) { os.Exit(harness.Main(m)) }

func TestPromisesHoldWhileNodesFailUnderLoad(t *testing.T) {
	if *recordFlag != "" {
		record, err := check.ReadRecord(*recordFlag)
		if err != nil {
			t.Fatal(err)
		}
		judge(t, record)
		return
	}
	r := startRun(t, *seedFlag, harness.Options{ServeArgs: strings.Fields(*serveFlag)})
	r.startLoad(*jobsFlag)
	for range *roundsFlag {
		for _, fault := range r.round() {
			time.Sleep(calm)
			fault()
		}
	}
	r.stopLoad()
	t.Logf("at %.1f s: wait for the garbage to go", r.Now().Seconds())
	r.awaitCollection()
	r.startLoad(*jobsFlag)
	time.Sleep(calm)
	r.wipe()
	time.Sleep(calm)
	r.stopLoad()
	t.Logf("at %.1f s: read back", r.Now().Seconds())
	r.readBack()
	judge(t, r.record)
}

func judge(t *testing.T, record *check.Record) {
	verdict := check.Check(record, floorsOf(record))
	t.Log(verdict.Summary())
	if err := verdict.Err(); err != nil {
		t.Error(err)
	}
}

// floorsOf says how much must have succeeded, and how hard the faults must have bitten.
func floorsOf(record *check.Record) check.Floors {
	if slices.ContainsFunc(record.Faults, func(fault check.Fault) bool { return fault.AllStopped }) {
		return stopFloors()
	}
	if len(record.Surveys) > 0 {
		return healingFloors()
	}
	floors := check.Floors{
		check.FewestVersions: 200,
		"versions":           2000, "fresh reads": 2000, "conflicts": 100, "snapshots": 10, "blocks of 3x": 500, "blocks of 6+3": 500,
		"in doubt, applied": 20, "in doubt, not applied": 20, "settled as failed": 20,
		"replays by key": 20, "replays by request ID": 20, "stolen keys": 10,
		"answered unavailable": 20, "answered unknown": 5, "probes for refusal": 8, "faults": 11, "new leaders": 3,
		"S3 writes": 100, "S3 reads": 100, "S3 lists": 30, "S3 conflicts": 5,
	}
	for what, least := range map[string]int{
		"versions": 1000, "versions expired under load": 800, "reads of what had expired": 100, "MiB erased under load": 20, "new leaders": 3,
		"transactions committed": 50, "transactions committed across a fault": 2, "transactions that lost": 10, "transactions expired": 3,
		"conflicts resolved": 10, "branches merged": 10,
		"transactions abandoned": 5, "transactions aborted": 5, "transactions' commits in doubt": 3, "reads in transactions": 300,
		"large commits": 5, "large transactions": 2, "large listings": 20, "skipped uploads": 30, "answered " + check.CodeSendBytes: 10,
		"snapshots removed": 5, "reads of snapshots long expired": 100, "reads of holds long expired": 100, "diffs": 30, "logs": 30,
		"namespaces at rest": 2, "shards erased during faults": 2000, "faults during which shards were erased": 6,
		"S3 writes": 20, "S3 reads": 20, "S3 lists": 10,
	} {
		floors[check.Expiring+what] = least
	}
	return floors
}

// keep saves the record and the nodes' logs where they outlive the test.
func (r *run) keep() {
	parent := os.Getenv("VARVE_TEST_LOGS")
	if parent != "" {
		r.must(os.MkdirAll(parent, 0o700))
	}
	dir, err := os.MkdirTemp(parent, fmt.Sprintf("varve-promises-seed%d-", r.record.Seed))
	r.must(err)
	r.must(check.Check(r.record, floorsOf(r.record)).Keep(dir))
	for _, name := range r.cluster.Names() {
		r.must(os.WriteFile(filepath.Join(dir, name+".log"), []byte(r.cluster.Log(name)), 0o600))
	}
	r.t.Logf("the record, whose times count from %s, and the nodes' logs are in %s", r.record.Epoch.Format("15:04:05.000"), dir)
}
