#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <iterator>
#include <memory>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "net/address.h"

namespace zanmere {

constexpr unsigned kMaxListHeight = 4;

/// Returns the height of the lowest node that continues after an element with `address`: at least 1
/// for one address in 256, and each further level for one in 16 of those. Stored and signed formats
/// depend on this function.
[[nodiscard]] constexpr unsigned compute_boundary_height(Uint128 address) noexcept {
  constexpr std::uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  const auto hash = static_cast<std::uint64_t>(address ^ address >> 64) * kGoldenRatio;
  return std::clamp<int>(std::countl_zero(hash) / 4 - 1, 0, kMaxListHeight);
}

[[nodiscard]] constexpr unsigned compute_boundary_height(const Prefix& prefix) noexcept {
  return compute_boundary_height(prefix.address.value);
}

/// Identifies the content of a list (see alliance/list_delta.h).
struct ListSummary {
  std::array<std::uint8_t, 32> digest{};
  /// The bytes of all its encoded nodes.
  std::uint64_t encoded_size = 0;
};

/// An immutable, strictly ascending list, stored as a tree. A leaf is a chunk of elements, and the
/// parts of any other node are lists too. The shape depends on the elements alone, so equal lists
/// have equal trees, and a list that is derived from another shares all nodes with it but those
/// that the difference touches. A copy takes constant time.
template <typename Element>
class ChunkedList {
  struct Node;

 public:
  class Builder;

  /// Valid while any copy of its list exists.
  class Iterator {
   public:
    using value_type = Element;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    explicit Iterator(const Node* root) : root_(root) {
      if (root != nullptr) seek_chunk([](const Element&) { return false; });
    }

    const Element& operator*() const { return *element_; }
    const Element* operator->() const { return element_; }
    bool operator==(const Iterator& other) const { return element_ == other.element_; }
    Iterator& operator++() {
      if (++element_ == chunk_end_) skip_through(chunk_->last);
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, ++Iterator(*this)); }

    [[nodiscard]] bool is_at_end() const { return element_ == nullptr; }

    /// A binary search: `predicate` must hold for no element after the first for which it fails.
    void skip_while(const auto& predicate) {
      if (is_at_end() || !predicate(*element_)) return;
      if (const Element& skipped = chunk_->last; predicate(skipped))
        seek_chunk([&](const Element& last) { return last <= skipped || predicate(last); });
      element_ = std::partition_point(element_, chunk_end_, predicate);
    }

   private:
    friend Builder;
    friend ChunkedList;

    /// Moves to the start of the first chunk for whose last element `is_skipped` fails.
    void seek_chunk(const auto& is_skipped) {
      element_ = chunk_end_ = nullptr;
      if (is_skipped(root_->last)) return;
      for (chunk_ = root_; chunk_->height > 0;) chunk_ = chunk_->find_part(is_skipped).node_.get();
      element_ = chunk_->first;
      chunk_end_ = element_ + chunk_->size;
    }

    /// `skipped` must be the last element of a chunk.
    void skip_through(const Element& skipped) {
      seek_chunk([&](const Element& last) { return last <= skipped; });
    }

    /// Returns the part of `node` that has the current element.
    [[nodiscard]] const ChunkedList& find_current_part(const Node& node) const {
      return node.find_part([&](const Element& last) { return last < *element_; });
    }

    /// Skips, in both iterators, the rest of the largest node in which they both are.
    void skip_shared_node(Iterator& other) {
      const Node* node = root_;
      for (const Node* other_node = other.root_; node != other_node;) {
        const Node*& higher = node->height > other_node->height ? node : other_node;
        higher = find_current_part(*higher).node_.get();
      }
      skip_through(node->last);
      other.skip_through(node->last);
    }

    const Node* root_ = nullptr;
    const Node* chunk_ = nullptr;
    const Element* element_ = nullptr;
    const Element* chunk_end_ = nullptr;
  };

  /// Takes elements in strictly ascending order.
  class Builder {
   public:
    void append_element(const Element& element) {
      open_chunk_.push_back(element);
      if (compute_boundary_height(element) == 0) return;
      append_node(make_chunk(open_chunk_));
      open_chunk_.clear();
    }

    /// Appends the elements that `source.skip_while(predicate)` skips, and shares whole nodes.
    void append_while(Iterator& source, const auto& predicate) {
      while (!source.is_at_end() && predicate(*source)) {
        if (const ChunkedList* node = find_shareable_node(source, predicate)) {
          append_node(*node);
          source.skip_through(node->back());
        } else {
          append_element(*source);
          ++source;
        }
      }
    }

    /// Appends the elements from `remainder` on, and returns the list.
    [[nodiscard]] ChunkedList finish_list(Iterator remainder = {}) {
      append_while(remainder, [](const Element&) { return true; });
      return close_levels(open_chunk_.empty() ? ChunkedList() : make_chunk(open_chunk_),
                          kMaxListHeight);
    }

   private:
    /// Returns the largest node that starts at `source` and is also a node of the result.
    [[nodiscard]] const ChunkedList* find_shareable_node(const Iterator& source,
                                                         const auto& predicate) const {
      if (!open_chunk_.empty() || source.element_ != source.chunk_->first) return nullptr;
      unsigned max_height = 0;
      while (max_height < kMaxListHeight && open_parts_[max_height].empty()) ++max_height;
      for (const Node* node = source.root_; node->height > 0;) {
        const ChunkedList& part = source.find_current_part(*node);
        node = part.node_.get();
        if (node->first == source.element_ && node->height <= max_height &&
            node->height < compute_boundary_height(node->last) && predicate(node->last))
          return &part;
      }
      return nullptr;
    }

