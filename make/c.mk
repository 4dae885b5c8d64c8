# The C API: crates/lineside-c.

C_INCLUDE := crates/lineside-c/include
C_TEST := $(CC) -std=c11 -D_DEFAULT_SOURCE -pthread -Wall -Wextra -Werror
CHECKOUT_PKG_CONFIG := PKG_CONFIG_PATH=$(CURDIR)/crates/lineside-c pkg-config --define-variable=libdir=$(CURDIR)/target/debug
STATIC_NEEDS := -lpthread -ldl -lm
# Runs a command on a network of its own, which has only a loopback interface.
ALONE := $(AS_ROOT) unshare --net sh -c 'ip link set lo up && exec "$$@"' alone

.PHONY: header test-build-c test-c
TEST_BUILDS += test-build-c
REAL_CLOCK_TESTS += test-c

header: ## Regenerate lineside.h from the code
	UPDATE_HEADER=1 $(CARGO) test --locked -p lineside-c

test-build-c: test-build-rust
	$(call need,pkg-config)
	$(C_TEST) crates/lineside-c/tests/api.c -o target/debug/api-shared $$($(CHECKOUT_PKG_CONFIG) --cflags --libs "lineside = $(VERSION)")
	$(C_TEST) crates/lineside-c/tests/api.c -o target/debug/api-static -I$(C_INCLUDE) target/debug/liblineside.a $(STATIC_NEEDS)

test-c: test-build-c
	$(ALONE) target/debug/api-shared
	$(ALONE) target/debug/api-static
