# Varve needs Go and make, and the race detector a C compiler. Other tools are installed into .tools/
# when they are first needed.

BUF           := github.com/bufbuild/buf/cmd/buf@v1.75.0
PROTOC_GEN_GO := google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
VTPROTO       := github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# $(call install,PACKAGE@VERSION) installs a tool unless that very version is there already.
install = @tool=.tools/$(notdir $(firstword $(subst @, ,$(1)))); \
	go version -m $$tool 2>/dev/null | awk '$$1 == "mod" { print $$3 }' | grep -qxF $(lastword $(subst @, ,$(1))) || \
	{ echo go install $(1); GOBIN="$(CURDIR)/.tools" go install $(1); }

.PHONY: test tested-programs test-build shiftable-build test-tools old-builds test-namespace test-histories test-lab test-packages test-race test-latency test-faults test-clusters
.PHONY: build quick faults promise-check fuzz simulate mutants ordeal model seeds soak followers bench scale-bench peers lint alerts proto profile reference demo clean

VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null)
# The profile is not named default.pgo, or each build that a test makes with other flags would compile everything again.
build:
	CGO_ENABLED=0 go build -pgo=cmd/varve/cpu.pgo -ldflags '-X github.com/tidewater-imaging/varve/internal/base/build.version=$(VERSION)' -o bin/ ./cmd/varve ./cmd/varve-lab

PACKAGES = $$(go list ./... | grep -Ev "^$$(go list -m)/test(/|$$)")

# The loop for a developer, with Go alone: vet, the packages' tests but for the slow ones, and whole clusters under faults on simulated time.
# It leaves out the packages that build programs or run clusters on the real clock. Go repeats only the tests that a change can reach.
QUICK_PACKAGES = $$(echo "$(PACKAGES)" | grep -Ev '/(internal/node|internal/cli/dev|lab/mutants|lab/simulation/(sweep|toolchain))$$')
quick:
	go vet ./...
	go test -parallel 8 -skip "^($$(grep '^Test' scripts/slow-tests.txt | paste -sd '|' -))$$" $(QUICK_PACKAGES)
	$(MAKE) --no-print-directory simulate SEEDS=4

# Each stage is a target that also runs alone. Those of the first step do not depend on the machine's speed, and use all of its cores.
# The rest have limits in real time, so nothing heavy runs beside them (journals 353 and 450). Spin comes first, and brings a C compiler.
test:
	scripts/need-spin.sh && scripts/need-etcd.sh
	scripts/stages.sh 'test-race+test-namespace+test-lab+test-tools+old-builds+~test-histories+~model+~lint+~build+~test-build+~shiftable-build' \
		test-packages test-latency test-faults+test-clusters

CORES = $(shell nproc)
# No time-out of `go test` is to end a sound run on a slow host. It is there for the stacks of one that hangs.
TEST_TIMEOUT ?= 80m
TEST = go test -timeout $(TEST_TIMEOUT)
NAMESPACE = ./internal/metadata/namespace/...
LAB = ./lab/mutants/... ./lab/simulation/sweep/...
# $(call but,PACKAGES,OTHERS) lists the packages that are not among the others.
but = $$(go list $(1) | grep -vxF "$$(go list $(2))")
TIMED = $(call but,./...,./test/... $(NAMESPACE) $(LAB))
RACING = $(call but,./...,./test/... $(NAMESPACE))

test-build:
	go list -test -export $(TIMED) >/dev/null

# It fills the build cache for the tests that move a node's clock, which would each compile everything beside running clusters.
shiftable-build:
	mkdir -p bin/_shiftable && go run ./lab/processes/shiftable bin/_shiftable

test-tools: alerts
	scripts/need-python.sh test/s3/testdata/requirements.txt
	scripts/need-fsspec.sh
	scripts/need-rclone.sh
	scripts/need-chromium.sh
	scripts/need-geotiff.sh

old-builds:
	scripts/need-old-builds.sh

# The state machine starts no goroutine, and the race detector makes its tests take over 12 minutes. So it gets the detector's other checks alone.
test-namespace:
	$(TEST) $(NAMESPACE)
	$(TEST) -tags poison -gcflags=all=-d=checkptr $(NAMESPACE)

test-histories:
	GOGC=800 $(TEST) -count=1 -run TestRandomHistories ./internal/metadata/namespace -seeds.count 10000

# These compile other programs, and run simulations.
test-lab:
	$(TEST) $(LAB)

# Each process of the command line's tests would build the programs anew, so they are given them.
tested-programs:
	go build -o bin/_tested/ ./cmd/...

