.PHONY: sim swarm growth

sim: lab ## The peak at full size in the simulator: 1,000 desks, 1% loss (minutes on 32 cores)
	$(LAB) sim workloads/peak.toml --html $(dir $(LAB))peak.html $(SIM_FLAGS)

swarm: lab ## A million small random simulations (about an hour of CPU)
	$(LAB) swarm --seeds 1000000 $(SWARM_FLAGS)

growth: lab ## Plots of a publisher's packets, NAKs and CPU with 10 to 3,000 desks (minutes on 32 cores)
	$(LAB) growth workloads/growth.toml --html $(dir $(LAB))growth.html $(SIM_FLAGS)
