#pragma once

#include <initializer_list>
#include <vector>

#include "base/bytes.h"
#include "platform/files.h"

namespace zanmere::fuzz {

// Each NAME_fuzzer.cpp defines these two functions.

/// Returns valid inputs. They come from the production encoders where possible, to follow formats.
std::vector<Bytes> make_corpus();
/// May throw `InputError`. Any other exception, an abort or a large allocation is a finding.
void run_input(ByteView input);

[[nodiscard]] std::vector<Bytes> encode_texts(std::initializer_list<std::string_view> texts);

/// One step of an input that drives a stateful node.
struct Frame {
  /// Selects the sender or the connection.
  std::uint8_t selector = 0;
  Bytes payload;
};

/// Frames end with a separator instead of starting with a length, so mutations keep them apart.
[[nodiscard]] Bytes join_frames(const std::vector<Frame>& frames);
[[nodiscard]] std::vector<Frame> split_frames(ByteView input);

/// Writes `contents` to this process's temporary file and returns its path.
const Path& write_input_file(ByteView contents);

}  // namespace zanmere::fuzz
