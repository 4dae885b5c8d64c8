# Benchmarks on real sockets: bench/. They need root, and about 32 quiet cores to mean much.

SHOOTOUT_ADAPTER := target/shootout/lineside.so

.PHONY: shootout-adapter

shootout-adapter: ## Build target/shootout/lineside.so, Lineside's entry in the shootout
	$(call need,build-essential)
	$(CARGO) build --release --locked -p lineside-c
	mkdir -p $(dir $(SHOOTOUT_ADAPTER))
	$(CXX) -std=c++17 -O2 -g -Wall -Wextra -shared -fPIC -Icrates/lineside-c/include -o $(SHOOTOUT_ADAPTER) \
		bench/shootout/adapters/lineside.cc target/release/liblineside.a -Wl,--gc-sections,--exclude-libs,ALL -lpthread -ldl -lm
