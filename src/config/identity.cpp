#include "config/identity.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <charconv>
#include <map>

#include "platform/random.h"
#include "tag/openssl.h"

namespace zanmere {
namespace {

constexpr std::string_view kSigningFileName = "signing.pem";
constexpr std::string_view kExchangeFilePrefix = "exchange-";
constexpr std::size_t kMaxKeyFileSize = 16 << 10;

using Bio = OpenSslPointer<BIO, BIO_free>;
using PrivateKey = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

/// Generates a key of the OpenSSL type `algorithm`. Never replaces an existing file.
Secret create_key_file(const Path& path, int algorithm, Durability durability) {
  const auto secret = generate_random<Secret>();
  const PrivateKey key(
      EVP_PKEY_new_raw_private_key(algorithm, nullptr, secret.data(), secret.size()));
  const Bio output(BIO_new(BIO_s_mem()));
  check_invariant(
      PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1,
      "OpenSSL encodes a private key");
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(output.get(), &text);
  create_file(path, {text, size}, durability, FileAccess::kPrivate);
  return secret;
}

Secret read_key_file(const Path& path, int algorithm) {
  using std::filesystem::perms;
  const std::string text = read_file(path, kMaxKeyFileSize);
  if ((status(path).permissions() & perms::others_all) != perms::none) {
    throw InputError("{}: every user can access this private key; set its mode to 0600",
                     path.string());
  }
  const Bio input(BIO_new_mem_buf(text.data(), text.size()));
  // Without a passphrase, OpenSSL would prompt for one if the key is encrypted.
  char passphrase[] = "";
  const PrivateKey key(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, passphrase));
  ERR_clear_error();
  Secret secret{};
  std::size_t size = secret.size();
  if (!key || EVP_PKEY_get_id(key.get()) != algorithm ||
      EVP_PKEY_get_raw_private_key(key.get(), secret.data(), &size) != 1) {
    throw InputError("{}: expected an unencrypted {} private key in PEM format", path.string(),
                     OBJ_nid2sn(algorithm));
  }
  return secret;
}

std::string get_exchange_file_name(std::uint64_t number) {
  return fmt::format("{}{}.pem", kExchangeFilePrefix, number);
}

std::map<std::uint64_t, Path> list_exchange_files(const Path& directory) {
  std::map<std::uint64_t, Path> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kExchangeFilePrefix)) continue;
    std::uint64_t number = 0;
    std::from_chars(name.data() + kExchangeFilePrefix.size(), name.data() + name.size(), number);
    if (name == get_exchange_file_name(number)) files[number] = entry.path();
  }
  return files;
}

ExchangeKey create_exchange_key(const Path& directory, Durability durability) {
  const auto files = list_exchange_files(directory);
  const std::uint64_t number = files.empty() ? 1 : files.rbegin()->first + 1;
  return make_exchange_key(
      create_key_file(directory / get_exchange_file_name(number), EVP_PKEY_X25519, durability));
}

ExchangeKey read_exchange_key(const Path& path) {
  return make_exchange_key(read_key_file(path, EVP_PKEY_X25519));
}

}  // namespace

bool has_identity(const Path& directory) { return exists(directory / kSigningFileName); }

Identity create_identity(const Path& directory, Durability durability) {
  const Path signing_path = directory / kSigningFileName;
  if (has_identity(directory))
    throw InputError("{}: an identity already exists", directory.string());
  create_private_directory(directory, durability);
  // The signing key comes last, so that an interrupted call can be repeated.
  const ExchangeKey exchange_key = create_exchange_key(directory, durability);
  return {make_signing_key(create_key_file(signing_path, EVP_PKEY_ED25519, durability)),
          {exchange_key}};
}

Identity read_identity(const Path& directory) {
  Identity identity{
      make_signing_key(read_key_file(directory / kSigningFileName, EVP_PKEY_ED25519))};
  for (const auto& [number, path] : list_exchange_files(directory)) {
    identity.exchange_keys.push_back(read_exchange_key(path));
  }
  if (identity.exchange_keys.empty()) {
    throw InputError("{}: the identity has no {}N.pem", directory.string(), kExchangeFilePrefix);
  }
  return identity;
}

ExchangeKey add_exchange_key(const Path& directory) {
  return create_exchange_key(directory, Durability::kDurable);
}

void remove_exchange_key(const Path& directory, const PublicKey& public_key) {
  for (const auto& [number, path] : list_exchange_files(directory)) {
    if (read_exchange_key(path).public_key == public_key) remove(path);
  }
}

}  // namespace zanmere
