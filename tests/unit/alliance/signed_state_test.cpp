#include "alliance/signed_state.h"

#include <gtest/gtest.h>

#include <random>

#include "net/error.h"
#include "unit/alliance/ledger_fixture.h"

namespace zanmere {
namespace {

class SignedStateTest : public testing::Test {
 protected:
  TestAlliance alliance{"root", {add_member("a", "10.0.0.0/8")}};
  const AllianceDescriptor descriptor = alliance.ledger.state.get_descriptor();

  [[nodiscard]] SignedStatePointer sign_current_state(const std::string& signer = "root-0") const {
    return sign_state(alliance.ledger.state, make_named_key(signer));
  }
};

TEST_F(SignedStateTest, JoinIsSmallDeltaOfLargeState) {
  std::mt19937 random(1);
  UpdatePrefixes update{"a"};
  for (int index = 0; index < 12'000; ++index)
    update.prefixes.push_back(make_prefix({Family::kIpv4, random() & 0xffffff00}, 24));
  alliance.submit_change(update);
  alliance.settle_revision();
  const auto base = sign_current_state();
  alliance.submit_change(add_member("b", "192.0.2.0/24"));
  const StateUpdate delta = make_update(*sign_current_state(), base.get());
  EXPECT_LT(delta.payload.size(), 1'000U);
  EXPECT_EQ(apply_update(delta, base.get(), descriptor)->state, alliance.ledger.state);
  EXPECT_THROW(std::ignore = apply_update(delta, nullptr, descriptor), InputError);
}

TEST_F(SignedStateTest, RefusesForgedStates) {
  EXPECT_THROW(std::ignore = apply_update(make_update(*sign_current_state("a"), nullptr), nullptr,
                                          descriptor),
               InputError);
  const StateCertificate old_certificate = sign_current_state()->certificate;
  alliance.ledger.state.protected_ranges = {};
  StateUpdate update = make_update(*sign_current_state(), nullptr);
  update.certificate.signature = old_certificate.signature;
  EXPECT_THROW(std::ignore = apply_update(update, nullptr, descriptor), InputError);
  update.certificate = old_certificate;
  EXPECT_THROW(std::ignore = apply_update(update, nullptr, descriptor), InputError);
}

TEST_F(SignedStateTest, DetectsEveryCorruptByteOfStateFile) {
  Bytes file = encode_state_file(*sign_current_state());
  EXPECT_EQ(decode_state_file(file)->state, alliance.ledger.state);
  for (std::uint8_t& byte : file) {
    byte ^= 1;
    EXPECT_THROW(std::ignore = decode_state_file(file), InputError);
    byte ^= 1;
  }
}

}  // namespace
}  // namespace zanmere
