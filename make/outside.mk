.PHONY: outside

outside: ## Hold real processes against outside/promises.md while they fail (root, 6 idle cores, 25 minutes); SCENES='rack-*' runs a part
	$(call need,build-essential iproute2 nftables procps python3 util-linux default-jdk-headless)
	$(CARGO) build --release --locked --workspace
	set -f; $(SUDO) env STRICT=1 TMPDIR=/dev/shm outside/run $(or $(CARGO_TARGET_DIR),target)/release $(C_INCLUDE) $(SCENES)
