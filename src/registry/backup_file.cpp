#include "registry/backup_file.h"

#include "base/error.h"

namespace zanmere {

void write_backup_file(const Path& path, const Ledger& ledger) {
  const Bytes encoding = encode_ledger(ledger);
  const Digest digest = compute_digest(encoding);
  write_file(path, std::string(as_text(digest)).append(as_text(encoding)), Durability::kDurable,
             FileAccess::kPrivate);
}

Ledger read_backup_file(const Path& path) {
  const std::string contents = read_file(path);
  const ByteView encoding = as_bytes(contents).subspan(std::min(sizeof(Digest), contents.size()));
  if (!contents.starts_with(as_text(compute_digest(encoding)))) {
    throw InputError("{} is damaged or not a registry backup: its checksum is wrong",
                     path.string());
  }
  return decode_ledger(encoding);
}

}  // namespace zanmere
