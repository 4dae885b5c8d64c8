# Python and Java: bindings/. The tests run on the wheel and the jar that `make dist` releases.

BINDINGS := target/bindings
PYTHON_BIN := $(BINDINGS)/python/bin
PYTHON_SOURCES := $(addprefix bindings/,python/python python/examples tests/peers tests/desks tests/scenes) examples/nats-bridge/bridge.py
MAVEN := mvn --batch-mode --quiet --file bindings/java/pom.xml
C_PROGRAMS := $(wildcard crates/lineside-c/examples/*.c bindings/tests/*/*.c)

.PHONY: wheel jar bench-bindings test-python test-python-lints test-judge test-java test-languages
.PHONY: test-build-python test-build-java test-build-languages
TEST_BUILDS += test-build-python test-build-java test-build-rust test-deb test-build-languages
FAKE_CLOCK_TESTS += test-python-lints test-judge
REAL_CLOCK_TESTS += test-python test-java test-languages

# Zig links against an older C library than this machine's, and maturin refuses a wheel that needs a newer one.
# Zig would also link in an unwinder of its own, which crashes when Python ends a daemon thread with the system's.
# So the system's is named first, in a folder that has no other library of this machine.
wheel: tools $(PYTHON_BIN)/.ready ## Build the Python wheel into target/dist, for glibc 2.28 (RHEL 8) and later
	install -D -m 644 -C -t $(BINDINGS)/unwinder $$($(CC) -print-file-name=libgcc_s.so.1)
	rm -f $(DIST)/*.whl
	PATH=$(CURDIR)/$(PYTHON_BIN):$$PATH maturin build --quiet --manifest-path bindings/python/Cargo.toml --release --zig \
		--compatibility manylinux_2_28 --out $(DIST) -- -L native=$(CURDIR)/$(BINDINGS)/unwinder -l dylib:+verbatim=libgcc_s.so.1
	$(PYTHON_BIN)/pip install --quiet --disable-pip-version-check --force-reinstall --no-index $(DIST)/*.whl

jar: tools ## Build the Java library and its documentation into target/dist
	$(call need,default-jdk-headless maven)
	$(MAVEN) package -DskipTests
	rm -f $(DIST)/*.jar
	install -D -m 644 -t $(DIST) bindings/java/target/lineside-$(VERSION)*.jar
	install -D -m 644 $(DIST)/lineside-$(VERSION).jar $(BINDINGS)/lineside.jar
	javac --release 17 -Xlint:all -Werror -cp $(BINDINGS)/lineside.jar -d $(BINDINGS)/java \
		bindings/java/examples/*.java bindings/tests/*/*.java

bench-bindings: tools wheel jar ## A full desk's load in Rust, Java and Python; BINDINGS_FLAGS="2 10" doubles it, for 10 s
	$(AS_ROOT) $(CARGO) bench --quiet --locked -p lineside-interop --bench desks -- $(BINDINGS_FLAGS)

test-build-python: wheel

test-python-lints: test-build-python
	$(PYTHON_BIN)/ruff check --no-cache bindings bench outside crates lab examples
	$(PYTHON_BIN)/ruff format --no-cache --check bench outside crates lab examples
	$(PYTHON_BIN)/mypy --strict --cache-dir $(BINDINGS)/mypy $(PYTHON_SOURCES)
	cd $(BINDINGS) && python/bin/stubtest --concise lineside._native

test-python: test-build-python
	$(ALONE) $(PYTHON_BIN)/pytest --quiet -p no:cacheprovider bindings/python/tests

test-judge: $(PYTHON_BIN)/.ready
	$(PYTHON_BIN)/pytest --quiet -p no:cacheprovider outside

test-build-java: jar

test-java: test-build-java
	$(MAVEN) surefire:test -Dtested.classes=$(CURDIR)/$(DIST)/lineside-$(VERSION).jar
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
