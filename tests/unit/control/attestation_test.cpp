// A border that relays attestations cannot make a quorum of false ones.

#include "control/attestation_collector.h"
#include "control/messages.h"
#include "unit/ledger/witness_fixture.h"

namespace zanmere {
namespace {

using namespace std::chrono_literals;

/// The router of z has its own vote and that of w0, and needs that of a.
class AttestationCollectorTest : public WitnessFixture {
 protected:
  static constexpr ConnectionId kConnection{1};

  AttestationCollectorTest() { collector.set_state(ledger.state); }

  AttestationCollector::Result poll_collector() {
    const WitnessConnection connection{get_key("w0"), kConnection, now};
    return collector.poll({&connection, 1}, /*has_own_vote=*/true, BootTime{}, now);
  }

  AttestationRequest make_request() {
    now += kLeaseRenewalInterval;
    return poll_collector().request.value();
  }

  std::optional<BootTime> deliver_attestation(const Attestation& attestation) {
    collector.handle_attestation(kConnection, attestation);
    return poll_collector().quorum_time;
  }

  const SigningKey witness_key = make_named_key("a");
  AttestationCollector collector{make_named_key("z"), kLeaseRenewalInterval, 1};
  BootTime now;
};

TEST_F(AttestationCollectorTest, LeaseRunsFromTheRequestHoweverOftenItsAnswerIsReplayed) {
  Attestation attestation = sign_attestation(make_request(), ledger.state, witness_key);
  const BootTime request_time = now;
  const AttestationRequest next_request = make_request();
  EXPECT_EQ(deliver_attestation(attestation), request_time);
  EXPECT_EQ(deliver_attestation(attestation), request_time);
  attestation.request = next_request;
  EXPECT_EQ(deliver_attestation(attestation), request_time);
}

TEST_F(AttestationCollectorTest, IgnoresASignatureOfAnotherWitness) {
  Attestation attestation = sign_attestation(make_request(), ledger.state, make_named_key("w0"));
  attestation.witness = witness_key.public_key;
  EXPECT_FALSE(deliver_attestation(attestation));
}

TEST_F(AttestationCollectorTest, IgnoresAnAttestationToAnotherRouter) {
  const AttestationRequest request{get_key("w0"), make_request().challenge};
  EXPECT_FALSE(deliver_attestation(sign_attestation(request, ledger.state, witness_key)));
}

TEST_F(AttestationCollectorTest, IgnoresAnAttestationInAnotherAlliance) {
  AllianceState state = ledger.state;
  ++state.id[0];
  EXPECT_FALSE(deliver_attestation(sign_attestation(make_request(), state, witness_key)));
}

TEST_F(AttestationCollectorTest, CountsANewerVersionOnceItIsInstalled) {
  alliance.submit_change(RotateSeed{});
  EXPECT_FALSE(deliver_attestation(sign_attestation(make_request(), ledger.state, witness_key)));
  collector.set_state(ledger.state);
  EXPECT_EQ(poll_collector().quorum_time, now);
}

TEST_F(AttestationCollectorTest, CountsASharedAttestationOnlyIfItCoversTheOwnRequest) {
  const auto deliver_shared = [&](std::vector<AttestationRequest> signed_requests,
                                  const AttestationRequest& own_request, AttestationKind kind) {
    const Attestation attestation = sign_attestation(
        {.challenge = compute_shared_challenge(signed_requests)}, ledger.state, witness_key, kind);
    signed_requests.back() = own_request;
    collector.handle_attestations(kConnection,
                                  {.requests = signed_requests, .attestations = {attestation}});
    return poll_collector().quorum_time;
  };
  const AttestationRequest other{get_key("w0")};
  AttestationRequest own = make_request();
  EXPECT_FALSE(
      deliver_shared({other, {other.requester, own.challenge}}, own, AttestationKind::kShared));
  own = make_request();
  // The witness would report this attestation to the leader under the wrong key.
  EXPECT_FALSE(deliver_shared({other, own}, own, AttestationKind::kSingle));
  own = make_request();
  EXPECT_EQ(deliver_shared({other, own}, own, AttestationKind::kShared), now);
}

TEST_F(AttestationCollectorTest, BacksOffWhileNoRequestBringsAQuorum) {
  int request_count = 0;
  for (const BootTime end = now + 60s; now < end; now += 10ms)
    request_count += poll_collector().request.has_value();
  EXPECT_GE(request_count, 18);
  EXPECT_LE(request_count, 28);
}

TEST(WitnessReportTest, FitsIntoAMessageAndUnderstatesNoTime) {
  const BootTime now(100s);
  GrantTimes attestations;
  for (int index = 0; index < 10'000; ++index)
    attestations.times[compute_digest(as_bytes(std::to_string(index)))] = now - index * 1'234'567ns;
  const Bytes message = encode_message(make_witness_report(attestations, now));
  EXPECT_LE(message.size(), kMaxUnadmittedMessageSize);
  const GrantTimes reported =
      read_witness_report(std::get<WitnessReport>(decode_message(message)), now);
  for (const auto& [key, time] : attestations.times) ASSERT_GE(reported.get_time(key), time);
}

}  // namespace
}  // namespace zanmere
