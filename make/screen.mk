# The example in a browser: examples/lineside-screen.

.PHONY: screen screen-tools
test-build-rust: screen-tools

screen: tools ## A small railway's track diagram, live in your browser; SCREEN_FLAGS="--port 8000" moves it
	$(CARGO) run --release --locked --package lineside-screen -- $(SCREEN_FLAGS)

screen-tools:
	$(call need,chromium-headless-shell fonts-inter)
