# The front door to CMake. CONTRIBUTING.md describes the targets.
BUILD ?= build
JOBS ?= $(shell nproc)
SEEDS ?= 1..2000
AUDIT_SEEDS ?= 1 2 3 4

CTEST = ctest --output-on-failure --no-tests=error -j $(JOBS)
SOURCES = $(shell git ls-files --cached --others --exclude-standard '*.h' '*.cpp')

.PHONY: all packages test-packages configure everything demo test package sim audit-tools audit planted-bugs bench nats plots
.PHONY: earlier release check unit-tests starved soak calibrate model clean

all: configure
	@cmake --build $(BUILD) -j $(JOBS) --target programs

packages:
	@tools/install-packages packages.txt

test-packages: packages
	@tools/install-packages tests/packages.txt

configure: packages
	@cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING $(CMAKE_FLAGS)

everything: configure
	@cmake --build $(BUILD) -j $(JOBS)

demo: configure
	@cmake --build $(BUILD) -j $(JOBS) --target tallyrun
	@tools/demo $(BUILD)/bin/tallyrun

# usage: $(call suite,BUILD)    One kind after the other: see cmake/Tests.cmake.
KINDS ?= simulated real-clock
only.simulated = -LE real-clock
only.real-clock = -L real-clock
suite = status=0; $(foreach kind,$(KINDS),$(CTEST) $(only.$(kind)) --test-dir $(1) || status=1;) exit $$status

# The releases that this one must run beside, built from their commits. See tests/upgrade/README.md.
program_of = $(abspath $(BUILD))/commits/$(1)/build/bin/tallyrun
export TALLYRUN_EARLIER ?= $(call program_of,2265124f)
export TALLYRUN_LOWER_LEVEL ?= $(call program_of,09618f2c)

earlier: $(TALLYRUN_EARLIER) $(TALLYRUN_LOWER_LEVEL)

$(call program_of,%): | packages
	@tools/build-commit $* $(BUILD)/commits/$* tallyrun $(JOBS)

test: test-packages everything earlier
	@$(call suite,$(BUILD))

# The tests on a real clock, as a slow and noisy host would run them. For fewer: make starved TESTS=^lab
STARVED_CORES ?= 8
SEED ?= 1
TESTS ?= .

starved: test-packages everything earlier
	@tools/starve $(STARVED_CORES) $(SEED) $(CTEST) -j $(STARVED_CORES) -L real-clock -R '$(TESTS)' --test-dir $(BUILD)

# For a small change: the style of the files that differ from BASE, and the tests that start no process.
BASE ?= HEAD~1
CHANGED = $(shell git diff --name-only $(BASE); git ls-files --others --exclude-standard)

check: checkers everything
	@$(MAKE) --no-print-directory -j -O -o checkers -o everything check-format lint-python unit-tests tidy ONLY="$(CHANGED)"

unit-tests: test-packages everything
	@$(CTEST) --test-dir $(BUILD) -LE processes

package: configure
	@cmake --build $(BUILD) -j $(JOBS) --target tallyrun python_client manual
	@cpack --config $(BUILD)/CPackConfig.cmake -B $(BUILD)/packages

release: package
	@cmake --build $(BUILD) -j $(JOBS) --target launcher
	@/usr/bin/python3 packaging/tarball.py $(BUILD) $(BUILD)/packages
	@cd $(BUILD)/packages && rm -rf _CPack_Packages && sha256sum *.deb *.tar.gz | tee SHA256SUMS

sim: all
	$(BUILD)/bin/tallyrun-sim --seeds $(SEEDS)

audit-tools: test-packages configure
	@cmake --build $(BUILD) -j $(JOBS) --target audit

# Real nodes under load and faults, judged from outside. See tests/audit/README.md.
audit: audit-tools
	@status=0; for seed in $(AUDIT_SEEDS); do \
	  /usr/bin/python3 tests/audit --build $(BUILD) run --seed $$seed || status=1; done; exit $$status

