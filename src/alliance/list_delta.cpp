#include "alliance/list_delta.h"

#include <climits>

#include "alliance/list_codec.h"
#include "base/error.h"
#include "base/search.h"

namespace zanmere {
namespace {

constexpr std::size_t kFrameHeaderSize = sizeof(std::uint32_t);
/// In the type of a node, beside the index in `AnyList`.
constexpr std::uint8_t kHasPartsFlag = 0x80;

void visit_parts(const AnyList& node, const auto& visit) {
  std::visit([&](const auto& list) { std::ranges::for_each(list.get_parts(), visit); }, node);
}

/// Appends the size and the encoding of `node`.
void append_frame(Bytes& output, const AnyList& node) {
  const std::size_t offset = output.size();
  output.resize(offset + kFrameHeaderSize);
  std::visit(
      [&](const auto& list) {
        output.push_back(node.index() | (list.get_height() > 0 ? kHasPartsFlag : 0));
        codec::append_chunk(output, list.get_chunk());
      },
      node);
  visit_parts(node, [&](const AnyList& part) {
    const Digest& digest = summarize_list(part).digest;
    output.insert(output.end(), digest.begin(), digest.end());
  });
  boost::endian::store_big_u32(&output[offset], output.size() - offset - kFrameHeaderSize);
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
  append_frame(dictionary_, node);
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

void KnownNodes::encode_node(const AnyList& node, Bytes& output) {
  if (!nodes_.emplace(summarize_list(node).digest, node).second) return;
  append_frame(output, node);
  visit_parts(node, [&](const AnyList& part) { encode_node(part, output); });
}

Bytes KnownNodes::encode_lists(std::span<const AnyList> lists) {
  Bytes output;
  for (const AnyList& list : lists) encode_node(list, output);
  return output;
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
