# Entry points. CMake describes the build itself.
PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
LIBRAFT := build/libraries/usr/include/raft.h

.PHONY: build build-sanitized setup setup-test lint test bench clean
.NOTPARALLEL:

build: setup
	@test -f build/build.ninja || cmake -S . -B build -G Ninja
	cmake --build build

build-sanitized: setup
	@test -f build/asan/build.ninja || cmake -S . -B build/asan -G Ninja -DSANITIZE=address,undefined
	cmake --build build/asan --target all unit_tests

setup:
	@scripts/install-packages.sh scripts/packages.txt
	@test -f $(LIBRAFT) || scripts/unpack-libraries.sh build/libraries

setup-test:
	@scripts/install-packages.sh scripts/packages-test.txt

lint: build setup-test
	scripts/lint.sh

test: lint build-sanitized
	ctest --test-dir build/asan --output-on-failure -j $(CORE_COUNT)

bench: build
	build/bin/zanmere-bench workloads --output build/bench.json $(if $(filter 1,$(QUICK)),--quick) \
		$(if $(WORKLOAD),--workload "$(WORKLOAD)") $(if $(DATA),--data "$(DATA)")

clean:
	rm -rf build
