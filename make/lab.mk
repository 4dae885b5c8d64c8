.PHONY: demo soak lab lab-tools

LAB := $(or $(CARGO_TARGET_DIR),target)/release/lineside-lab

lab: tools
	$(CARGO) build --release --locked --package lineside-lab

demo: lab ## A small control centre on a private network, with loss, a pause and a crash (half a minute)
	@$(LAB) demo --html $(dir $(LAB))demo.html

soak: lab ## Half an hour on real multicast under random faults; memory and descriptors must stay flat
	$(LAB) soak $(SOAK_FLAGS)

test-build-rust: lab-tools

lab-tools:
	$(call need,faketime)
