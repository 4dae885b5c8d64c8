# `make help` lists the targets. Each topic keeps its own in make/<topic>.mk.

CARGO ?= cargo
IS_ROOT := $(filter 0,$(shell id -u))
SUDO := $(if $(IS_ROOT),,sudo)
# Tests build private networks. Root of a user namespace may do that, and anyone may become one.
AS_ROOT := $(if $(IS_ROOT),,unshare --user --map-root-user)
export PATH := $(PATH):/usr/sbin:/sbin

# A hang must fail rather than wait. Each step of the tests has a limit that allows for building on two cores.
test-%: SHELL := make/bounded 30m /bin/sh

# $(call need,PACKAGES) installs those of the named Debian packages that are missing.
need = @SUDO=$(SUDO) make/install-packages $(1)

.DEFAULT_GOAL := build
.PHONY: build tools help

build: ## Build everything, optimised, into target/release
	$(call need,build-essential)
	$(CARGO) build --release --locked --workspace

tools:
	$(call need,build-essential iproute2 nftables ethtool procps)
	@$(CARGO) fmt --version >/dev/null 2>&1 || rustup component add rustfmt
	@$(CARGO) clippy --version >/dev/null 2>&1 || rustup component add clippy

help: ## This list
	@grep -hE '^[a-z-]+:.*## ' $(MAKEFILE_LIST) | sed -E 's/:.*## /\t/' | sort | expand -t 22

include $(sort $(wildcard make/*.mk))
