# The fuzzers did not build

- **Found by:** A developer (a model).
- **Symptom:** `make fuzz` failed to compile the registry, and no step of `make test` noticed.
- **Cause:** The target used Clang 14, which cannot compile some range algorithms of libstdc++ 12. The registry had
  begun to use one.
- **Fix:** The fuzzers use the linter's compiler and warnings, so code that passes the linter compiles.
- **Cost:** `make fuzz` installs Clang 22 instead of Clang 14.
- **Test:** The clang-tidy step of `make test` parses the sources with that compiler. Only `make fuzz` links and runs
  the fuzzers.