IN_PARTS = env VARVE_TEST_BIN="$(CURDIR)/bin/_tested" scripts/in-parts.sh
test-packages: tested-programs
	$(IN_PARTS) $$((2 + $(CORES) / 4)) 40 '' '-test.timeout $(TEST_TIMEOUT) -test.parallel 8' $(or $(ONLY),$(TIMED))

# Here a process's clock slows down while it computes (lab/simulation/toolchain), so each test has a process to itself.
# Few threads, and shadow memory that is cleared rather than mapped anew, save a quarter of the CPU (journal 450).
# A process lingers, for the races of goroutines that outlive their test. ONLY names packages, here and for test-packages.
test-race: tested-programs
	mkdir -p bin/_race && go run ./lab/simulation/toolchain/race-overlay bin/_race
	TEST_ENV='GOMAXPROCS=4 GORACE=clear_shadow_mmap_threshold=4194304,atexit_sleep_ms=200' scripts/in-memory.sh $(IN_PARTS) $$((2 * $(CORES))) 1 \
		'-race -overlay $(CURDIR)/bin/_race/overlay.json' '-test.timeout $(TEST_TIMEOUT) -test.parallel 4' $(or $(ONLY),$(RACING))

# The runs under load and random faults keep their data on the real disk, whose syncs take time.
FAULTS = ./test/promises ./test/faults
test-faults:
	$(TEST) -count=1 -p 1 $(FAULTS)

# This test's point is how long a writer waits. Beside the other clusters, it would measure the wait for a core (journal 450).
LATENCY = ^TestALargeCommitWithNoConditionSucceedsAtOneMomentInABusyFolder$$
test-latency:
	scripts/in-memory.sh $(TEST) -count=1 -run '$(LATENCY)' ./test/endtoend

# Each package bounds its own clusters. The longest start first, so that the others do not end long before them.
LONGEST = ./test/ordeal ./test/endtoend ./test/upgrade ./test/python ./test/healing
test-clusters:
	scripts/in-memory.sh $(TEST) -count=1 -p 3 -skip '$(LATENCY)' $(LONGEST) $(call but,./test/...,$(FAULTS))

# The tests of healing, one at a time and under the whole of publish.json. LOAD should be at least half of what
# `varve-lab load workloads/publish.json --find-max` finds on this machine. RUN picks tests by name.
LOAD ?= 0.5
DATA ?= 1
NAMESPACES ?= 200
STRETCH ?= 4
RUN ?= .
ordeal:
	CGO_ENABLED=0 go test -count=1 -v -timeout 0 -parallel 1 -run '$(RUN)' ./test/ordeal -ordeal.load $(LOAD) -ordeal.data $(DATA) \
		-ordeal.namespaces $(NAMESPACES) -ordeal.retain 1 -ordeal.stretch $(STRETCH)

# Ten minutes of churn must leave disks, logs and memory flat. It takes about 12 minutes, and up to 5 GiB of disk.
# It builds as `make build` does: with cgo, Pebble's memory would come from the C library's allocator (journal 18).
soak:
	CGO_ENABLED=0 go test -tags long -count=1 -v -timeout 30m -run '^TestSoak' ./test/long

# Watchers and a mirror whose source is recovered to before them, and then beside hot.json. It wants a quiet machine of 32 cores.
followers: build
	CGO_ENABLED=0 go test -tags long -count=1 -run '^TestAWatcherAndAMirror' ./test/healing
	scripts/followers.sh /dev/shm "alone watchers mirror" $(FLAGS)

# Every everyday operation through the command line, Go, Python, fsspec and S3, on a cluster of its own. FLAGS=--help lists the choices.
bench: build
	scripts/need-python.sh test/s3/testdata/requirements.txt
	scripts/need-python.sh test/python/testdata/requirements.txt
	CGO_ENABLED=0 go build -o bin/ ./lab/bench/go-client
	PYTHONPATH=python/src .tools/python/bin/python -B lab/bench/bench.py $(FLAGS)

# Small operations must not feel a million files, nor a large commit hold up others. It wants a quiet machine.
scale-bench:
	go test -tags long -count=1 -v -timeout 90m -p 1 -run '^TestScale' ./internal/metadata/namespace ./test/long

# What a node's upkeep of the cluster costs: on paper for 1,000 and 10,000 nodes, and then with NODES real processes,
# idle and in storms. 200 take about 12 minutes, 20 GiB of memory and 4 GiB of disk.
NODES ?= 200
peers:
	go test -p 1 -run '^$$' -bench '^BenchmarkLarge' ./internal/metadata/cluster ./internal/fleet/membership ./internal/fleet/replicas
	CGO_ENABLED=0 go test -tags long -count=1 -v -timeout 60m -run '^TestPeers' ./test/long -peers.nodes $(NODES)

