#include "forwarding/wire/ipsec_gateway.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>

#include "forwarding/wire/virtual_card.h"
#include "net/ip_packet.h"
#include "platform/file_descriptor.h"
#include "platform/files.h"
#include "platform/random.h"

namespace zanmere {

namespace {

std::string make_config(std::size_t peer_count) {
  const auto make_association = [](std::string_view direction, std::size_t identifier) {
    return fmt::format(
        "sa {} {} cipher_algo null auth_algo aes-gmac auth_key {:02x} mode ipv4-tunnel "
        "src 198.18.0.1 dst 198.18.1.{}\n",
        direction, identifier, fmt::join(generate_random<std::array<std::uint8_t, 20>>(), ":"),
        identifier % 256);
  };
  // The unprotected port requires an inbound association, although it receives nothing.
  std::string text =
      "rt ipv4 dst 198.18.1.0/24 port 1\nsp ipv4 in esp protect 5 pri 1 sport 0:65535 dport "
      "0:65535\n" +
      make_association("in", 5);
  constexpr std::size_t kPortCount = 65'536;
  std::size_t identifier = 100;
  for (const char* family : {"ipv4", "ipv6"}) {
    for (std::size_t index = 0; index < peer_count; ++index, ++identifier) {
      text += make_association("out", identifier);
      text += fmt::format("sp {} out esp protect {} pri 1 sport 0:65535 dport {}:{}\n", family,
                          identifier, index * kPortCount / peer_count,
                          (index + 1) * kPortCount / peer_count - 1);
    }
  }
  return text;
}

std::vector<std::string> make_command(std::span<const std::string, 2> devices,
                                      std::size_t ring_size, int cpu) {
  const std::size_t buffer_count = 3 * ring_size + 8192;
  return {canonical(Path("/proc/self/exe")).replace_filename("ipsec-secgw"),
          "--no-pci",
          "--no-huge",
          "--no-shconf",
          "--no-telemetry",
          "--single-file-segments",
          "--log-level=*:error",
          make_memory_argument(),
          fmt::format("--lcores=0@{}", cpu),
          "--vdev=" + devices[0],
          "--vdev=" + devices[1],
          "--vdev=crypto_aesni_mb",
          "--",
          "-p3",
          "-u2",
          "-l",
          fmt::format("-s{}", buffer_count),
          "--config=(0,0,0),(1,0,0)",
          "-f/dev/stdin"};
}

}  // namespace

void execute_ipsec_gateway(std::span<const std::string, 2> devices, std::size_t ring_size,
                           std::size_t peer_count, int cpu) {
  const std::string config = make_config(peer_count);
  check_system_call(dup2(memfd_create("config", 0), STDIN_FILENO), "dup2");
  check_system_call(write(STDIN_FILENO, config.data(), config.size()), "write");
  check_system_call(dup2(open("/dev/null", O_WRONLY), STDOUT_FILENO), "dup2");
  std::vector<std::string> command = make_command(devices, ring_size, cpu);
  std::vector<char*> arguments(command.size() + 1);
  std::ranges::transform(command, arguments.begin(), [](std::string& text) { return text.data(); });
  check_system_call(execv(arguments[0], arguments.data()), arguments[0]);
}

std::span<std::uint8_t> get_esp_contents(std::span<std::uint8_t> packet) noexcept {
  // The ESP header and the initialization vector.
  constexpr std::size_t kOffset = kIpv4HeaderSize + 8 + 8;
  const std::span rest = packet.subspan(std::min(kOffset, packet.size()));
  return rest.first(measure_packet(rest));
}

}  // namespace zanmere
