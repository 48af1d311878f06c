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

.PHONY: build test faults fuzz simulate mutants ordeal model seeds soak scale-bench lint proto demo clean
.NOTPARALLEL:

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/varve ./cmd/varve-lab

PACKAGES = $$(go list ./... | grep -Ev "^$$(go list -m)/test(/|$$)")

# The packages' tests run twice: all at once, and a few at a time under the race detector, whose shadow memory
# for hundreds of in-memory disks at once stalls a whole process for seconds (journal 19).
# The tests in test/ start real clusters, so they run last and have the machine to themselves.
test: build lint model
	scripts/need-etcd.sh
	go test $(PACKAGES)
	go test -race -p 4 -parallel 4 $(PACKAGES)
	go test -count=1 -timeout 30m ./test/...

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

# Small operations must not feel a million files, nor a large commit hold up others. It wants a quiet machine.
scale-bench:
	go test -tags long -count=1 -v -timeout 60m -p 1 -run '^TestScale' ./internal/namespace ./test/long

# The namespace's state machine against its model, on many more seeds than `make test` takes.
# A failure prints its seed, which `make seeds FIRST=<seed> SEEDS=1` replays with its whole log.
FIRST ?= 1
SEEDS ?= 100000
seeds:
	GOGC=800 go test -count=1 -timeout 0 -v -run TestRandomHistories ./internal/namespace -seeds.first $(FIRST) -seeds.count $(SEEDS)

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

# Whole clusters on simulated time, network and disks, one for each seed and JOBS at once. A failure prints the command that
# replays it. REPLAYS runs each seed so often again and compares the traces. OVERLAY is a file as for `go build -overlay`.
REPLAYS ?= 0
simulate: SEEDS = 1000
simulate: JOBS = $$(getconf _NPROCESSORS_ONLN)
simulate:
	go run ./cmd/varve-simulate -first $(FIRST) -seeds $(SEEDS) -jobs $(JOBS) -replays $(REPLAYS) -overlay '$(OVERLAY)' $(FLAGS)

# Deliberate bugs, laid over the source. Each must be caught by one of the first SEEDS simulations. RUN picks them by name,
# and FLAGS=-every goes on after a catch, to count how many seeds make one.
mutants: SEEDS = 1000
mutants: JOBS = $$(getconf _NPROCESSORS_ONLN)
mutants:
	go run ./cmd/varve-mutants -seeds $(SEEDS) -jobs $(JOBS) -run '$(RUN)' $(FLAGS)

# The life cycle's models hold in every interleaving, and break without any one of their rules.
model:
	scripts/need-spin.sh
	model/check.sh

lint:
	$(call install,$(GOLANGCI_LINT))
	.tools/golangci-lint run

proto:
	$(call install,$(BUF))
	$(call install,$(PROTOC_GEN_GO))
	$(call install,$(VTPROTO))
	cd proto && ../.tools/buf generate

demo: build
	scripts/demo.sh

clean:
	rm -rf bin .tools
