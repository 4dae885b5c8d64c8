# `make help` lists the targets. Each topic keeps its own in make/<topic>.mk.

CARGO ?= cargo
IS_ROOT := $(filter 0,$(shell id -u))
SUDO := $(if $(IS_ROOT),,sudo)
# Tests build private networks. Root of a user namespace may do that, and anyone may become one.
AS_ROOT := $(if $(IS_ROOT),,unshare --user --map-root-user)
export PATH := $(PATH):/usr/sbin:/sbin

# A hang must fail rather than wait. Each step of the tests has a limit that allows for building on two cores. Each
# test program has a shorter one, by which time it has named the tests that are still running.
test-%: SHELL := make/bounded 30m /bin/sh
CARGO_TEST := $(AS_ROOT) $(CARGO) test --locked --config 'target."cfg(unix)".runner="timeout --foreground --verbose 10m"'

# $(call need,PACKAGES) installs those of the named Debian packages that are missing.
need = @SUDO=$(SUDO) make/install-packages $(1)

.DEFAULT_GOAL := build
.PHONY: build test test-format test-lints test-simulator test-others test-rust tools help

build: ## Build everything, optimised, into target/release
	$(call need,build-essential)
	$(CARGO) build --release --locked --workspace

# The simulator's tests need much CPU and no clock, and most others wait on a real one, so the two run side by side.
# A pipe does that, since --jobs would leave its descriptors open in tests that count them.
test: test-format test-lints ## Formatting, lints and all tests; installs what they need
	$(CARGO_TEST) --package lineside-sim --no-run
	log=$$(mktemp); bash -o pipefail -c "$(MAKE) test-others >&2 | $(MAKE) test-simulator >$$log 2>&1"; \
		status=$$?; cat $$log; rm $$log; exit $$status

test-format: tools
	$(CARGO) fmt --all --check

test-lints: tools
	$(CARGO) clippy --locked --workspace --all-targets -- -D warnings

# In the idle scheduling class, so that it never keeps a real process waiting for a core.
test-simulator:
	chrt --idle 0 $(CARGO_TEST) --package lineside-sim

test-others: test-rust

test-rust: tools
	$(CARGO_TEST) --workspace --exclude lineside-sim

tools:
	$(call need,build-essential iproute2 nftables ethtool procps)
	@$(CARGO) fmt --version >/dev/null 2>&1 || rustup component add rustfmt
	@$(CARGO) clippy --version >/dev/null 2>&1 || rustup component add clippy

help: ## This list
	@grep -hE '^[a-z-]+:.*## ' $(MAKEFILE_LIST) | sed -E 's/:.*## /\t/' | sort | expand -t 20

include $(sort $(wildcard make/*.mk))
