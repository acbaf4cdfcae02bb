#pragma once

// raft.h defines types inside `sizeof` in its static assertions, which C++ rejects. It spells them
// `static_assert`, so its own includes must precede the macro that disables them.
#include <cstddef>
#include <cstdint>
#include <cstdio>

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wpragmas"
#pragma GCC diagnostic ignored "-Wkeyword-macro"
#define static_assert(...) static_assert(true)
extern "C" {
#include <raft.h>
}
#undef static_assert
#pragma GCC diagnostic pop

static_assert(RAFT_VERSION_NUMBER >= 2201,
              "libraft 0.22.1 or later is required: version 0.15 loses acknowledged writes");
