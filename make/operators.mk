# The operator's tools that are not Rust. The dissector is tested with the command, in crates/lineside-cli/tests/operators.

.PHONY: test-alerts operator-tools
FAKE_CLOCK_TESTS += test-alerts
test-build-rust: operator-tools

operator-tools:
	$(call need,tshark tmux)

PROMTOOL := $(or $(shell command -v promtool),target/promtool/usr/bin/promtool)

# Unpacked rather than installed, since the package would start a server.
target/promtool/usr/bin/promtool:
	mkdir -p target/promtool
	cd target/promtool && { apt-get -q download promtool || apt-get -q download prometheus || \
		{ $(SUDO) apt-get -q update && { apt-get -q download promtool || apt-get -q download prometheus; }; }; } 2>/dev/null
	cd target/promtool && dpkg-deb --fsys-tarfile *.deb | tar -x ./usr/bin/promtool && rm *.deb

test-alerts: $(PROMTOOL)
	$(PROMTOOL) test rules contrib/prometheus/alerts-test.yml
