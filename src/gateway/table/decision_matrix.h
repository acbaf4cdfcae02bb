#pragma once

#include "gateway/bpf/shared_table.h"
#include "rules/rules.h"

namespace zanmere::gateway {

/// Derives the kernel's decisions from `Rules`. It merges the labels of an address table into a few
/// classes, and lets `Rules` judge sample packets between each two of them. Wherever two samples
/// get different verdicts, the kernel leaves the packets to the router.
class DecisionMatrix {
 public:
  /// Keeps no reference to `addresses`.
  explicit DecisionMatrix(const AddressTable& addresses);

  /// Writes the parts of `bank` that the classes use. The lease deadline of `authorization` does
  /// not matter, because the bank has the decisions for each lease state.
  void write_bank(const Authorization& authorization, Instant now, bpf::Bank& bank) const;

 private:
  /// By label.
  std::vector<std::uint8_t> class_indexes_;
  /// Without class 0.
  std::vector<AddressClass> classes_;
  /// It has `classes_` from `first_label_` on, then each of them as a customer's, and then a class
  /// that is unprotected and one that is enforced.
  std::unique_ptr<const AddressTable> table_;
  RangeLabel first_label_ = 0;
};

}  // namespace zanmere::gateway
