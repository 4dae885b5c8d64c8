# Benchmarks on real sockets: bench/. They need root, and about 32 quiet cores to mean much.

SHOOTOUT_ADAPTER := target/shootout/lineside.so

.PHONY: bench bench-programs shootout-adapter

bench: bench-programs ## Compare with PGM, NORM, NATS and Aeron (set AERON_PREFIX); SUITES="desk fanout" picks some
	$(call need,python3-matplotlib)
	mkdir -p target/bench
	bash -o pipefail -c '$(SUDO) env "PATH=$$PATH" "HOME=$$HOME" $(if $(AERON_PREFIX),"AERON_PREFIX=$(AERON_PREFIX)") \
		bench/run $(SUITES) | tee target/bench/results.md'
	bench/plot target/bench/results.md target/bench

bench-programs: tools shootout-adapter
	$(CARGO) build --release --locked -p lineside-lab
	$(CARGO) bench --locked -p lineside --bench publisher --no-run

shootout-adapter: ## Build target/shootout/lineside.so, Lineside's entry in the shootout
	$(call need,build-essential)
	$(CARGO) build --release --locked -p lineside-c
	mkdir -p $(dir $(SHOOTOUT_ADAPTER))
	$(CXX) -std=c++17 -O2 -g -Wall -Wextra -shared -fPIC -Icrates/lineside-c/include -o $(SHOOTOUT_ADAPTER) \
		bench/shootout/adapters/lineside.cc target/release/liblineside.a -Wl,--gc-sections,--exclude-libs,ALL -lpthread -ldl -lm
