# Fuzzing and other checks against hostile input: docs/security.md.

FUZZ_TARGETS := parser envelope decoder publisher subscriber watcher requests
FUZZ_SECONDS ?= 3600

.PHONY: fuzz fuzz-build fuzz-corpus test-valgrind
REAL_CLOCK_TESTS += test-valgrind

fuzz: $(FUZZ_TARGETS:%=fuzz-run-%) ## Fuzz each target for FUZZ_SECONDS (an hour); -j7 runs them together

fuzz-run-%: fuzz-build
	nice -n 19 lab/lineside-fuzz/fuzz $* $(FUZZ_SECONDS)

fuzz-corpus: fuzz-build ## Shrink what fuzzing has found into the corpus that the tests replay
	for target in $(FUZZ_TARGETS); do lab/lineside-fuzz/fuzz $$target || exit; done

# The code under test is safe Rust, so overflow checks and assertions find more than a sanitizer would, on stable.
fuzz-build: tools
	$(call need,python3)
	@$(CARGO) fuzz --version >/dev/null 2>&1 || $(CARGO) install --locked cargo-fuzz
	$(CARGO) fuzz build --fuzz-dir lab/lineside-fuzz --features libfuzzer --sanitizer none \
		--release --debug-assertions --target-dir target/fuzz

test-valgrind: test-build-c
	$(call need,valgrind)
	$(ALONE) valgrind --quiet --error-exitcode=1 --exit-on-first-error=yes --leak-check=full --errors-for-leak-kinds=definite,indirect \
		--show-possibly-lost=no --fair-sched=yes target/debug/api-shared
