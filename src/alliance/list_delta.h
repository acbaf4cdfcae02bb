#pragma once

#include <boost/endian/conversion.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "net/range_set.h"
#include "tag/keys.h"

// Address lists as Merkle trees. A node is encoded as its type followed by its elements, or by the
// digests of its parts. So the work for a change is logarithmic in the size of the lists. No list
// that is passed here may be empty.

namespace zanmere {

/// In the type of a node, beside its index in `AnyList`.
constexpr std::uint8_t kHasPartsFlag = 0x80;

[[nodiscard]] std::uint8_t get_node_type(const AnyList& node);

/// A frame is the size and the encoding of one node. The caller appends the elements or digests
/// between these two calls, and passes the result of the first to the second.
[[nodiscard]] std::size_t start_frame(Bytes& output, std::uint8_t node_type);
void finish_frame(Bytes& output, std::size_t offset);
[[nodiscard]] Bytes encode_frames(std::span<const AnyList> nodes);

/// Digests only the nodes that no earlier call has digested.
[[nodiscard]] const ListSummary& summarize_list(const AnyList& list);
[[nodiscard]] std::vector<ListSummary> summarize_lists(std::span<const AnyList> lists);

struct DigestHash {
  std::size_t operator()(const Digest& digest) const noexcept {
    return boost::endian::load_little_u64(digest.data());
  }
};

/// The nodes that the sender and the receiver of a delta both have: the lists of the base, the
/// parts of each node that the delta replaces, and the nodes that it has transferred so far.
class KnownNodes {
 public:
  KnownNodes() = default;
  /// For the sender of the delta from `base` to `target`.
  KnownNodes(std::span<const AnyList> base, std::span<const AnyList> target);
  /// For its receiver. Any `replacement_flags` are safe.
  KnownNodes(std::span<const AnyList> base, ByteView replacement_flags);

  /// Returns one bit for each known node of the base, in preorder: whether it is replaced.
  [[nodiscard]] const Bytes& get_replacement_flags() const { return replacement_flags_; }
  /// The encodings of these nodes resemble those of the new ones.
  [[nodiscard]] const std::vector<AnyList>& get_replaced_nodes() const { return replaced_nodes_; }

  /// Returns the nodes of `lists` that were unknown, in preorder.
  [[nodiscard]] std::vector<AnyList> add_lists(std::span<const AnyList> lists);
  /// `nodes` are the frames of the result of `add_lists`. Throws `InputError` unless the lists have
  /// `summaries`, and decodes no node before it has verified its digest.
  [[nodiscard]] std::vector<AnyList> decode_lists(std::span<const ListSummary> summaries,
                                                  ByteView nodes);

 private:
  void add_base_node(const AnyList& node, const auto& is_replaced);
  void add_target_node(const AnyList& node, std::vector<AnyList>& new_nodes);
  [[nodiscard]] AnyList decode_node(const Digest& digest, ByteView& input, unsigned depth);
  template <typename Element>
  [[nodiscard]] ChunkedList<Element> decode_parts(ByteView digests, ByteView& input,
                                                  unsigned depth);

  boost::unordered_flat_map<Digest, AnyList, DigestHash> nodes_;
  Bytes replacement_flags_;
  std::vector<AnyList> replaced_nodes_;
};

}  // namespace zanmere
