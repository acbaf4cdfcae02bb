// One replica has a wrong ledger or wrong audit records. The other two must be unaffected.

#include "registry/consensus/archive.h"
#include "registry/consensus/peer_messages.h"
#include "simulation/scenarios/registry_fixture.h"

namespace zanmere::simulation {
namespace {

using consensus::PeerMessage;

class DamagedReplicaTest : public RegistryFixture {
 protected:
  DamagedReplicaTest() { scheduler.run_for(5s); }

  void alter_messages(const Host& receiver, const std::function<void(PeerMessage&)>& alter) {
    federation.network.filter_message = [&receiver, alter](const Host&, const Host& host,
                                                           const Bytes& bytes) {
      Message message = decode_message(bytes);
      if (auto* envelope = std::get_if<ConsensusMessage>(&message);
          envelope != nullptr && &host == &receiver) {
        PeerMessage peer_message = consensus::decode_peer_message(envelope->payload);
        alter(peer_message);
        envelope->payload = encode_peer_message(peer_message);
      }
      return std::vector<Bytes>{encode_message(message)};
    };
  }

  void expect_equal_archives() const {
    const auto read_records = [](const ReplicaHost* host) {
      return host->get_replica().get_archive().read_page(0, SIZE_MAX).records;
    };
    for (const ReplicaHost* host : root.replicas)
      EXPECT_TRUE(read_records(host) == read_records(root.replicas[0])) << host->name;
  }
};

TEST_F(DamagedReplicaTest, LeaderWithAWrongLedgerResigns) {
  const Replica& replica = find_replica(/*is_leader=*/true).get_replica();
  root.history.is_frozen = true;
  ++const_cast<Ledger&>(replica.get_ledger()).state.last_identifier;

  EXPECT_TRUE(complete_change(root, RotateSeed{}));

  for (int count = 0; count < 10; ++count) {
    EXPECT_FALSE(replica.get_status().consensus.is_leader);
    force_election();
  }
}

TEST_F(DamagedReplicaTest, EmptyReplicaRefusesAlteredAuditRecords) {
  // This makes the replicas write a snapshot, to which the audit records belong.
  replace_replica(0);
  ReplicaHost& follower = find_replica(/*is_leader=*/false);
  const std::function<void(ArchivePage&)> alterations[] = {
      [](ArchivePage& page) { ++page.records.front().key[0]; },
      [](ArchivePage& page) { page.records.front() = page.records.back(); },
      [](ArchivePage& page) { ++page.records.back().value.back(); },
      [](ArchivePage& page) { page.records.pop_back(); }};
  for (const auto& alter_page : alterations) {
    std::size_t altered_count = 0;
    alter_messages(follower, [&](PeerMessage& message) {
      auto* request = std::get_if<consensus::SnapshotRequest>(&message.body);
      if (request != nullptr && altered_count++ == 0) alter_page(request->archive_page);
    });
    follower.stop_process();
    follower.store.log = {};
    follower.start_process();
    scheduler.run_for(15s);

    EXPECT_GT(altered_count, 1);
    EXPECT_TRUE(follower.get_replica().is_ready());
    expect_equal_archives();
  }
}

TEST_F(DamagedReplicaTest, UnrequestedAuditRecordDoesNotReplaceTheNextOne) {
  const ReplicaHost& follower = find_replica(/*is_leader=*/false);
  AuditHead head = follower.get_replica().get_ledger().audit_head;
  ArchivePage page{head.record_count};
  page.records.push_back({compute_audit_key({}, ""), extend_audit_chain(head, {})});
  alter_messages(follower, [&](PeerMessage& message) {
    if (!page.records.empty()) message.body = consensus::ArchiveRequest{std::exchange(page, {})};
  });
  scheduler.run_for(1s);

  ASSERT_TRUE(complete_change(root, RotateSeed{}));

  expect_equal_archives();
}

}  // namespace
}  // namespace zanmere::simulation