    void append_node(ChunkedList node) {
      const unsigned level = compute_boundary_height(node.back()) - 1;
      open_parts_[level].push_back(close_levels(std::move(node), level));
    }

    /// Returns the open parts of the lowest `level_count` levels, followed by `tail`, as one node.
    [[nodiscard]] ChunkedList close_levels(ChunkedList tail, unsigned level_count) {
      for (std::vector<ChunkedList>& parts : std::span(open_parts_).first(level_count)) {
        if (parts.empty()) continue;
        if (!tail.empty()) parts.push_back(std::move(tail));
        tail = parts.size() == 1 ? parts.front() : join_parts(parts);
        parts.clear();
      }
      return tail;
    }

    std::vector<Element> open_chunk_;
    /// The parts of the unfinished node of each height, from 1 on.
    std::array<std::vector<ChunkedList>, kMaxListHeight> open_parts_;
  };

  ChunkedList() = default;
  explicit ChunkedList(std::span<const Element> elements) {
    Builder builder;
    for (const Element& element : elements) builder.append_element(element);
    *this = builder.finish_list();
  }
  ChunkedList(std::initializer_list<Element> elements) : ChunkedList(std::span(elements)) {}

  /// Requires at least one element. All but the last must have a boundary height of 0.
  [[nodiscard]] static ChunkedList make_chunk(std::vector<Element> elements) {
    auto node = std::make_shared<Node>();
    node->elements = std::move(elements);
    node->last = node->elements.back();
    node->first = node->elements.data();
    node->size = node->elements.size();
    return ChunkedList(std::move(node));
  }

  /// Requires at least two parts. All but the last must end at the same boundary height, which must
  /// exceed the height of every part.
  [[nodiscard]] static ChunkedList join_parts(std::vector<ChunkedList> parts) {
    auto node = std::make_shared<Node>();
    node->last = parts.back().back();
    node->first = parts.front().node_->first;
    node->height = compute_boundary_height(parts.front().back());
    for (const ChunkedList& part : parts) node->size += part.size();
    node->parts = std::move(parts);
    return ChunkedList(std::move(node));
  }

  [[nodiscard]] Iterator begin() const { return Iterator(node_.get()); }
  [[nodiscard]] Iterator end() const { return {}; }
  [[nodiscard]] std::size_t size() const noexcept { return empty() ? 0 : node_->size; }
  [[nodiscard]] bool empty() const noexcept { return node_ == nullptr; }
  [[nodiscard]] std::vector<Element> to_vector() const { return {begin(), end()}; }

  // These six require a list that is not empty.
  [[nodiscard]] const Element& front() const noexcept { return *node_->first; }
  [[nodiscard]] const Element& back() const noexcept { return node_->last; }
  [[nodiscard]] unsigned get_height() const noexcept { return node_->height; }
  /// Empty unless the height is 0.
  [[nodiscard]] std::span<const Element> get_chunk() const noexcept { return node_->elements; }
  /// Empty if the height is 0.
  [[nodiscard]] std::span<const ChunkedList> get_parts() const noexcept { return node_->parts; }
  /// Calls `compute_summary` once for all lists that share the node. Thread-safe.
  [[nodiscard]] const ListSummary& memoize_summary(const auto& compute_summary) const {
    std::call_once(node_->summary_flag, [&] { node_->summary = compute_summary(); });
    return node_->summary;
  }

  bool operator==(const ChunkedList& other) const {
    return node_ == other.node_ ||
           (size() == other.size() && node_->elements == other.node_->elements &&
            node_->parts == other.node_->parts);
  }

  /// Returns the elements of either list. Visits every element of `added`.
  [[nodiscard]] ChunkedList add_elements(const ChunkedList& added) const {
    if (added.empty()) return *this;
    Builder result;
    Iterator next = begin();
    for (const Element& element : added) {
      result.append_while(next, [&](const Element& own) { return own < element; });
      if (next.is_at_end() || *next != element) result.append_element(element);
    }
    return result.finish_list(next);
  }

  /// Returns the elements that `removed` lacks. Does not read a node that both lists share.
  [[nodiscard]] ChunkedList subtract_elements(const ChunkedList& removed) const {
    if (removed.empty()) return *this;
    Builder result;
    Iterator next = begin();
    for (Iterator other = removed.begin(); !next.is_at_end() && !other.is_at_end();) {
      if (next == other) {
        next.skip_shared_node(other);
      } else if (*next == *other) {
        ++next;
        ++other;
      } else if (*next < *other) {
        result.append_while(next, [&](const Element& element) { return element < *other; });
      } else {
        other.skip_while([&](const Element& element) { return element < *next; });
      }
    }
    return result.finish_list(next);
  }

 private:
  struct Node {
    /// Returns the first part for whose last element `is_skipped` fails. There must be one.
    [[nodiscard]] const ChunkedList& find_part(const auto& is_skipped) const {
      return *std::ranges::partition_point(parts, is_skipped, &ChunkedList::back);
    }

    /// A copy, so that a search does not read the chunks that it skips.
    Element last{};
    const Element* first = nullptr;
    std::size_t size = 0;
    unsigned height = 0;
    mutable std::once_flag summary_flag;
    mutable ListSummary summary;
    std::vector<Element> elements;
    std::vector<ChunkedList> parts;
  };

  explicit ChunkedList(std::shared_ptr<const Node> node) : node_(std::move(node)) {}

  /// Null in an empty list.
  std::shared_ptr<const Node> node_;
};

using PrefixList = ChunkedList<Prefix>;

}  // namespace zanmere
