# Entry points. CMake describes the build itself.
PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
LIBRAFT := build/libraries/usr/include/raft.h
# Installing these packages would start their daemons, so the tests use them unpacked.
UNPACKED_TOOLS := bird2 frr nfdump prometheus stayrtr

# Process-level tests mostly wait, so even a small machine runs several at once.
TEST_PROCESS_COUNT := $(shell expr $(CORE_COUNT) '*' 3 / 4 + 2)
ASAN_TEST_PROCESS_COUNT := $(shell expr $(CORE_COUNT) / 3 + 2)
HEAVY_TEST_PROCESS_COUNT := $(shell expr $(CORE_COUNT) / 8 + 1)
# Clang adds the sanitizers' checks in 60% of GCC's time. Its version and its warnings are those of
# .clang-tidy, so code that passes the linter compiles.
CLANG_OPTIONS := -DCMAKE_CXX_COMPILER=clang++-22 -DCMAKE_CXX_FLAGS=-Wno-deprecated-declarations
PYTEST := $(PYTHON) -m pytest

.PHONY: configure build build-sanitized build-tsan setup setup-test demo package lint test test-unit
.PHONY: test-simulation test-release test-asan test-tsan test-long fuzz bench
.PHONY: bench-main bench-scale bench-registry bench-tun test-installation test-dpdk-cards test-upgrade clean
.PHONY: test-programs lint-and-build-tsan
# Only `test` runs targets in parallel, in a make of its own.
ifndef IS_PARALLEL
.NOTPARALLEL:
endif

configure: setup
	@test -f build/build.ninja || cmake -S . -B build -G Ninja
	@cmake --build build --target build.ninja

build: configure
	cmake --build build
	@test -f build/bin/ipsec-secgw || bench/build-ipsec-gateway.sh build

build-sanitized: setup setup-test
	@test -f build/asan/build.ninja || \
		cmake -S . -B build/asan -G Ninja -DSANITIZE=address,undefined $(CLANG_OPTIONS)
	cmake --build build/asan --target all unit_tests

build-tsan: setup
	@test -f build/tsan/build.ninja || cmake -S . -B build/tsan -G Ninja -DSANITIZE=thread
	cmake --build build/tsan --target zanmere

setup:
	@scripts/install-packages.sh scripts/packages.txt
	@test -f $(LIBRAFT) || scripts/unpack-libraries.sh build/libraries

setup-test:
	@scripts/install-packages.sh scripts/packages-test.txt scripts/packages-deb.txt
	@mkdir -p build/tools && cd build/tools && for name in $(UNPACKED_TOOLS); do \
		test -d usr/share/doc/$$name || (apt-get download -qq $$name && dpkg -x $${name}_*.deb .) || exit; \
	done

demo: build
	@$(PYTHON) -u -m scripts.demo

package: configure
	cmake --build build --target zanmere zanmere-gateway zanmere-dpdk
	@scripts/install-packages.sh scripts/packages-deb.txt
	packaging/build-package.sh build/bin/zanmere build

lint: configure setup-test
	scripts/lint.sh

# Process-level tests depend on timing, so no compiler or linter runs beside them.
test: configure setup-test
	$(MAKE) -j2 IS_PARALLEL=1 test-programs lint-and-build-tsan
	$(MAKE) test-release test-asan test-tsan

test-programs:
	$(MAKE) IS_PARALLEL= -o configure build test-unit test-simulation

# This gets the cores that links, serial steps and the longest tests of `test-programs` leave idle.
lint-and-build-tsan:
	nice -n 19 $(MAKE) IS_PARALLEL= -o configure lint build-tsan

test-unit: build-sanitized
	ctest --test-dir build/asan --output-on-failure -j $(CORE_COUNT)

test-simulation: build
	cmake --build build --target simulation
	ctest --test-dir build --output-on-failure -j $(CORE_COUNT) -R simulation

test-release: build setup-test
	$(PYTEST) -n $(TEST_PROCESS_COUNT) -m 'not long'

