#include <gtest/gtest.h>

#include "alliance/codec.h"
#include "alliance/signed_request.h"

namespace zanmere {
namespace {

constexpr std::uint8_t kFormat = 1;

struct OldRecord {
  std::uint32_t first = 0;
  std::string second;
};

struct NewRecord {
  std::uint32_t first = 0;
  std::string second;
  Since<3> since_version_3;
  std::uint32_t third = 7;
  Since<4> since_version_4;
  std::string fourth;
};

struct NewAlternative {
  Since<3> since_version_3;
  std::uint32_t value = 0;
};

TEST(CodecVersionTest, NewFieldsWithDefaultsLeaveTheBytesUnchanged) {
  EXPECT_EQ(encode_value(kFormat, NewRecord{}), encode_value(kFormat, OldRecord{}));
  EXPECT_EQ(encode_value(kFormat, NewRecord{1, "a"}), encode_value(kFormat, OldRecord{1, "a"}));
}

TEST(CodecVersionTest, DecodesOnlyTheFieldsOfTheGivenVersion) {
  const Bytes bytes = encode_value(kFormat, NewRecord{.second = "a", .third = 0, .fourth = "b"});
  const auto decode_fields = [&](ProtocolVersion version) {
    const auto record = decode_value<NewRecord>(kFormat, bytes, {.version = version});
    return fmt::format("{},{},{}", record.second, record.third, record.fourth);
  };
  EXPECT_EQ(decode_fields(2), "a,7,");
  EXPECT_EQ(decode_fields(3), "a,0,");
  EXPECT_EQ(decode_fields(4), "a,0,b");
  EXPECT_EQ(decode_value<OldRecord>(kFormat, bytes).second, "a");
}

TEST(CodecVersionTest, NewAlternativeIsUnknownToAnEarlierVersion) {
  using Variant = std::variant<OldRecord, NewAlternative>;
  const Bytes bytes = encode_value(kFormat, Variant(NewAlternative{.value = 5}));
  EXPECT_EQ(std::get<1>(decode_value<Variant>(kFormat, bytes, {.version = 3})).value, 5);
  EXPECT_THROW(std::ignore = decode_value<Variant>(kFormat, bytes, {.version = 2}),
               UnknownElementError);
}

/// Has the encoding of a `StateCertificate` to which a later release has added a field.
struct NextCertificate {
  AllianceId alliance{};
  Version version;
  Digest digest{};
  std::uint64_t encoding_size = 0;
  Digest grants_digest{};
  ReplicaSet replicas;
  std::optional<PublicKey> recovery_key;
  std::vector<KeySignature> signatures;
  Since<4> since_version_4;
  BranchId branch{};
  std::string note;
  UnknownFields unknown_fields;
};

TEST(CodecVersionTest, SignaturesCoverUnknownFields) {
  NextCertificate next{.note = "new"};
  const Bytes statement = encode_value(2, std::pair(std::string("zanmere state"), next));
  AllianceDescriptor trusted;
  for (const std::uint8_t slot : {0, 1}) {
    const SigningKey key = make_signing_key({slot});
    trusted.replicas[slot].key = key.public_key;
    next.signatures.push_back({key.public_key, sign_message(key, statement)});
  }
  const Bytes bytes = encode_value(kFormat, next);

  auto certificate = decode_value<StateCertificate>(kFormat, bytes);
  EXPECT_TRUE(is_certified(certificate, trusted));
  EXPECT_EQ(encode_value(kFormat, certificate), bytes);
  EXPECT_EQ(encode_value(kFormat, decode_value<NextCertificate>(kFormat, bytes, {.version = 3})),
            bytes);
  certificate.unknown_fields = {};
  EXPECT_FALSE(is_certified(certificate, trusted));
  // Release 0.2.0 discards the field, so a replica beside one of that release must do the same.
  EXPECT_EQ(decode_value<StateCertificate>(kFormat, bytes, {.version = 2}), certificate);

  next.note.resize(UnknownFields::kMaxSize);
  EXPECT_THROW(std::ignore = decode_value<StateCertificate>(kFormat, encode_value(kFormat, next)),
               InputError);
}

TEST(CodecVersionTest, RequestWithAnUnknownFieldIsRefused) {
  SignedRequest request = sign_request({"key", {RotateSeed{}}}, {}, {}, make_signing_key({}));
  EXPECT_NO_THROW(require_request_version(request, kLifeCycleVersion));
  // The statement ends with the change, which is an array of one nil.
  ++request.statement.end()[-2];
  request.statement.push_back(1);
  EXPECT_THROW(require_request_version(request, kNewestVersion), InputError);
}

TEST(CodecVersionTest, DescriptionsThatVersion2HashesAreUnchanged) {
  const Prefix prefix = parse_prefix("192.0.2.0/24");
  const Endpoint endpoint{prefix.address, 1};
  const std::string zeros(64, '0');
  const std::vector<std::pair<std::vector<Change>, std::string>> rows{
      {{AddParticipant{.name = "a", .prefixes = {prefix}, .options = {.is_trial = true}},
        RemoveParticipant{"a"}, RemoveParticipant{"a", true}, RotateSeed{}, RotateSeed{}},
       "member add a 192.0.2.0/24 --trial; member remove a; member leave a; seed rotate --all (+1 "
       "more)"},
      {{UpdatePrefixes{"a", PrefixAction::kAdd, {prefix}},
        UpdatePrefixes{"a", PrefixAction::kRemove}, UpdatePrefixes{"a", PrefixAction::kExclude},
        UpdatePrefixes{"a", PrefixAction::kInclude}},
       "prefix add a 192.0.2.0/24; prefix remove a; prefix exclude a; prefix include a"},
      {{UpdatePrefixes{"a", PrefixAction::kShare}, UpdatePrefixes{"a", PrefixAction::kUnshare},
        UpdatePrefixes{"a", PrefixAction::kPrepareTransfer},
        UpdatePrefixes{"a", PrefixAction::kTransfer}},
       "prefix share a; prefix unshare a; prefix transfer --prepare a; prefix transfer a"},
      {{SetStage{"a", {}, Stage::kAnnounced}, SetStage{{}, {prefix}, Stage::kTrial}, SetStage{},
        ReleasePrefix{prefix}},
       "stop tagging a; prefix relax 192.0.2.0/24; prefix enforce; prefix release 192.0.2.0/24"},
      {{AddRouter{"a", {"r"}}, RevokeRouter{"r"}, DeclareWitness{"r"}, DeclareWitness{"r", false}},
       "router add a r; router revoke r; witness r switched off; witness r switched on"},
      {{UpdateRouter{"r", PublicKey{}, endpoint, endpoint, true}},
       "router update r exchange_key=" + zeros +
           " outside=192.0.2.0:1 control=192.0.2.0:1 drained=true"},
      {{AddAdministrator{{"b"}}, RevokeAdministrator{"b"}, ReplaceReplica{1, {{}, endpoint}},
        UpdateChild{"c"}},
       "admin add b; admin revoke b; replica replace 1 192.0.2.0:1; member update c"},
      {{DetachParent{}, SetRecoveryKey{}, SetRecoveryKey{PublicKey{}}, AttachParent{}},
       "alliance detach; registry recovery-key --remove; registry recovery-key " + zeros +
           "; alliance attach " + zeros.substr(32)}};
  for (const auto& [changes, expected] : rows) EXPECT_EQ(describe_changes(changes), expected);
}

}  // namespace
}  // namespace zanmere
