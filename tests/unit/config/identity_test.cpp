#include "config/identity.h"

#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace zanmere {
namespace {

using std::filesystem::perms;

class IdentityTest : public testing::Test {
 protected:
  TemporaryDirectory parent;
  Path directory = parent.get_path() / "node" / "identity";
  Identity identity = create_identity(directory);
};

TEST_F(IdentityTest, ReadsWhatItCreatedFromPrivateFiles) {
  const Identity loaded = read_identity(directory);

  EXPECT_EQ(loaded.signing_key.public_key, identity.signing_key.public_key);
  EXPECT_EQ(loaded.exchange_keys.at(0).public_key, identity.exchange_keys.at(0).public_key);
  EXPECT_EQ(status(directory).permissions(), perms(0700));
  EXPECT_EQ(status(directory / "signing.pem").permissions(), perms(0600));
  EXPECT_EQ(status(directory / "exchange-1.pem").permissions(), perms(0600));
}

TEST_F(IdentityTest, NeverReplacesAnIdentity) {
  EXPECT_INPUT_ERROR(create_identity(directory), "already exists");
  EXPECT_EQ(read_identity(directory).signing_key.public_key, identity.signing_key.public_key);
}

TEST_F(IdentityTest, OrdersExchangeKeysByAgeAndIgnoresOtherFiles) {
  std::vector<PublicKey> expected_keys(10);
  for (PublicKey& key : expected_keys) key = add_exchange_key(directory).public_key;
  remove_exchange_key(directory, identity.exchange_keys[0].public_key);
  write_file(directory / "exchange-12.pem.tmp", "incomplete");

  std::vector<PublicKey> keys;
  for (const auto& key : read_identity(directory).exchange_keys) keys.push_back(key.public_key);

  EXPECT_EQ(keys, expected_keys);
}

TEST_F(IdentityTest, RejectsAWorldReadableKey) {
  permissions(directory / "signing.pem", perms(0644));

  EXPECT_INPUT_ERROR(read_identity(directory), "signing.pem: every user can access");
}

TEST_F(IdentityTest, RejectsAKeyOfAnotherAlgorithm) {
  copy_file(directory / "signing.pem", directory / "exchange-2.pem");

  EXPECT_INPUT_ERROR(read_identity(directory), "exchange-2.pem: expected an unencrypted X25519");
}

TEST_F(IdentityTest, RejectsMissingAndTruncatedKeys) {
  remove(directory / "exchange-1.pem");
  EXPECT_INPUT_ERROR(read_identity(directory), "has no exchange-N.pem");
  resize_file(directory / "signing.pem", 60);
  EXPECT_INPUT_ERROR(read_identity(directory), "signing.pem: expected an unencrypted ED25519");
}

}  // namespace
}  // namespace zanmere
