# Python and Java: bindings/. The tests build them with Cargo's dev profile, as they do everything else.

BINDINGS := target/bindings
PYTHON_BIN := $(BINDINGS)/python/bin
PYTHON_SOURCES := $(addprefix bindings/,python/python python/examples tests/peers tests/desks tests/scenes) examples/nats-bridge/bridge.py
MAVEN := mvn --batch-mode --quiet --file bindings/java/pom.xml
C_PROGRAMS := $(wildcard crates/lineside-c/examples/*.c bindings/tests/*/*.c)

# $(call install-wheel,FLAGS) builds the wheel with these flags for maturin, and installs it where the tests' Python finds it.
define install-wheel
rm -rf $(BINDINGS)/wheel
PATH=$(CURDIR)/$(PYTHON_BIN):$$PATH maturin build --quiet --manifest-path bindings/python/Cargo.toml $(1) --out $(BINDINGS)/wheel
$(PYTHON_BIN)/pip install --quiet --disable-pip-version-check --force-reinstall --no-index $(BINDINGS)/wheel/*.whl
endef

# $(call install-jar,FLAGS) builds the jar with these flags for Maven, and the programs that use it.
define install-jar
$(call need,default-jdk-headless maven)
$(MAVEN) package $(1)
install -D -m 644 bindings/java/target/lineside-$(VERSION).jar $(BINDINGS)/lineside.jar
javac --release 17 -Xlint:all -Werror -cp $(BINDINGS)/lineside.jar -d $(BINDINGS)/java \
	bindings/java/examples/*.java bindings/tests/*/*.java
endef

JAVA_TEST_FLAGS := -Dcargo.profile=dev -Dcargo.output=$(CURDIR)/target/debug

.PHONY: wheel jar bench-bindings test-python test-python-lints test-judge test-java test-languages
.PHONY: test-build-python test-build-java test-build-languages
TEST_BUILDS += test-build-python test-build-java test-build-rust test-deb test-build-languages
FAKE_CLOCK_TESTS += test-python-lints test-judge
REAL_CLOCK_TESTS += test-python test-java test-languages

# Zig links against an older C library than this machine's, and maturin refuses a wheel that needs a newer one.
wheel: $(PYTHON_BIN)/.ready ## Build the Python wheel into target/dist, for glibc 2.28 (RHEL 8) and later
	$(PYTHON_BIN)/pip install --quiet --disable-pip-version-check ziglang==0.17.1
	$(call install-wheel,--release --zig --compatibility manylinux_2_28)
	install -D -m 644 -t $(DIST) $(BINDINGS)/wheel/*.whl

jar: ## Build the Java library and its documentation into target/dist
	$(call install-jar,-DskipTests)
	install -D -m 644 -t $(DIST) bindings/java/target/lineside-$(VERSION)*.jar

bench-bindings: tools wheel jar ## A full desk's load in Rust, Java and Python; BINDINGS_FLAGS="2 10" doubles it, for 10 s
	$(AS_ROOT) $(CARGO) bench --quiet --locked -p lineside-interop --bench desks -- $(BINDINGS_FLAGS)

test-build-python: tools $(PYTHON_BIN)/.ready
	$(call install-wheel,--profile dev)

test-python-lints: test-build-python
	$(PYTHON_BIN)/ruff check --no-cache bindings bench outside crates lab examples
	$(PYTHON_BIN)/ruff format --no-cache --check bench outside crates lab examples
	$(PYTHON_BIN)/mypy --strict --cache-dir $(BINDINGS)/mypy $(PYTHON_SOURCES)
	cd $(BINDINGS) && python/bin/stubtest --concise lineside._native

test-python: test-build-python
	$(ALONE) $(PYTHON_BIN)/pytest --quiet -p no:cacheprovider bindings/python/tests

test-judge: $(PYTHON_BIN)/.ready
	$(PYTHON_BIN)/pytest --quiet -p no:cacheprovider outside

test-build-java: tools
	$(call install-jar,$(JAVA_TEST_FLAGS) -DskipTests)

test-java: test-build-java
	$(MAVEN) surefire:test $(JAVA_TEST_FLAGS)
	@grep -h 'Tests run' bindings/java/target/surefire-reports/*.txt

# C is built against the installed Debian package.
test-build-languages: test-build-python test-build-java test-deb
	mkdir -p $(BINDINGS)/c
	for source in $(C_PROGRAMS); do \
		$(CC) -Wall -Wextra -Werror -o $(BINDINGS)/c/$$(basename $$source .c) $$source $(INSTALLED_C_FLAGS) || exit; \
	done

test-languages: test-build-languages test-build-rust
	$(AS_ROOT) $(call nextest,languages) --run-ignored only

$(PYTHON_BIN)/.ready: bindings/python/requirements-dev.txt
	$(call need,python3-venv)
	python3 -m venv $(BINDINGS)/python
	$(PYTHON_BIN)/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@
