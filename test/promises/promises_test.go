package promises

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/test/harness"
)

const shownPerPromise = 3

var (
	seedFlag   = flag.Uint64("seed", 1, "draws the faults and the load")
	roundsFlag = flag.Int("rounds", 1, "how often each kind of fault comes; a round takes about a minute")
	jobsFlag   = flag.Int("jobs", 12, "jobs for each namespace; the busy one has three times as many")
	serveFlag  = flag.String("serve", "", "more flags for every node, such as a small --max-log-bytes")
	recordFlag = flag.String("record", "", "checks this kept record.json again, and starts no cluster")
)

func TestMain(m *testing.M) { os.Exit(harness.Main(m)) }

func TestPromisesHoldWhileNodesFailUnderLoad(t *testing.T) {
	if *recordFlag != "" {
		judge(t, load(t, *recordFlag))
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
	t.Logf("at %.1f s: wait for the garbage to go", time.Since(r.epoch).Seconds())
	r.awaitCollection()
	r.startLoad(*jobsFlag)
	time.Sleep(calm)
	r.wipe()
	time.Sleep(calm)
	r.stopLoad()
	t.Logf("at %.1f s: read back", time.Since(r.epoch).Seconds())
	r.readBack()
	judge(t, r.record)
}

func judge(t *testing.T, record *Record) {
	verdict := Check(record)
	summary := fmt.Sprintf("seed %d", record.Seed)
	for _, what := range slices.Sorted(maps.Keys(verdict.Counts)) {
		summary += fmt.Sprintf("; %s: %d", what, verdict.Counts[what])
	}
	t.Log(summary)
	broken := map[string]int{}
	for _, breach := range verdict.Breaches {
		if broken[breach.Promise]++; broken[breach.Promise] <= shownPerPromise {
			t.Error(breach)
		}
	}
	if len(broken) > 0 {
		t.Errorf("breaches in all: %v", broken)
	}
	for _, lack := range shortfalls(record, verdict) {
		t.Error("inconclusive: " + lack)
	}
}

// shortfalls says in what ways too little succeeded, or the faults did not bite.
func shortfalls(record *Record, verdict Verdict) (lacks []string) {
	if slices.ContainsFunc(record.Faults, func(fault Fault) bool { return fault.AllStopped }) {
		return stopShortfalls(verdict)
	}
	if record.healing() {
		return healingShortfalls(record, verdict)
	}
	for what, least := range map[string]int{
		"versions": 2000, "fresh reads": 2000, "conflicts": 100, "snapshots": 10, "blocks of 3x": 500, "blocks of 6+3": 500,
		"in doubt, applied": 20, "in doubt, not applied": 20, "settled as failed": 20,
		"replays by key": 20, "replays by request ID": 20, "stolen keys": 10,
		"answered unavailable": 20, "answered unknown": 5, "probes for refusal": 8, "faults": 11, "new leaders": 3,
	} {
		if verdict.Counts[what] < least {
			lacks = append(lacks, fmt.Sprintf("%s: %d, but %d are needed", what, verdict.Counts[what], least))
		}
	}
	for what, least := range map[string]int{
		"versions": 1000, "versions expired under load": 800, "reads of what had expired": 100, "MiB erased under load": 20, "new leaders": 3,
		"transactions committed": 50, "transactions committed across a fault": 2, "transactions that lost": 10, "transactions expired": 3,
		"transactions abandoned": 5, "transactions aborted": 5, "transactions' commits in doubt": 3, "reads in transactions": 300,
		"large commits": 5, "large transactions": 2, "large listings": 20, "skipped uploads": 30, "answered " + codeSendBytes: 10,
		"snapshots removed": 5, "reads of snapshots long expired": 100, "reads of holds long expired": 100, "diffs": 30, "logs": 30,
		"namespaces at rest": 2, "shards erased during faults": 2000, "faults during which shards were erased": 6,
	} {
		if verdict.Counts[expiring+what] < least {
			lacks = append(lacks, fmt.Sprintf("%s: %d, but %d are needed", expiring+what, verdict.Counts[expiring+what], least))
		}
	}
	for _, history := range record.Namespaces {
		if history.Head < 200 {
			lacks = append(lacks, fmt.Sprintf("%s has only %d versions", history.Name, history.Head))
		}
	}
	return lacks
}

// keep saves the record and the nodes' logs where they outlive the test.
func (r *run) keep() {
	parent := os.Getenv("VARVE_TEST_LOGS")
	if parent != "" {
		r.must(os.MkdirAll(parent, 0o700))
	}
	dir, err := os.MkdirTemp(parent, fmt.Sprintf("varve-promises-seed%d-", r.record.Seed))
	r.must(err)
	text, err := json.Marshal(r.record)
	r.must(err)
	r.must(os.WriteFile(filepath.Join(dir, "record.json"), text, 0o600))
	for _, name := range r.cluster.Names() {
		r.must(os.WriteFile(filepath.Join(dir, name+".log"), []byte(r.cluster.Log(name)), 0o600))
	}
	r.t.Logf("the record, whose times count from %s, and the nodes' logs are in %s", r.epoch.Format("15:04:05.000"), dir)
}

func load(t *testing.T, file string) *Record {
	var record Record
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &record)
	}
	if err != nil || record.Format != recordFormat {
		t.Fatalf("%s is no record of format %d: %v", file, recordFormat, err)
	}
	return &record
}
