#include "registry/recovery/backup_file.h"

#include <boost/endian/conversion.hpp>
#include <fstream>

#include "alliance/state_limits.h"

namespace zanmere {
namespace {

constexpr std::string_view kFormatLine = "zanmere backup 2\n";
constexpr std::size_t kPageSize = std::size_t{8} << 20;

using FrameHeader = std::array<std::uint8_t, sizeof(std::uint32_t)>;

bool read_bytes(std::istream& file, std::span<std::uint8_t> bytes) {
  return !file.read(reinterpret_cast<char*>(bytes.data()), bytes.size()).fail();
}

/// Returns `std::nullopt` at the end of the file, and for a damaged frame.
std::optional<Bytes> read_frame(std::istream& file) {
  FrameHeader header{};
  if (!read_bytes(file, header)) return std::nullopt;
  const std::size_t size = boost::endian::load_big_u32(header.data());
  if (size > kMaxMessageSize) return std::nullopt;
  Bytes frame(size);
  return read_bytes(file, frame) ? std::optional(std::move(frame)) : std::nullopt;
}

std::vector<Bytes> read_frames(std::istream& file) {
  std::vector<Bytes> frames;
  for (std::size_t size = 0; size < kPageSize; size += sizeof(Bytes) + frames.back().size()) {
    std::optional<Bytes> frame = read_frame(file);
    if (!frame) break;
    frames.push_back(std::move(*frame));
  }
  return frames;
}

Ledger decode_ledger_frame(const Path& path, ByteView frame) {
  const ByteView encoding = frame.subspan(std::min(sizeof(Digest), frame.size()));
  if (!as_text(frame).starts_with(as_text(compute_digest(encoding)))) {
    throw InputError("{} is damaged or not a registry backup: its checksum is wrong",
                     path.string());
  }
  return decode_ledger(encoding);
}

}  // namespace

void write_backup_file(const Path& path, Backup backup) {
  const auto write_contents = [&](const FileAppender& append) {
    const auto write_frame = [&](ByteView frame) {
      FrameHeader header{};
      boost::endian::store_big_u32(header.data(), frame.size());
      append(as_text(header));
      append(as_text(frame));
    };
    append(kFormatLine);
    const Bytes encoding = encode_ledger(backup.ledger);
    write_frame(as_bytes(std::string(as_text(compute_digest(encoding))).append(as_text(encoding))));
    backup.audit_reader.visit_records([&](const auto& record) { write_frame(record.encoding); });
  };
  write_file_in_parts(path, write_contents, Durability::kDurable, FileAccess::kPrivate);
}

Backup open_backup_file(const Path& path) {
  const auto file = std::make_shared<std::ifstream>(path, std::ios::binary);
  if (!*file) throw InputError("{}: {}", path.string(), std::generic_category().message(errno));
  Bytes start(kFormatLine.size());
  if (!read_bytes(*file, start) || as_text(start) != kFormatLine) {
    while (*file && start.size() <= kMaxMessageSize) {
      start.resize(start.size() + kPageSize);
      read_bytes(*file, std::span(start).last(kPageSize));
      start.resize(start.size() - kPageSize + file->gcount());
    }
    return {decode_ledger_frame(path, start)};
  }
  Ledger ledger = decode_ledger_frame(path, read_frame(*file).value_or(Bytes()));
  AuditReader reader(ledger.audit_head, 0, [file](std::uint64_t) { return read_frames(*file); });
  return {std::move(ledger), std::move(reader)};
}

}  // namespace zanmere
