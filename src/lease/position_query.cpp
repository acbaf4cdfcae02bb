#include "lease/position_query.h"

#include "alliance/codec.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kPositionFormatVersion = 1;

struct PositionStatement {
  std::string context;
  AllianceId alliance;
  /// Without its signature.
  PositionReport report;
};

Bytes encode_position(PositionReport report, const AllianceId& alliance) {
  report.signature = {};
  return encode_value(kPositionFormatVersion,
                      PositionStatement{"zanmere position", alliance, report});
}

}  // namespace

PositionReport sign_position(PositionReport report, const AllianceId& alliance,
                             const SigningKey& key) {
  report.router = key.public_key;
  report.signature = sign_message(key, encode_position(report, alliance));
  return report;
}

void verify_position(const PositionReport& report, const AllianceId& alliance) {
  if (!verify_signature(report.router, encode_position(report, alliance), report.signature))
    throw InputError("the position report of {} has an invalid signature",
                     format_hex(report.router));
}

}  // namespace zanmere
