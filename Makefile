# Everything is built in one profile and for the whole workspace, so that these
# targets share one build of RocksDB, which is most of the first build's time.
CARGO_FLAGS := --release --workspace --locked
# Rides a second. `leaseflow bench steady` alone searches for the most that a machine can do.
DEMO_RATE ?= $(shell echo $$((500 * $$(nproc))))
PYTHON := $(CURDIR)/target/python/bin/python
PYTHON_READY := target/python/installed
CARGO_TEST := cargo test $(CARGO_FLAGS) --no-fail-fast
# Every crate's integration tests, and those of them that start no server.
SUITES := $(basename $(notdir $(patsubst %/main.rs,%,$(wildcard $(foreach it,crates tools,$(it)/*/tests/*.rs $(it)/*/tests/*/main.rs)))))
LOGIC_SUITES := handshake machines protocol runtime
# The end-to-end suite is the longest by far, so these parts of it follow shorter ones.
AFTER_PROMISES := restore:: transactions:: transfer:: upgrade::
AFTER_NODES := fixtures::

export PATH := $(PATH):$(or $(CARGO_HOME),$(HOME)/.cargo)/bin

.PHONY: build optimized demo dist dist-test quick test lint-rust test-rust test-logic test-commands test-promises test-promises-alone test-nodes test-clients test-typescript test-python test-go test-java test-chart program-for-tests planted promises audit setup

## Leaves the one program at target/release/leaseflow.
build: setup
	cargo build $(CARGO_FLAGS) --bin leaseflow

## Leaves a faster one at target/optimized/leaseflow, built with profiles of its own benchmarks.
optimized: build
	scripts/build-optimized

## Starts a local cluster, settles rides, checks the books and cleans up.
demo: build
	target/release/leaseflow bench steady --rate $(DEMO_RATE) --warm-up 5 --seconds 15 --dir target

## Leaves a tarball, a Debian package, a wheel and an npm package in target/dist.
## With PROGRAM=path, it packs that program and builds nothing.
dist: $(if $(PROGRAM),,optimized)
	@scripts/setup packages
	packaging/build $(or $(PROGRAM),target/optimized/leaseflow)

## Installs each package somewhere clean, and follows the tutorial with it. Needs root.
dist-test: dist
	packaging/test

## The tests of the crates that start no process. With ONLY=NAME, just those whose names have that.
quick: setup
	cargo test --locked --profile quick --tests $(addprefix -p leaseflow-,protocol machines engine promotion) $(ONLY)

## Formatting, lints and every test.
# The tests that start processes mostly wait, and each of their suites keeps to a share of the cores.
# So those suites run side by side, once all that would compete with them for the CPU is done.
test:
	$(MAKE) lint-rust program-for-tests node_modules $(PYTHON_READY)
	@scripts/setup helm
	$(MAKE) test-logic
	$(MAKE) --jobs --keep-going --output-sync=recurse test-commands test-promises test-nodes test-clients
	$(MAKE) test-promises-alone test-go

test-rust:
	$(MAKE) lint-rust test-logic
	$(MAKE) --jobs --keep-going --output-sync=recurse test-commands test-promises test-nodes
	$(MAKE) test-promises-alone

lint-rust: setup
	cargo fmt --all --check
	tools/planted/run --check
	cargo clippy $(CARGO_FLAGS) --all-targets -- -D warnings

# The tests of traces import zod.
test-logic: program-for-tests node_modules
	$(CARGO_TEST) --lib --bins $(addprefix --test ,$(LOGIC_SUITES))
	$(CARGO_TEST) --doc

test-commands: program-for-tests node_modules
	$(CARGO_TEST) --test end_to_end -- $(addprefix --skip ,$(AFTER_PROMISES) $(AFTER_NODES))

test-promises: program-for-tests node_modules
	$(CARGO_TEST) --test promises -- --skip on_postgresql
	$(CARGO_TEST) --test end_to_end -- $(AFTER_PROMISES)

# Each has up to six PostgreSQL servers, which at its rate fill a small machine.
test-promises-alone: program-for-tests
	$(CARGO_TEST) --test promises -- --test-threads=1 on_postgresql

test-nodes: program-for-tests
	$(CARGO_TEST) $(addprefix --test ,$(filter-out $(LOGIC_SUITES) end_to_end promises,$(SUITES)))
	$(CARGO_TEST) --test end_to_end -- $(AFTER_NODES)

# One after another, since some use fixed ports. Go's come last and alone: one counts the retries
# of a client whose every call is answered within a second.
test-clients: program-for-tests node_modules
	$(MAKE) --jobs=1 test-typescript test-python test-java test-chart

## The TypeScript SDK, the dashboard in a browser, the examples, the tutorial and the OpenAPI description.
test-typescript: program-for-tests node_modules
	npm run check
	npm test

test-python: program-for-tests $(PYTHON_READY)
	cd sdk/python && $(PYTHON) -m ruff format --check --no-cache && $(PYTHON) -m ruff check --no-cache
	cd sdk/python && $(PYTHON) -m mypy --cache-dir $(CURDIR)/target/mypy leaseflow
	cd sdk/python && $(PYTHON) -m pytest -p no:cacheprovider
	cd tools/fixtures && $(PYTHON) -m ruff format --check --no-cache && $(PYTHON) -m ruff check --no-cache
	cd tools/fixtures && $(PYTHON) -m mypy --strict --cache-dir $(CURDIR)/target/mypy .
	cd tools/machines && $(PYTHON) -m ruff format --check --no-cache && $(PYTHON) -m ruff check --no-cache
	cd tools/machines && $(PYTHON) -m mypy --strict --cache-dir $(CURDIR)/target/mypy .
	cd tools/promise-check && $(PYTHON) -m ruff format --check --no-cache && $(PYTHON) -m ruff check --no-cache
	cd tools/promise-check && $(PYTHON) -m pytest -p no:cacheprovider

test-go: program-for-tests
	cd sdk/go && ! gofmt -l . | grep . && go vet ./... && go test -race -count=1 ./...
	cd tools/outside-check && ! gofmt -l . | grep . && go vet . && go test -count=1 .
	cd tools/promise-check/sdk-clients && ! gofmt -l . | grep . && go vet .

test-java: program-for-tests
	cd sdk/java && mvn --batch-mode --no-transfer-progress -Plint spotless:check test

test-chart: program-for-tests $(PYTHON_READY)
	@scripts/setup helm
	cd packaging/helm-test && $(PYTHON) -m ruff format --check --no-cache && $(PYTHON) -m ruff check --no-cache
	cd packaging/helm-test && $(PYTHON) -m mypy --strict --cache-dir $(CURDIR)/target/mypy pods.py
	cd packaging/helm-test && $(PYTHON) -m pytest -p no:cacheprovider

# Built as `cargo test` builds it, so that nothing is compiled twice.
program-for-tests: setup
	@scripts/setup servers
	@scripts/setup sdks
	cargo test $(CARGO_FLAGS) --no-run --quiet

node_modules: package-lock.json
	@scripts/setup sdks
	npm ci --no-audit --no-fund
	touch $@

$(PYTHON_READY): sdk/python/tests/requirements.txt
	python3 -m venv $(@D)
	$(PYTHON) -m pip install --quiet --requirement $<
	touch $@

## Plants each known bug in a copy of the source, and checks that it is caught.
planted: setup
	tools/planted/run

## Checks each row of docs/promise-list.md against real processes. Needs root, and over an hour.
## With ONLY="probe faults:endure P47", it runs just those parts, and the checks of that row.
promises: program-for-tests $(PYTHON_READY) node_modules
	@scripts/setup promises
	tools/promise-check/run $(ONLY)

## Checks the dependencies' licences and sources, and then known advisories, which need the network.
audit: setup
	command -v cargo-deny >/dev/null || cargo install cargo-deny --locked
	cargo deny --locked check licenses bans sources
	cargo deny --locked check advisories
	npm audit --package-lock-only

## Installs whichever build tools are missing.
setup:
	@scripts/setup
