#include "fuzz/fuzzer.h"

#include <algorithm>
#include <array>

#include "base/error.h"

namespace zanmere::fuzz {
namespace {

constexpr std::array<std::uint8_t, 3> kSeparator{0xC1, 0xFF, 0xC0};

Path input_path;

}  // namespace

std::vector<Bytes> encode_texts(std::initializer_list<std::string_view> texts) {
  std::vector<Bytes> inputs;
  for (const std::string_view text : texts) inputs.emplace_back(text.begin(), text.end());
  return inputs;
}

Bytes join_frames(const std::vector<Frame>& frames) {
  Bytes input;
  for (const Frame& frame : frames) {
    input.push_back(frame.selector);
    input.insert(input.end(), frame.payload.begin(), frame.payload.end());
    input.insert(input.end(), kSeparator.begin(), kSeparator.end());
  }
  return input;
}

std::vector<Frame> split_frames(ByteView input) {
  std::vector<Frame> frames;
  while (!input.empty()) {
    const auto end =
        std::search(input.begin() + 1, input.end(), kSeparator.begin(), kSeparator.end());
    frames.push_back({input[0], Bytes(input.begin() + 1, end)});
    input = end == input.end() ? ByteView() : ByteView(end + kSeparator.size(), input.end());
  }
  return frames;
}

const Path& write_input_file(ByteView contents) {
  // Replacing a file makes ext4 write it to disk, which is far slower than the parsers.
  std::filesystem::remove(input_path);
  write_file(input_path, as_text(contents), Durability::kBuffered);
  return input_path;
}

// NOLINTBEGIN(readability-identifier-naming): libFuzzer's entry points.

/// Writes the corpus to the directory PROGRAM.corpus.
extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** arguments) {
  const std::string program = (*arguments)[0];
  input_path = program + ".input";
  std::filesystem::create_directory(program + ".corpus");
  for (std::size_t index = 0; const Bytes& sample : make_corpus()) {
    run_input(sample);
    write_file(fmt::format("{}.corpus/sample-{}", program, index++), as_text(sample));
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    run_input({data, size});
  } catch (const InputError&) {
    // A refusal is a correct result.
  }
  return 0;
}

// NOLINTEND(readability-identifier-naming)

}  // namespace zanmere::fuzz
