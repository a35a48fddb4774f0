# Everything is built in one profile and for the whole workspace, so that these
# targets share one build of RocksDB, which is most of the first build's time.
CARGO_FLAGS := --release --workspace --locked
# Rides a second. `leaseflow bench steady` alone searches for the most that a machine can do.
DEMO_RATE ?= $(shell echo $$((500 * $$(nproc))))

export PATH := $(PATH):$(or $(CARGO_HOME),$(HOME)/.cargo)/bin

.PHONY: build demo test planted setup
.NOTPARALLEL:

## Leaves the one program at target/release/leaseflow.
build: setup
	cargo build $(CARGO_FLAGS) --bin leaseflow

## Starts a local cluster, settles rides, checks the books and cleans up.
demo: build
	target/release/leaseflow bench steady --rate $(DEMO_RATE) --warm-up 5 --seconds 15 --dir target

## Formatting, lints and every test.
test: setup
	cargo fmt --all --check
	planted/run --check
	cargo clippy $(CARGO_FLAGS) --all-targets -- -D warnings
	cargo test $(CARGO_FLAGS)

## Plants each known bug in a copy of the source, and checks that it is caught.
planted: setup
	planted/run

## Installs whichever build tools are missing.
setup:
	@scripts/setup
