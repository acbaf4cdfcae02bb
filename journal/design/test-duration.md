# The duration of `make test`

## Problem

With a cold compiler cache, `make test` took 1,197 s on 32 cores, and its budget is 1,200 s. No check could be dropped,
and the process-level tests must not share the cores with a compiler.

## Where the time goes

The machine was busy with other work, so these figures are CPU times and sums of test durations. The last column divides
them by the cores or test processes of an idle machine. The whole target was not timed again.

| Stage | Measured | On an idle machine |
|---|---|---|
| clang-tidy 14 | 287 s of CPU time for every 14th file | About 125 s |
| Process-level tests, release build | 7,787 s in sum; the longest takes 184 s | At least 300 s with 26 processes |
| Those marked `asan`, on the release build | 1,221 s in sum | At least 102 s with 12 processes |
| Sanitized unit tests | About 1,800 s in sum; the registry's program takes 127 s | More than half of the cores wait for that program. |

## Options

| Option | Result |
|---|---|
| clang-tidy 22, from Debian 12's security archive (chosen) | It skips system headers: 144 s for the same files, or about 60 s less on 32 cores. It has every check of version 14, and 34 further ones are now on. |
| The linters and the ThreadSanitizer build at the lowest priority, beside the other builds and the unit tests (chosen) | About 110 s of work on all cores can move into time in which most were idle: links, the serial build of the IPsec gateway, and the end of each build and of each CTest run. |
| Directories with long tests first (chosen) | A replay of pytest-xdist's scheduler with the measured durations gives 428 s instead of 466 s for the two large runs. |
| `-fdelayed-template-parsing` for clang-tidy 14 | No consistent gain on four files |
| One test at a time for each process, instead of chunks | No gain in the replay: 470 s |
| Precompiled headers | Not tried. clang-tidy cannot read GCC's, and they hide missing includes. |
| The `asan` and `tsan` tests at once | Not tried. It would save about 37 s, but both depend on timing. |

## Clang for the sanitized build

With release 0.5.0's code, `make test` took 34 minutes without a compiler cache, 19 of them before the first process-level test.
These are the CPU seconds for the same eight randomly chosen source files, in one run on a busy machine:

| Build | GCC 12 | Clang 22 |
|---|---|---|
| Parsing only | 37 | |
| Release | 69 | |
| AddressSanitizer and UndefinedBehaviorSanitizer | 111 | 67 |
| ThreadSanitizer | 61 | 54 |

The first sanitized build therefore uses Clang, which the linter and the fuzzers need anyway. The other two keep GCC, which builds the package.
Precompiled headers gained nothing. A unity build would need unique names in all anonymous namespaces, and was not tried.
