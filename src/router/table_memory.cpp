#include "router/table_memory.h"

#include <map>

#include "platform/huge_pages.h"

namespace zanmere {
namespace {

/// A huge page is worth its memory once it holds this many of a table's pages, of about 2 KiB each.
constexpr std::size_t kMinTablePageCount = 32;

/// Returns the number of the table's pages in each huge page that is worth a move, by its address.
std::map<std::uintptr_t, std::size_t> count_table_pages(const RangeTable& table) {
  std::map<std::uintptr_t, std::size_t> counts;
  const auto count_pages = [&](const auto& labels) {
    for (std::size_t index = 0; index < labels.get_page_count(); ++index)
      ++counts[reinterpret_cast<std::uintptr_t>(labels.get_page_identity(index)) & -kHugePageSize];
  };
  count_pages(table.get_ipv4_labels());
  count_pages(table.get_ipv6_labels());
  std::erase_if(counts, [](const auto& entry) { return entry.second < kMinTablePageCount; });
  return counts;
}

}  // namespace

void move_to_huge_pages(const RangeTable& table, const RangeTable& previous) {
  const std::map previous_counts = count_table_pages(previous);
  for (const auto& [address, page_count] : count_table_pages(table)) {
    if (!previous_counts.contains(address))
      request_huge_pages(reinterpret_cast<const void*>(address), kHugePageSize);
  }
}

}  // namespace zanmere
