.PHONY: audit

audit: tools ## Check every promise from outside while real processes fail under load (22 minutes); SEED=n repeats the faults; SCENE=narrow or CASE=uplink runs a part
	$(CARGO) run --release --locked --package lineside-audit -- run $(if $(SEED),--seed $(SEED)) \
		$(if $(SCENE),--scene $(SCENE)) $(if $(CASE),--case $(CASE))
