# What is released: the Debian package (packaging/), and the API's documentation.

VERSION := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
DIST := target/dist
PACKAGING_TOOLS := dpkg-dev patchelf pkg-config

# The tests install the package under a root of their own.
INSTALL_ROOT := $(CURDIR)/target/installed
INSTALLED_LIB = $(INSTALL_ROOT)/usr/lib/$(shell $(CC) -print-multiarch)
INSTALLED_C_FLAGS = -Wl,-rpath,$(INSTALLED_LIB) $$(PKG_CONFIG_SYSROOT_DIR=$(INSTALL_ROOT) \
	PKG_CONFIG_LIBDIR=$(INSTALLED_LIB)/pkgconfig pkg-config --cflags --libs lineside)

.PHONY: dist deb doc settings test-deb
TEST_BUILDS += test-deb doc

dist: deb wheel jar ## The Debian package, the wheel and the jar

deb: tools ## Build the Debian package into target/dist
	$(call need,$(PACKAGING_TOOLS))
	$(CARGO) build --release --locked -p lineside-cli -p lineside-c
	packaging/build-deb target/release $(DIST)

doc: ## Build the Rust API's documentation into target/doc; any warning is an error
	RUSTDOCFLAGS="-D warnings" $(CARGO) doc --locked --workspace --no-deps

settings: ## Regenerate docs/settings.md and the manual page from the code
	UPDATE_SETTINGS=1 $(CARGO) test --locked -p lineside --test settings

test-deb: deb
	$(call need,man-db)
	$(AS_ROOT) packaging/test-deb $(DIST)/lineside_$(VERSION)_*.deb $(INSTALL_ROOT)
