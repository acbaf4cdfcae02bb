#include "alliance/list_delta.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "alliance/codec.h"
#include "support/input_error.h"

namespace zanmere {
namespace {

using Lists = std::vector<AnyList>;

Prefix make_network(std::uint32_t index) { return {{Family::kIpv4, index << 8}, 24}; }

PrefixList make_list(std::uint32_t size) {
  PrefixList::Builder builder;
  for (std::uint32_t index = 1; index <= size; ++index) builder.append_element(make_network(index));
  return builder.finish_list();
}

/// Returns prefixes of every boundary height, so that short lists of them form high trees.
std::vector<Prefix> list_boundary_prefixes() {
  std::array<int, kMaxListHeight + 1> remaining_counts{60, 40, 20, 10, 5};
  std::vector<Prefix> prefixes;
  for (std::mt19937 random(1); remaining_counts.back() > 0;) {
    const Prefix prefix = make_network(random());
    if (remaining_counts[compute_boundary_height(prefix)]-- > 0) prefixes.push_back(prefix);
  }
  return prefixes;
}

struct Transfer {
  Lists received;
  std::size_t size;
};

Transfer transfer_lists(const Lists& base, const Lists& target, const Lists& received_base) {
  KnownNodes sender(base, target);
  const Bytes nodes = encode_frames(sender.add_lists(target));
  KnownNodes receiver(received_base, sender.get_replacement_flags());
  EXPECT_EQ(receiver.get_replaced_nodes(), sender.get_replaced_nodes());
  return {receiver.decode_lists(summarize_lists(target), nodes), nodes.size()};
}

TEST(ListDeltaTest, EditedAndReceivedListsEqualOnesThatAreBuiltAnew) {
  const std::vector<Prefix> candidates = list_boundary_prefixes();
  std::mt19937 random(2);
  std::set<Prefix> expected;
  PrefixList list;
  Lists sent;
  Lists received;
  for (int step = 0; step < 3000; ++step) {
    std::set<Prefix> edited;
    for (unsigned count = random() % 4; count > 0; --count)
      edited.insert(candidates[random() % candidates.size()]);
    const PrefixList edit(std::vector(edited.begin(), edited.end()));
    const PrefixList previous = list;
    // The list grows and shrinks in turn.
    if ((random() % 20 == 0) != (step / 300 % 2 == 0)) {
      list = list.add_elements(edit);
      expected.merge(edited);
      ASSERT_EQ(list.subtract_elements(previous), edit.subtract_elements(previous));
    } else {
      list = list.subtract_elements(edit);
      for (const Prefix& prefix : edited) expected.erase(prefix);
    }
    const std::vector elements(expected.begin(), expected.end());
    ASSERT_EQ(list.to_vector(), elements);
    ASSERT_EQ(list, PrefixList(elements));
    ASSERT_EQ(decode_value<PrefixList>(1, encode_value(1, list)), list);
    if (list.empty()) continue;
    ASSERT_EQ(summarize_list(list).digest, summarize_list(PrefixList(elements)).digest);
    received = transfer_lists(sent, {list}, received).received;
    sent = {list};
    ASSERT_EQ(received, sent);
  }
}

TEST(ListDeltaTest, ChangeOfALargeListTransfersOnePath) {
  const PrefixList list = make_list(700'000);
  const PrefixList changed = list.subtract_elements({make_network(300'000)});
  EXPECT_LT(transfer_lists({list}, {changed}, {list}).size, 5000);
}

TEST(ListDeltaTest, EqualListsAreTransferredOnceAndCanChangeSeparately) {
  const PrefixList list = make_list(20'000);
  const PrefixList changed = list.subtract_elements({make_network(9000)});
  EXPECT_EQ(transfer_lists({}, {list, make_list(20'000)}, {}).size,
            summarize_list(list).encoded_size);
  EXPECT_LT(transfer_lists({list, list}, {changed, list}, {list, list}).size, 5000);
  EXPECT_EQ(transfer_lists({changed, list}, {changed, changed}, {changed, list}).size, 0);
}

TEST(ListDeltaTest, RefusesAlteredAndMissingNodes) {
  const Lists lists{make_list(600)};
  const std::vector<ListSummary> summaries = summarize_lists(lists);
  Bytes nodes = encode_frames(KnownNodes().add_lists(lists));
  EXPECT_INPUT_ERROR(KnownNodes().decode_lists(summaries, ByteView(nodes).first(nodes.size() - 1)),
                     "truncated");
  nodes[nodes.size() - 2] ^= 0x80;
  EXPECT_INPUT_ERROR(KnownNodes().decode_lists(summaries, nodes), "does not match its digest");
}

TEST(ListDeltaTest, RefusesTreesThatAreMisorderedOrHaveAnotherShape) {
  const PrefixList list = make_list(1500);
  const auto parts = list.get_parts();
  ASSERT_EQ(list.get_height(), 1);
  const std::vector<PrefixList> invalid_parts[] = {
      {parts[0]},
      {parts[1], parts[0]},
      {PrefixList::join_parts({parts[0], parts[1]}), parts[2]},
      {parts[0], PrefixList{parts[1].front()}, parts[2]}};
  for (const std::vector<PrefixList>& invalid : invalid_parts)
    EXPECT_THROW(transfer_lists({}, {PrefixList::join_parts(invalid)}, {}), InputError);
}

}  // namespace
}  // namespace zanmere
