#pragma once

#include <gmock/gmock.h>

#include "base/error.h"

/// Expects `expression` to throw an `InputError` whose message contains `text`.
#define EXPECT_INPUT_ERROR(expression, text)          \
  EXPECT_THAT([&] { static_cast<void>(expression); }, \
              testing::ThrowsMessage<zanmere::InputError>(testing::HasSubstr(text)))
