# Checks of the promises on real processes: outside/.

OUTSIDE_LIB := $(or $(CARGO_TARGET_DIR),target)/release
RUN_SCENES = set -f; $(SUDO) env STRICT=1 TMPDIR=/dev/shm outside/run $(OUTSIDE_LIB) $(C_INCLUDE)
HASH := \#
GATE_SCENES = $(shell sed 's/$(HASH).*//' outside/gate)

.PHONY: outside outside-gate finds outside-programs

outside: outside-programs ## Hold real processes against outside/promises.md while they fail (root, 6 idle cores, about an hour); SCENES='rack-*' runs a part
	$(RUN_SCENES) $(SCENES); scenes=$$?; $(if $(SCENES),,$(SUDO) outside/probe $(OUTSIDE_LIB) &&) exit $$scenes

outside-gate: outside-programs ## Only the scenes in outside/gate, which must always pass (root, 6 idle cores)
	$(if $(strip $(GATE_SCENES)),,$(error outside/gate names no scenes))
	$(RUN_SCENES) $(strip $(GATE_SCENES))

finds: outside-programs $(PROMTOOL) ## Run the reproductions in outside/finds (root, idle cores); FINDS='core/*' runs a part
	set -f; $(SUDO) env $(if $(CONTROL),CONTROL=$(CONTROL)) $(if $(OLD),OLD=$(OLD)) \
		outside/finds/run $(OUTSIDE_LIB) $(C_INCLUDE) $(FINDS)

outside-programs:
	$(call need,build-essential iproute2 nftables procps python3 util-linux default-jdk-headless)
	$(CARGO) build --release --locked --workspace
