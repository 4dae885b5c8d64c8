# The C API: crates/lineside-c.

C_INCLUDE := crates/lineside-c/include
C_TEST := $(CC) -std=c11 -D_DEFAULT_SOURCE -Wall -Wextra -Werror -I$(C_INCLUDE) crates/lineside-c/tests/api.c
STATIC_NEEDS := -lpthread -ldl -lm
# Runs a command on a network of its own, which has only a loopback interface.
ALONE := $(AS_ROOT) unshare --net sh -c 'ip link set lo up && exec "$$@"' alone

.PHONY: header test-c
test: test-c

header: ## Regenerate lineside.h from the code
	UPDATE_HEADER=1 $(CARGO) test --locked -p lineside-c

test-c: tools
	$(CARGO) build --locked -p lineside-c
	$(C_TEST) -o target/debug/api-shared -Ltarget/debug -llineside -Wl,-rpath,'$$ORIGIN'
	$(C_TEST) -o target/debug/api-static target/debug/liblineside.a $(STATIC_NEEDS)
	$(ALONE) target/debug/api-shared
	$(ALONE) target/debug/api-static
