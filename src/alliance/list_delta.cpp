#include "alliance/list_delta.h"

#include <climits>

#include "alliance/list_codec.h"
#include "base/error.h"
#include "base/search.h"

namespace zanmere {
namespace {

constexpr std::size_t kFrameHeaderSize = sizeof(std::uint32_t);

void visit_parts(const AnyList& node, const auto& visit) {
  std::visit([&](const auto& list) { std::ranges::for_each(list.get_parts(), visit); }, node);
}

/// Appends the size and the encoding of `node`.
void append_frame(Bytes& output, const AnyList& node) {
  const std::size_t offset = start_frame(output, get_node_type(node));
  std::visit([&](const auto& list) { codec::append_chunk(output, list.get_chunk()); }, node);
  visit_parts(node, [&](const AnyList& part) {
    const Digest& digest = summarize_list(part).digest;
    output.insert(output.end(), digest.begin(), digest.end());
  });
  finish_frame(output, offset);
}

/// `summarize_frame` returns the summary of the node without its parts.
const ListSummary& memoize_summary(const AnyList& node, const auto& summarize_frame) {
  const auto compute_summary = [&] {
    ListSummary summary = summarize_frame();
    visit_parts(node, [&](const AnyList& part) {
      summary.encoded_size += summarize_list(part).encoded_size;
    });
    return summary;
  };
  return std::visit(
      [&](const auto& list) -> const ListSummary& { return list.memoize_summary(compute_summary); },
      node);
}

struct NodeBalance {
  AnyList node;
  /// The occurrences in the base minus those in the target.
  std::ptrdiff_t surplus = 0;
};

using BalancesByHeight =
    std::array<boost::unordered_flat_map<Digest, NodeBalance, DigestHash>, kMaxListHeight + 1>;

NodeBalance& find_balance(BalancesByHeight& balances, const AnyList& node) {
  const unsigned height = std::visit([](const auto& list) { return list.get_height(); }, node);
  return balances[height].try_emplace(summarize_list(node).digest, NodeBalance{node}).first->second;
}

/// Occurrences are counted because one of two equal lists can change while the other stays.
BalancesByHeight compare_trees(std::span<const AnyList> base, std::span<const AnyList> target) {
  BalancesByHeight balances;
  for (const AnyList& list : base) ++find_balance(balances, list).surplus;
  for (const AnyList& list : target) --find_balance(balances, list).surplus;
  for (unsigned height = kMaxListHeight; height > 0; --height) {
    for (const auto& entry : balances[height]) {
      const NodeBalance& parent = entry.second;
      if (parent.surplus == 0) continue;
      visit_parts(parent.node, [&](const AnyList& part) {
        find_balance(balances, part).surplus += parent.surplus;
      });
    }
  }
  return balances;
}

}  // namespace

std::uint8_t get_node_type(const AnyList& node) {
  const bool has_parts = std::visit([](const auto& list) { return list.get_height() > 0; }, node);
  return node.index() | (has_parts ? kHasPartsFlag : 0);
}

std::size_t start_frame(Bytes& output, std::uint8_t node_type) {
  const std::size_t offset = output.size();
  output.resize(offset + kFrameHeaderSize);
  output.push_back(node_type);
  return offset;
}

void finish_frame(Bytes& output, std::size_t offset) {
  boost::endian::store_big_u32(&output[offset], output.size() - offset - kFrameHeaderSize);
}

Bytes encode_frames(std::span<const AnyList> nodes) {
  Bytes output;
  for (const AnyList& node : nodes) append_frame(output, node);
  return output;
}

const ListSummary& summarize_list(const AnyList& list) {
  return memoize_summary(list, [&] {
    Bytes frame;
    append_frame(frame, list);
    return ListSummary{compute_digest(ByteView(frame).subspan(kFrameHeaderSize)), frame.size()};
  });
}

std::vector<ListSummary> summarize_lists(std::span<const AnyList> lists) {
  return transform_elements(lists, summarize_list);
}

void KnownNodes::add_base_node(const AnyList& node, const auto& is_replaced) {
  const std::size_t index = nodes_.size();
  if (!nodes_.emplace(summarize_list(node).digest, node).second || !is_replaced(node, index))
    return;
  replacement_flags_.resize(index / CHAR_BIT + 1);
  replacement_flags_.back() |= 1U << index % CHAR_BIT;
  replaced_nodes_.push_back(node);
  visit_parts(node, [&](const AnyList& part) { add_base_node(part, is_replaced); });
}

KnownNodes::KnownNodes(std::span<const AnyList> base, std::span<const AnyList> target) {
  if (base.empty()) return;
  BalancesByHeight balances = compare_trees(base, target);
  const auto is_replaced = [&](const AnyList& node, std::size_t /*index*/) {
    return find_balance(balances, node).surplus > 0;
  };
  for (const AnyList& list : base) add_base_node(list, is_replaced);
}

KnownNodes::KnownNodes(std::span<const AnyList> base, ByteView replacement_flags) {
  const auto is_replaced = [&](const AnyList& /*node*/, std::size_t index) {
    return index / CHAR_BIT < replacement_flags.size() &&
           (replacement_flags[index / CHAR_BIT] >> index % CHAR_BIT & 1) != 0;
  };
  for (const AnyList& list : base) add_base_node(list, is_replaced);
}

void KnownNodes::add_target_node(const AnyList& node, std::vector<AnyList>& new_nodes) {
  if (!nodes_.emplace(summarize_list(node).digest, node).second) return;
  new_nodes.push_back(node);
  visit_parts(node, [&](const AnyList& part) { add_target_node(part, new_nodes); });
}

std::vector<AnyList> KnownNodes::add_lists(std::span<const AnyList> lists) {
  std::vector<AnyList> new_nodes;
  for (const AnyList& list : lists) add_target_node(list, new_nodes);
  return new_nodes;
}

template <typename Element>
ChunkedList<Element> KnownNodes::decode_parts(ByteView digests, ByteView& input, unsigned depth) {
  if (depth >= kMaxListHeight)
    throw InputError("an address list is higher than {} levels", kMaxListHeight);
  std::vector<ChunkedList<Element>> parts;
  parts.reserve(digests.size() / sizeof(Digest));
  while (!digests.empty()) {
    Digest digest;
    std::ranges::copy(codec::consume_bytes(digests, digest.size()), digest.begin());
    AnyList part = decode_node(digest, input, depth + 1);
    if (!std::holds_alternative<ChunkedList<Element>>(part))
      throw InputError("an address list has parts of different types");
    parts.push_back(std::get<ChunkedList<Element>>(std::move(part)));
  }
  codec::validate_parts(parts);
  return ChunkedList<Element>::join_parts(std::move(parts));
}

AnyList KnownNodes::decode_node(const Digest& digest, ByteView& input, unsigned depth) {
  if (const auto known = nodes_.find(digest); known != nodes_.end()) return known->second;
  const std::size_t size =
      boost::endian::load_big_u32(codec::consume_bytes(input, kFrameHeaderSize).data());
  ByteView content = codec::consume_bytes(input, size);
  if (compute_digest(content) != digest)
    throw InputError("a node of an address list does not match its digest");
  const std::uint8_t type = codec::consume_bytes(content, 1).front();
  AnyList node = codec::make_empty_list(type & ~kHasPartsFlag);
  std::visit(
      [&]<typename Element>(ChunkedList<Element>& list) {
        list = (type & kHasPartsFlag) != 0 ? decode_parts<Element>(content, input, depth)
                                           : codec::decode_chunk<Element>(content);
      },
      node);
  memoize_summary(node, [&] { return ListSummary{digest, kFrameHeaderSize + size}; });
  nodes_.emplace(digest, node);
  return node;
}

std::vector<AnyList> KnownNodes::decode_lists(std::span<const ListSummary> summaries,
                                              ByteView nodes) {
  return transform_elements(
      summaries, [&](const ListSummary& summary) { return decode_node(summary.digest, nodes, 0); });
}

}  // namespace zanmere
