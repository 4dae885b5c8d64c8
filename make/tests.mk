# The Rust tests, and the targets that run all tests. Other topics add their own targets to these lists:
#   TEST_BUILDS       everything that compiles or installs, so that no build runs beside a real-clock test
#   FAKE_CLOCK_TESTS  tests whose results do not depend on how busy the machine is
#   REAL_CLOCK_TESTS  tests with real sockets, threads or processes
TEST_BUILDS += test-build-rust
FAKE_CLOCK_TESTS := test-fake-clock test-doc-examples $(FAKE_CLOCK_TESTS)
REAL_CLOCK_TESTS := test-real-clock $(REAL_CLOCK_TESTS)

NEXTEST_VERSION := $(shell sed -n 's/^nextest-version = "\(.*\)"/\1/p' .config/nextest.toml)
only = $(if $(ONLY),--filterset '$(ONLY)')
# $(call nextest,PROFILE) runs a profile of .config/nextest.toml. It always names the whole workspace, because Cargo would
# choose other features for a part of it, and compile the dependencies again.
nextest = $(CARGO) nextest run --locked --workspace --profile $(1) $(only)

.PHONY: test quick nextest test-format test-lints test-build-rust test-quick test-fake-clock test-real-clock test-doc-examples

test: ## Formatting, lints and all tests; installs what they need
	@make/run-steps "tools test-format test-lints $(TEST_BUILDS)" "$(FAKE_CLOCK_TESTS)" "$(REAL_CLOCK_TESTS)"

quick: ## Formatting, lints, and the unit tests and scripted scenarios that need no real clock; run it before each merge
	@make/run-steps "test-format test-lints test-quick"

test-format: tools
	$(CARGO) fmt --all --check

test-lints: tools
	$(CARGO) clippy --locked --workspace --all-targets -- -D warnings

test-build-rust: tools nextest
	$(CARGO) build --locked --workspace --lib --bins --examples --tests

# Nextest ends a test that hangs, so these need no limit for the whole step.
test-quick test-fake-clock test-real-clock: private SHELL := /bin/sh

# It names its packages, so that the library's and the simulator's tests are not even built.
test-quick: nextest
	$(CARGO) nextest run --locked --profile quick $(addprefix --package lineside-,proto state field seal check workload seeds merge request) $(only)

test-fake-clock: nextest ## The tests that need no real clock, with the simulator's; ONLY='test(tunnel)' runs a part
	$(call nextest,fake-clock)

test-real-clock: test-build-rust ## The Rust tests with real sockets and processes; ONLY='binary(sockets)' runs a part
	$(AS_ROOT) $(call nextest,real-clock)

test-doc-examples: tools
	$(AS_ROOT) $(CARGO) test --locked --workspace --doc --no-fail-fast

nextest: tools
	@$(CARGO) nextest show-config version >/dev/null 2>&1 || \
		$(CARGO) install --locked cargo-nextest --version $(NEXTEST_VERSION)
