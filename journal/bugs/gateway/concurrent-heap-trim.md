# A starting border crashed in `malloc_trim` under AddressSanitizer

- **Found by:** An independent tester (a model), running the project's tests.
- **Symptom:** One run of `make test-asan` failed with SIGSEGV.
- **Cause:** The sanitizer replaces `malloc`, so the first `malloc_trim` initializes glibc's allocator. A border's two state
  writers did that at once. A program with only those two calls aborted in 287 of 600 runs under the sanitizer, and in none of
  600 without it, so the release build was safe.
- **Fix:** A mutex serializes the calls. With it, that program aborted in none of 600 runs.
- **Test:** Every test of `make test-asan` that starts a border has this race, but none forces it.
