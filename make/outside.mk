.PHONY: outside

outside: ## Hold real processes against outside/promises.md while they fail (root, 6 idle cores, 35 minutes); SCENES='rack-*' runs a part
	$(call need,build-essential iproute2 nftables procps python3 util-linux default-jdk-headless)
	$(CARGO) build --release --locked --workspace
	set -f; lib=$(or $(CARGO_TARGET_DIR),target)/release; $(SUDO) env STRICT=1 TMPDIR=/dev/shm outside/run $$lib $(C_INCLUDE) $(SCENES); scenes=$$?; \
		$(if $(SCENES),,$(SUDO) outside/probe $$lib &&) exit $$scenes
