// The inputs of the lab: hosts files, manifests and delivered test packets.

#include "fuzz/fuzzer.h"
#include "lab/load/test_packet.h"
#include "lab/placement.h"
#include "support/temporary_directory.h"

namespace zanmere::fuzz {
namespace {

enum Selector : std::uint8_t { kHostsFile, kManifest, kTestPacket };

const Lab& get_lab() {
  static const TemporaryDirectory directory;
  static const Lab lab{directory.get_path(), {.nodes = {{.name = "member", .alliance = "/t0"}}}};
  return lab;
}

const TestPacketCodec& get_codec() {
  static const TestPacketCodec codec(std::vector<TrafficFlow>(2), 0);
  return codec;
}

}  // namespace

std::vector<Bytes> make_corpus() {
  write_manifest(get_lab());
  std::vector<Bytes> corpus = encode_texts(
      {"192.0.2.1 # first\r\n\n2001:db8::1\n", read_file(get_lab().get_manifest_file())});
  get_codec().write_packet({}, corpus.emplace_back(2 * kMinTestPacketSize));
  for (std::uint8_t selector = 0; Bytes & sample : corpus)
    sample = join_frames({{selector++, sample}});
  return corpus;
}

void run_input(ByteView input) {
  for (const auto& [selector, payload] : split_frames(input)) {
    if (selector == kHostsFile)
      std::ignore = read_hosts_file(write_input_file(payload), generate_topology("1x1x1"));
    if (selector == kTestPacket) std::ignore = get_codec().verify_packet(payload);
    if (selector != kManifest) continue;
    remove(get_lab().get_manifest_file());
    write_file(get_lab().get_manifest_file(), as_text(payload), Durability::kBuffered);
    for (const LabNode& node : read_lab(get_lab().directory).manifest.nodes) {
      std::ignore = to_string(node.first_endpoint);
    }
  }
}

}  // namespace zanmere::fuzz