# Every scenario. For less: make bench BENCH="scenarios/eight.toml --seeds 1,2,3"
bench: all $(if $(findstring nats,$(BENCH)),nats)
	@tools/bench --lab $(BUILD)/bin/tallyrun-lab --reports $(BUILD)/bench $(BENCH)

# The server for the lab's `--system nats`. Installing its package would start it as a service.
nats: $(BUILD)/bin/nats-server

$(BUILD)/bin/nats-server:
	@tools/unpack-package nats-server usr/sbin/nats-server $(@D)

# The pictures in docs/images, from docs/benchmarks.csv.
plots:
	@tools/install-packages tools/packages.txt
	@tools/plot-benchmarks

# Half an hour of sixty nodes under random faults.
soak: all
	@tools/soak --lab $(BUILD)/bin/tallyrun-lab

# The lab's network against ping and iperf3. It asserts timing, so it wants a quiet machine.
calibrate: test-packages configure
	@cmake --build $(BUILD) -j $(JOBS) --target lab_calibration
	$(BUILD)/test/lab_calibration --gtest_brief=1

planted-bugs: checkers packages
	@tools/plant-bugs $(BUILD) $(JOBS)

# The rules of floors, votes and certificates, under SPIN.
model: checkers
	@JOBS=$(JOBS) model/check

clean:
	rm -rf $(BUILD)

# Style.

.PHONY: checkers format check-format tidy lint-python

checkers:
	@tools/install-packages .ci/packages.txt

format: checkers
	@clang-format -i $(SOURCES)

check-format: checkers
	@clang-format --dry-run --Werror $(SOURCES)

# After the build, which generates the API's headers.
tidy: checkers everything
	@tools/tidy $(BUILD) $(JOBS) $(ONLY)

lint-python: checkers
	@tools/lint-python $(BUILD)

# Sanitizers, each with a build of its own.

.PHONY: asan tsan test-asan test-tsan

# Their unit tests run under ThreadSanitizer, and then whole nodes do, in the demo.
THREADED = store net node api

asan:
	@$(MAKE) --no-print-directory everything BUILD=$(BUILD)/asan CMAKE_FLAGS=-DTALLYRUN_SANITIZE=address,undefined

tsan:
	@$(MAKE) --no-print-directory configure BUILD=$(BUILD)/tsan CMAKE_FLAGS=-DTALLYRUN_SANITIZE=thread
	@cmake --build $(BUILD)/tsan -j $(JOBS) --target tallyrun $(THREADED:=_test)

test-asan: export LSAN_OPTIONS = suppressions=$(CURDIR)/.ci/lsan-suppressions.txt:print_suppressions=0
test-asan: test-packages asan earlier
	@$(call suite,$(BUILD)/asan)

test-tsan: tsan
	@$(CTEST) --test-dir $(BUILD)/tsan -R "^($$(echo $(THREADED) | tr ' ' '|'))(\.[0-9]+)?$$"
	@TSAN_OPTIONS="halt_on_error=1 history_size=7 suppressions=$(CURDIR)/.ci/tsan-suppressions.txt" \
	  tools/demo $(BUILD)/tsan/bin/tallyrun

# Fuzzing, with clang.

.PHONY: fuzzers fuzz

FUZZ_SECONDS ?= 10

fuzzers: checkers
	@$(MAKE) --no-print-directory configure BUILD=$(BUILD)/fuzzing CMAKE_FLAGS="-DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ \
	  -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON \
	  -DTALLYRUN_SANITIZE=address,undefined,fuzzer-no-link -DTALLYRUN_FUZZ=ON -DTALLYRUN_FUZZ_SECONDS=$(FUZZ_SECONDS)"
	@cmake --build $(BUILD)/fuzzing -j $(JOBS) --target fuzzers

fuzz: fuzzers
	@$(CTEST) --test-dir $(BUILD)/fuzzing -R ^fuzz-