test-asan: build-sanitized setup-test
	ZANMERE_BINARY=build/asan/bin/zanmere $(PYTEST) -n $(ASAN_TEST_PROCESS_COUNT) -m 'asan and not long'

test-tsan: build-tsan setup-test
	ZANMERE_BINARY=build/tsan/bin/zanmere $(PYTEST) -n $(HEAVY_TEST_PROCESS_COUNT) -m 'tsan and not long'

# These tests assert loss limits at high rates, so each needs idle cores.
test-long: build setup-test
	cmake --build build --target simulation
	$(PYTEST) -n $(HEAVY_TEST_PROCESS_COUNT) -m long -rP

test-installation: package
	@scripts/install-packages.sh scripts/packages-installation.txt
	tests/installation/run.sh build/installation first_member build/zanmere_*.deb
	tests/installation/run.sh build/installation operation build/zanmere_*.deb
	tests/installation/run.sh build/installation ipsec build/zanmere_*.deb
	cmake --build build --target gateway_test
	tests/installation/run-programs.sh build/installation build/bin/gateway_test

test-dpdk-cards: package
	@scripts/install-packages.sh scripts/packages-installation.txt
	tests/installation/run.sh build/installation dpdk build/zanmere_*.deb build/zanmere*.deb

# The earlier release is built from the repository's history. Only 0.4.0 runs beside this one.
FROM ?= 0.4.0
COMMIT_0.1.0 := f7c78c7
COMMIT_0.2.0 := 68a0863
COMMIT_0.3.0 := 714d095
COMMIT_0.4.0 := 1590887
test-upgrade: build package setup-test
	$(if $(COMMIT_$(FROM)),,$(error FROM=$(FROM) must be 0.1.0 or 0.2.0 or 0.3.0 or 0.4.0))
	@scripts/install-packages.sh scripts/packages-installation.txt
	rm -rf build/previous-release
	git archive --prefix=previous-release/ $(COMMIT_$(FROM)) | tar -x -C build
	$(MAKE) -C build/previous-release package
ifeq ($(FROM),0.4.0)
	ZANMERE_PREVIOUS_BINARY=build/previous-release/build/bin/zanmere \
		$(PYTEST) -rP -m long tests/upgrade
endif
	tests/installation/run.sh build/installation upgrade build/previous-release/build/zanmere_*.deb \
		build/previous-release/docs build/zanmere_*.deb

# Runs all fuzzers in parallel. An input that causes a failure is saved in build/fuzz/bin.
FUZZ_SECONDS ?= 600
fuzz: setup setup-test
	cmake -S . -B build/fuzz -G Ninja -DSANITIZE=address,undefined,fuzzer-no-link \
	  $(CLANG_OPTIONS) -DFUZZ_SECONDS=$(FUZZ_SECONDS)
	cmake --build build/fuzz --target fuzz

BENCH_OPTIONS = $(if $(filter 1,$(QUICK)),--quick) $(if $(DATA),--data "$(DATA)")

bench: build
	build/bin/zanmere-bench workloads --output build/bench.json $(BENCH_OPTIONS) \
		$(if $(WORKLOAD),--workload "$(WORKLOAD)")

bench-main: build
	$(PYTHON) -m bench.main_job --output build/bench-main.json

LAB ?= --shape 5x12x50
bench-scale: build
	$(PYTHON) -m bench.scale --output build/bench-scale.json $(if $(CHURN),--churn $(CHURN)) $(LAB)

bench-registry: build setup-test
	PYTHONPATH=tests $(PYTHON) -m bench.registry_age

bench-tun: build setup-test
	@scripts/install-packages.sh scripts/packages-bench-tun.txt
	bench/tun-throughput.sh
	PYTHONPATH=tests $(PYTHON) -m bench.tun_rate
	PYTHONPATH=tests $(PYTHON) -m bench.gateway_ratios $(if $(DATA),--data "$(DATA)")

clean:
	rm -rf build
