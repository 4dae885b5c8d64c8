.PHONY: draws-baseline draws sim properties swarm large-swarm growth

GROWTH_DESKS := 10 100 1000 3000

sim: lab ## The peak at full size in the simulator: 1,000 desks, 1% loss (minutes on 32 cores)
	GLIBC_TUNABLES=glibc.malloc.hugetlb=1 $(LAB) sim workloads/peak.toml --html $(dir $(LAB))peak.html $(SIM_FLAGS)

COMPARE_DRAWS := lab/lineside-seeds/compare-draws
BASELINE ?= target/draws/baseline

draws-baseline: ## Keep this tree's fake-clock tests as the build that `make draws` compares with
	$(COMPARE_DRAWS) save $(BASELINE) $(PROGRAMS)

draws: ## Run the tests that TESTS names on 24 other draws, in the baseline and in this tree
	$(if $(TESTS),,$(error name the tests, as in TESTS=strained::fits))
	$(if $(wildcard $(BASELINE)),,$(error $(BASELINE) is missing: run `make draws-baseline` on the commit to compare with))
	rm -rf target/draws/current
	$(COMPARE_DRAWS) save target/draws/current $(PROGRAMS)
	$(COMPARE_DRAWS) run $(BASELINE),target/draws/current $(TESTS) $(DRAWS_FLAGS)

properties: ## The property tests on a fresh seed, with 800,000 cases each (minutes)
	PROPTEST_RNG_SEED=$(shell date +%s) PROPTEST_CASES=800000 $(CARGO) test --locked --lib -p lineside-proto -p lineside-state

swarm: lab properties ## A million small random simulations, and 200,000 with keyed state (some hours of CPU)
	$(LAB) swarm --seeds 1000000 $(SWARM_FLAGS)
	$(LAB) swarm --state --seeds 200000 $(SWARM_FLAGS)

large-swarm: lab ## Ten random control centres and two with keyed state, seeded from this commit (an hour or two on 8 cores, and 28 GiB)
	$(LAB) swarm --large --commit $$(git rev-parse HEAD) $(SWARM_FLAGS)
	$(LAB) swarm --large --state --seeds 2 --commit $$(git rev-parse HEAD) $(SWARM_FLAGS)

growth: lab ## Plots of a publisher's packets, NAKs and CPU with 10 to 3,000 desks (minutes on 32 cores)
	for desks in $(GROWTH_DESKS); do \
		$(LAB) sim workloads/growth.toml --desk-div $$((3000 / desks)) $(SIM_FLAGS) \
			--json $(dir $(LAB))growth-$$desks.json >/dev/null || exit; \
	done
	$(LAB) compare $(GROWTH_DESKS:%=$(dir $(LAB))growth-%.json) --html $(dir $(LAB))growth.html
