#pragma once

#include "net/range_set.h"

namespace zanmere {

/// Converts the successive values of one prefix list to the addresses that they cover.
class PrefixCoverage {
 public:
  /// Returns `RangeSet(prefixes)`. Reads only the chunks that the previous argument lacked.
  const RangeSet& convert_prefixes(const PrefixList& prefixes) {
    const RangeSet withdrawn(prefixes_.subtract_elements(prefixes));
    const RangeSet still_covered(withdrawn.select_overlapping(prefixes));
    ranges_ = apply_delta(
        ranges_, {RangeSet(prefixes.subtract_elements(prefixes_)) | still_covered, withdrawn});
    prefixes_ = prefixes;
    return ranges_;
  }

 private:
  PrefixList prefixes_;
  RangeSet ranges_;
};

}  // namespace zanmere
