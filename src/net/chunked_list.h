#pragma once

#include <algorithm>
#include <iterator>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "net/address.h"

namespace zanmere {

/// Selects one address in 256. Stored and signed formats depend on this function.
[[nodiscard]] constexpr bool is_chunk_boundary(Uint128 address) noexcept {
  constexpr std::uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  return static_cast<std::uint64_t>(address ^ address >> 64) * kGoldenRatio >> 56 == 0;
}

[[nodiscard]] constexpr bool is_chunk_boundary(const Prefix& prefix) noexcept {
  return is_chunk_boundary(prefix.address.value);
}

/// Never null or empty.
template <typename Element>
using Chunk = std::shared_ptr<const std::vector<Element>>;

/// An immutable, strictly ascending list. A chunk ends at each element for which
/// `is_chunk_boundary` holds, so equal lists have equal chunks, and a list that is derived from
/// another shares all chunks with it but those that the difference touches.
template <typename Element>
class ChunkedList {
 public:
  class Builder;

  class Iterator {
   public:
    using value_type = Element;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    explicit Iterator(std::span<const Chunk<Element>> chunks) : chunks_(chunks) { load_chunk(); }

    const Element& operator*() const { return *element_; }
    const Element* operator->() const { return element_; }
    bool operator==(const Iterator& other) const { return element_ == other.element_; }
    Iterator& operator++() {
      if (++element_ == chunk_end_) skip_chunks(1);
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, ++Iterator(*this)); }

    [[nodiscard]] bool is_at_end() const { return element_ == nullptr; }

    /// Counts the rest of the current chunk as the first.
    void skip_chunks(std::size_t count) {
      chunks_ = chunks_.subspan(count);
      load_chunk();
    }

    /// A binary search: `predicate` must hold for no element after the first for which it fails.
    void skip_while(const auto& predicate) {
      if (is_at_end() || !predicate(*element_)) return;
      const auto is_skipped = [&](const Chunk<Element>& chunk) { return predicate(chunk->back()); };
      if (is_skipped(chunks_.front()))
        skip_chunks(std::ranges::partition_point(chunks_, is_skipped) - chunks_.begin());
      element_ = std::partition_point(element_, chunk_end_, predicate);
    }

   private:
    friend Builder;

    void load_chunk() {
      element_ = chunks_.empty() ? nullptr : chunks_.front()->data();
      chunk_end_ = chunks_.empty() ? nullptr : element_ + chunks_.front()->size();
    }

    /// The current chunk and those after it.
    std::span<const Chunk<Element>> chunks_;
    const Element* element_ = nullptr;
    const Element* chunk_end_ = nullptr;
  };

  /// Takes elements in strictly ascending order.
  class Builder {
   public:
    void append_element(const Element& element) {
      open_chunk_.push_back(element);
      if (is_chunk_boundary(element)) close_chunk();
    }

    /// Appends the elements that `source.skip_while(predicate)` skips, and shares whole chunks.
    void append_while(Iterator& source, const auto& predicate) {
      while (!source.is_at_end() && predicate(*source)) {
        const Chunk<Element>& chunk = source.chunks_.front();
        if (open_chunk_.empty() && &*source == chunk->data() && predicate(chunk->back()) &&
            is_chunk_boundary(chunk->back())) {
          chunks_.push_back(chunk);
          source.skip_chunks(1);
        } else {
          append_element(*source);
          ++source;
        }
      }
    }

    /// Appends the elements from `remainder` on, and returns the list.
    [[nodiscard]] ChunkedList finish_list(Iterator remainder = {}) {
      append_while(remainder, [](const Element&) { return true; });
      if (!open_chunk_.empty()) close_chunk();
      return ChunkedList(std::move(chunks_));
    }

   private:
    void close_chunk() {
      chunks_.push_back(std::make_shared<const std::vector<Element>>(open_chunk_));
      open_chunk_.clear();
    }

    std::vector<Chunk<Element>> chunks_;
    std::vector<Element> open_chunk_;
  };

  ChunkedList() = default;
  /// Requires the division into chunks that `Builder` makes.
  explicit ChunkedList(std::vector<Chunk<Element>> chunks) {
    for (const Chunk<Element>& chunk : chunks) size_ += chunk->size();
    if (size_ > 0) chunks_ = std::make_shared<const std::vector<Chunk<Element>>>(std::move(chunks));
  }
  explicit ChunkedList(std::span<const Element> elements) {
    Builder builder;
    for (const Element& element : elements) builder.append_element(element);
    *this = builder.finish_list();
  }
  ChunkedList(std::initializer_list<Element> elements) : ChunkedList(std::span(elements)) {}

  [[nodiscard]] Iterator begin() const { return Iterator(get_chunks()); }
  [[nodiscard]] Iterator end() const { return {}; }
  [[nodiscard]] std::size_t size() const noexcept { return empty() ? 0 : size_; }
  [[nodiscard]] bool empty() const noexcept { return chunks_ == nullptr; }
  [[nodiscard]] std::span<const Chunk<Element>> get_chunks() const noexcept {
    return empty() ? std::span<const Chunk<Element>>() : *chunks_;
  }
  [[nodiscard]] std::vector<Element> to_vector() const { return {begin(), end()}; }

  bool operator==(const ChunkedList& other) const {
    if (chunks_ == other.chunks_) return true;
    return std::ranges::equal(
        get_chunks(), other.get_chunks(),
        [](const auto& left, const auto& right) { return left == right || *left == *right; });
  }

  /// Returns the elements of either list. Visits every element of `added`.
  [[nodiscard]] ChunkedList add_elements(const ChunkedList& added) const {
    Builder result;
    Iterator next = begin();
    for (const Element& element : added) {
      result.append_while(next, [&](const Element& own) { return own < element; });
      if (next.is_at_end() || *next != element) result.append_element(element);
    }
    return result.finish_list(next);
  }

  /// Returns the elements that `removed` lacks. Does not read a chunk that both lists share.
  [[nodiscard]] ChunkedList subtract_elements(const ChunkedList& removed) const {
    Builder result;
    Iterator next = begin();
    for (Iterator other = removed.begin(); !next.is_at_end() && !other.is_at_end();) {
      if (next == other) {
        next.skip_chunks(1);
        other.skip_chunks(1);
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
  /// Null in an empty list. Copies share it, so they take constant time.
  std::shared_ptr<const std::vector<Chunk<Element>>> chunks_;
  /// Stale in a list that has been moved from.
  std::size_t size_ = 0;
};

using PrefixList = ChunkedList<Prefix>;

}  // namespace zanmere
