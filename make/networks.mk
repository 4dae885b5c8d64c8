# Other people's switches and routers. They are unpacked into a cache, and run only in namespaces of the lab's own.

.PHONY: test-networks test-build-switch test-switch
TEST_BUILDS += test-build-switch
REAL_CLOCK_TESTS += test-switch

EQUIPMENT := $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/lineside
SWITCH := $(EQUIPMENT)/open-vswitch
ROUTER := $(EQUIPMENT)/router/initramfs

$(SWITCH):
	SUDO=$(SUDO) make/unpack-packages $@ openvswitch-switch openvswitch-common

$(ROUTER):
	$(call need,cpio kmod)
	SUDO=$(SUDO) make/build-router $(@D)

test-build-switch: test-build-rust $(SWITCH)

test-switch: test-build-switch
	$(or $(CARGO_TARGET_DIR),target)/debug/lineside-lab networks --equipment $(EQUIPMENT) --untimed forgotten

test-networks: tools $(SWITCH) $(ROUTER) ## Open vSwitch, and FRR's PIM routers in QEMU, through their faults (10 minutes)
	$(call need,qemu-system-x86)
	$(CARGO) build --release --locked --package lineside-lab --package lineside-cli
	$(LAB) networks --equipment $(EQUIPMENT) $(CASES)
