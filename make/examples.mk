# The example that bridges a NATS server: examples/nats-bridge.

.PHONY: test-nats-bridge nats-tools
test-build-rust: nats-tools
REAL_CLOCK_TESTS += test-nats-bridge

test-nats-bridge: test-build-python test-build-rust
	$(ALONE) env PATH=$(CURDIR)/target/debug:$$PATH:/usr/sbin $(PYTHON_BIN)/pytest --quiet -p no:cacheprovider examples/nats-bridge

nats-tools:
	$(call need,nats-server)