# The namespace's state machine against its model, on many more seeds than `make test` takes.
# A failure prints its seed, which `make seeds FIRST=<seed> SEEDS=1` replays with its whole log.
FIRST ?= 1
SEEDS ?= 100000
seeds:
	GOGC=800 go test -count=1 -timeout 0 -v -run TestRandomHistories ./internal/metadata/namespace -seeds.first $(FIRST) -seeds.count $(SEEDS)

# Every fuzzer for FUZZTIME, on one core each and JOBS at once. RUN picks them by name. `make test` runs only their
# seeds and corpora. An input that fails is kept in its package's testdata/fuzz, where it fails `go test` until it is fixed.
FUZZTIME ?= 10m
JOBS ?= 4
fuzz:
	scripts/fuzz.sh '$(RUN)' $(FUZZTIME) $(JOBS)

# Clusters of real processes under faults that each seed draws for MINUTES, JOBS at once. FLAGS go to `varve-lab faults`.
# A run that fails leaves its record, picture, schedule and logs, and says where.
MINUTES ?= 2.5
faults: SEEDS = 50
faults: build
	CGO_ENABLED=$(if $(findstring --race,$(FLAGS)),1,0) bin/varve-lab faults --first $(FIRST) --seeds $(SEEDS) --minutes $(MINUTES) --at-once $(JOBS) $(FLAGS)

# Twelve processes against lab/promise-check/promise-list.md, from outside. The kinds of fault are dealt out to PARTS runs side by side, with the
# seeds from FIRST on, and each is met once. A run needs root, four cores and 6 GiB of memory. FLAGS go to check.py.
# The underscore keeps Go from taking the overlay of the shiftable build for a package.
PARTS ?= 1
promise-check: build
	scripts/need-promise-check.sh
	mkdir -p bin/_shiftable && CGO_ENABLED=0 go run ./lab/processes/shiftable bin/_shiftable
	seq $(PARTS) | xargs -P $(PARTS) -I % sh -c '.tools/python/bin/python lab/promise-check/check.py --varve bin/varve --shiftable bin/_shiftable/varve \
		--seed $$(($(FIRST) + % - 1)) --part %/$(PARTS) $(FLAGS)'

# Whole clusters on simulated time, network and disks, one for each seed and JOBS at once. A failure prints the command that
# replays it. REPLAYS runs each seed so often again and compares the traces. OVERLAY is a file as for `go build -overlay`.
REPLAYS ?= 0
simulate: SEEDS = 1000
simulate: JOBS = $$(getconf _NPROCESSORS_ONLN)
simulate:
	go run ./lab/simulation/varve-simulate -first $(FIRST) -seeds $(SEEDS) -jobs $(JOBS) -replays $(REPLAYS) -overlay '$(OVERLAY)' $(FLAGS)

# Deliberate bugs, laid over the source. Each must be caught by one of the first SEEDS simulations. RUN picks them by name,
# and FLAGS=-every goes on after a catch, to count how many seeds make one.
mutants: SEEDS = 1000
mutants: JOBS = $$(getconf _NPROCESSORS_ONLN)
mutants:
	go run ./lab/mutants/varve-mutants -seeds $(SEEDS) -jobs $(JOBS) -run '$(RUN)' $(FLAGS)

# The life cycle's models hold in every interleaving, and break without any one of their rules.
model:
	scripts/need-spin.sh
	model/check.sh

lint:
	$(call install,$(GOLANGCI_LINT))
	.tools/golangci-lint run

# The alert rules are sound, and fire when they should.
alerts:
	scripts/need-promtool.sh
	PATH="$$PATH:.tools" promtool check rules deploy/alerts.yaml
	PATH="$$PATH:.tools" promtool check config --syntax-only deploy/prometheus.yaml
	PATH="$$PATH:.tools" promtool test rules deploy/alerts_test.yaml

# docs/reference.md is made from the commands, the API's description, and a running node's metrics.
reference:
	go test -count=1 -run '^TestTheReference' ./internal/cli -reference "$(CURDIR)/docs/reference.md"

proto:
	$(call install,$(BUF))
	$(call install,$(PROTOC_GEN_GO))
	$(call install,$(VTPROTO))
	cd proto && ../.tools/buf generate && ../.tools/buf generate --template buf.gen.store.yaml --path storepb --path metapb --path backuppb

# Renews the CPU profile that `build` optimises by. An old one does no harm, but helps less. It takes two minutes.
profile:
	scripts/profile.sh cmd/varve/cpu.pgo $(LOAD)

demo: build
	scripts/demo.sh

clean:
	rm -rf bin .tools
