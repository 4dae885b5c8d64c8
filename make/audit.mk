.PHONY: audit

audit: tools ## Check every promise from outside while real processes fail under load (8 minutes); SEED=n repeats the faults
	$(CARGO) run --release --locked --package lineside-audit -- run $(if $(SEED),--seed $(SEED))
