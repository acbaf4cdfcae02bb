#include "ledger/core/signed_report.h"

#include "alliance/codec.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kReportFormatVersion = 1;

/// What a child's replica signs. `context` separates it from the key's other uses.
struct ReportStatement {
  std::string context;
  AllianceId parent;
  ChildReport report;
};

Bytes encode_statement(ChildReport report, const AllianceId& parent) {
  return encode_value(kReportFormatVersion,
                      ReportStatement{"zanmere report", parent, std::move(report)});
}

}  // namespace

Signature sign_report(const ChildReport& report, const AllianceId& parent, const SigningKey& key) {
  return sign_message(key, encode_statement(report, parent));
}

bool verify_report(ChildReport report, const AllianceId& parent, const ReportSignature& signature) {
  report.child_version = signature.child_version;
  return verify_signature(signature.signature.signer, encode_statement(std::move(report), parent),
                          signature.signature.signature);
}

bool have_same_contents(ChildReport report, const ChildReport& other) {
  report.child_version = other.child_version;
  return report == other;
}

}  // namespace zanmere
