#include "alliance/signed_state.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include <random>

#include "base/error.h"
#include "support/input_error.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {
namespace {

class SignedStateTest : public testing::Test {
 protected:
  TestAlliance alliance{"root", {add_member("a", "10.0.0.0/8")}};
  const AllianceDescriptor descriptor = alliance.ledger.state.get_descriptor();

  [[nodiscard]] SignedStatePointer sign_current_state(const std::string& signer = "root-0") const {
    return sign_state(alliance.ledger.state, {make_named_key(signer), make_named_key("root-2")});
  }
};

/// Two consecutive revisions of a state with 12,000 prefixes.
class LargeStateTest : public SignedStateTest {
 protected:
  LargeStateTest() {
    std::mt19937 random(1);
    UpdatePrefixes update{"a"};
    for (int index = 0; index < 12'000; ++index)
      update.prefixes.push_back(make_prefix({Family::kIpv4, random() & 0xffffff00}, 24));
    alliance.submit_change(update);
    alliance.settle_revision();
    base = sign_current_state();
    alliance.submit_change(add_member("b", "192.0.2.0/24"));
    target = sign_current_state();
  }

  SignedStatePointer base;
  SignedStatePointer target;
};

Bytes compress_zeros(std::size_t size) {
  Bytes frame(ZSTD_compressBound(size));
  frame.resize(ZSTD_compress(frame.data(), frame.size(), Bytes(size).data(), size, 1));
  return frame;
}

TEST_F(LargeStateTest, JoinIsSmallDeltaAndSharesUnchangedLists) {
  const StateUpdate delta = make_update(*target, base.get());
  EXPECT_LT(delta.payload.size() + delta.node_payload.size(), 1'000U);
  const auto received_base = apply_update(make_update(*base, nullptr), nullptr, descriptor);
  const auto received = apply_update(delta, received_base.get(), descriptor);
  EXPECT_EQ(received->state, alliance.ledger.state);
  EXPECT_EQ(&received->state.find_participant("a")->prefixes.back(),
            &received_base->state.find_participant("a")->prefixes.back());
  EXPECT_THROW(std::ignore = apply_update(delta, nullptr, descriptor), InputError);
}

TEST_F(LargeStateTest, ColumnsTakeUnderAThirdOfFramesAndGiveTheSameStates) {
  const StateUpdate whole = make_update(*base, nullptr, NodeFormat::kColumns);
  EXPECT_LT(whole.node_payload.size(), make_update(*base, nullptr).node_payload.size() / 3);
  const auto received_base = apply_update(whole, nullptr, descriptor);
  const StateUpdate delta = make_update(*target, base.get(), NodeFormat::kColumns);
  EXPECT_LT(delta.payload.size() + delta.node_payload.size(), 1'000U);
  EXPECT_EQ(apply_update(delta, received_base.get(), descriptor)->state, alliance.ledger.state);
}

TEST_F(LargeStateTest, ReplicaThatRestoredASnapshotSignsTheSameDigest) {
  alliance.ledger = decode_ledger(encode_ledger(alliance.ledger));
  EXPECT_EQ(sign_current_state("root-1")->certificate.digest, target->certificate.digest);
}

TEST_F(LargeStateTest, RefusesChunksOfAnotherRevision) {
  StateUpdate update = make_update(*target, nullptr);
  update.node_payload = make_update(*base, nullptr).node_payload;
  EXPECT_INPUT_ERROR(apply_update(update, nullptr, descriptor), "truncated");
}

TEST_F(LargeStateTest, DecodesNoChunkWhoseSizeOrDigestIsNotSigned) {
  StateUpdate update = make_update(*target, nullptr);
  const std::size_t signed_size = target->get_size() - target->encoding.size();
  const std::pair<std::size_t, const char*> test_cases[] = {
      {signed_size, "does not match its digest"},
      {signed_size + 1, "signed size"},
      {kMaxMessageSize, "signed size"}};
  for (const auto& [size, expected_error] : test_cases) {
    update.node_payload = compress_zeros(size);
    EXPECT_INPUT_ERROR(apply_update(update, nullptr, descriptor), expected_error);
  }
  update.payload = update.node_payload;
  update.node_payload = make_update(*target, nullptr).node_payload;
  EXPECT_INPUT_ERROR(apply_update(update, nullptr, descriptor), "signed size");
}

TEST_F(SignedStateTest, DecompressesNoNodesForAStateWithoutLargeLists) {
  StateUpdate update = make_update(*sign_current_state(), nullptr);
  update.node_payload = compress_zeros(kMaxMessageSize);
  EXPECT_INPUT_ERROR(apply_update(update, nullptr, descriptor), "signed size of 0 bytes");
}

TEST_F(LargeStateTest, StateFileYieldsItsLastCompleteRecord) {
  Bytes file = encode_state_file(*base);
  const Bytes record = encode_state_file(*target, base->lists);
  EXPECT_LT(record.size(), file.size() / 10);
  file.insert(file.end(), record.begin(), record.end());
  EXPECT_EQ(decode_state_file(file)->state, target->state);
  EXPECT_EQ(decode_state_file(ByteView(file).first(file.size() - 1))->state, base->state);
  file.back() ^= 1;
  EXPECT_THROW(std::ignore = decode_state_file(file), InputError);
}

TEST_F(SignedStateTest, RefusesForgedStates) {
  for (const char* second_signer : {"a", "root-2"}) {
    const StateUpdate update = make_update(*sign_current_state(second_signer), nullptr);
    EXPECT_INPUT_ERROR(apply_update(update, nullptr, descriptor), "not signed by 2 known replicas");
  }
  const StateCertificate old_certificate = sign_current_state()->certificate;
  alliance.ledger.state.protected_ranges = {};
  StateUpdate update = make_update(*sign_current_state(), nullptr);
  update.certificate.signatures = old_certificate.signatures;
  EXPECT_THROW(std::ignore = apply_update(update, nullptr, descriptor), InputError);
  update.certificate = old_certificate;
  EXPECT_THROW(std::ignore = apply_update(update, nullptr, descriptor), InputError);
}

TEST_F(SignedStateTest, NewReplicasCountOnlyAfterTwoOldOnesHaveNamedThem) {
  alliance.submit_change(ReplaceReplica{0, {get_key("new"), {.port = 9}}});
  SignedState state = *sign_current_state("new");
  state.successions = {state.certificate};
  EXPECT_INPUT_ERROR(apply_update(make_update(state, nullptr), nullptr, descriptor), "not signed");
  state.successions = {sign_current_state("root-1")->certificate};
  EXPECT_EQ(apply_update(make_update(state, nullptr), nullptr, descriptor)->successions,
            state.successions);
}

TEST_F(SignedStateTest, RecoveryKeyCertifiesOnlyALaterIncarnation) {
  alliance.submit_change(SetRecoveryKey{get_key("offline")});
  AllianceState state = alliance.ledger.state;
  const AllianceDescriptor trusted = state.get_descriptor();
  EXPECT_FALSE(is_certified(sign_state(state, {make_named_key("offline")})->certificate, trusted));
  ++state.version.incarnation;
  EXPECT_TRUE(is_certified(sign_state(state, {make_named_key("offline")})->certificate, trusted));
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
