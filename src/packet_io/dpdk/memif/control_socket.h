#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <string>

#include "platform/file_descriptor.h"

// The control messages of the memif protocol, and the Unix socket that carries them.

namespace zanmere {

namespace memif_message {

using U16 = boost::endian::native_uint16_t;
using U32 = boost::endian::native_uint32_t;
using U64 = boost::endian::native_uint64_t;
/// Text that is padded with zeros.
template <std::size_t kSize>
using Text = std::array<char, kSize>;

constexpr std::uint16_t kVersion = 0x200;

struct Acknowledgement {
  static constexpr std::uint16_t kType = 1;
};
struct Hello {
  static constexpr std::uint16_t kType = 2;
  Text<32> program_name;
  U16 min_version;
  U16 max_version;
  U16 max_region_index;
  U16 max_server_ring_index;
  U16 max_client_ring_index;
  std::uint8_t max_ring_size_exponent;
};
struct Initialize {
  static constexpr std::uint16_t kType = 3;
  U16 version;
  U32 interface_id;
  /// 0 for Ethernet frames.
  std::uint8_t mode;
  Text<24> secret;
  Text<32> program_name;
};
struct AddRegion {
  static constexpr std::uint16_t kType = 4;
  U16 index;
  U64 size;
};
struct AddRing {
  static constexpr std::uint16_t kType = 5;
  /// Bit 0 is set for a ring from the client.
  U16 flags;
  U16 index;
  U16 region_index;
  U32 offset;
  std::uint8_t size_exponent;
  U16 private_header_size;
};
struct Connect {
  static constexpr std::uint16_t kType = 6;
};
struct Connected {
  static constexpr std::uint16_t kType = 7;
};
struct Disconnect {
  static constexpr std::uint16_t kType = 8;
  U32 code;
  Text<96> reason;
};

template <std::size_t kSize>
[[nodiscard]] Text<kSize> encode_text(std::string_view text) {
  Text<kSize> result{};
  text.copy(result.data(), kSize - 1);
  return result;
}
template <std::size_t kSize>
[[nodiscard]] std::string decode_text(const Text<kSize>& text) {
  return {text.data(), strnlen(text.data(), kSize)};
}

}  // namespace memif_message

struct MemifMessage {
  std::uint16_t type = 0;
  std::array<std::uint8_t, 126> body{};

  /// Throws `std::runtime_error` if the message has another type.
  template <typename Body>
  [[nodiscard]] Body decode_body() const {
    check_type(Body::kType);
    Body result;
    std::memcpy(static_cast<void*>(&result), body.data(), sizeof result);
    return result;
  }
  void check_type(std::uint16_t expected_type) const;
};

struct MemifAddress {
  std::string path;
  bool is_abstract = true;

  auto operator<=>(const MemifAddress&) const = default;
};

/// One connection. Its methods throw `std::runtime_error`, also after a timeout.
class MemifSocket {
 public:
  /// Returns a non-blocking listener. It replaces a socket file that a killed process has left.
  [[nodiscard]] static FileDescriptor open_listener(const MemifAddress& address);
  /// Both return a socket that is not `is_open` if no connection is available at once.
  [[nodiscard]] static MemifSocket accept_client(const FileDescriptor& listener);
  [[nodiscard]] static MemifSocket connect_to_server(const MemifAddress& address);

  /// Returns false once the other end has closed the connection.
  [[nodiscard]] bool is_open() const noexcept;
  /// Makes a call that waits on another thread fail at once.
  void shut_down() const noexcept;

  /// `passed_file` is a file descriptor to send along, or -1.
  template <typename Body>
  void send_message(const Body& body, int passed_file = -1) const {
    MemifMessage message{Body::kType};
    if constexpr (!std::is_empty_v<Body>) std::memcpy(message.body.data(), &body, sizeof body);
    send_bytes(message, passed_file);
  }
  /// Stores a file descriptor that came with the message in `passed_file`, unless that is null.
  [[nodiscard]] MemifMessage receive_message(FileDescriptor* passed_file = nullptr) const;
  /// Tells the other end why this one closes the connection. Does not throw.
  void send_refusal(std::string_view reason) const;

 private:
  void send_bytes(const MemifMessage& message, int passed_file) const;

  FileDescriptor socket_;
};

/// Removes the file at `path` if it is a socket on which no process listens.
void remove_stale_socket(const std::string& path);

}  // namespace zanmere
