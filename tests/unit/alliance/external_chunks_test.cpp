#include <gtest/gtest.h>

#include "alliance/codec.h"
#include "alliance/state_encoding.h"

namespace zanmere {
namespace {

struct ExternalChunkTest : testing::Test {
  ExternalChunkTest() {
    PrefixList::Builder builder;
    for (unsigned index = 0; index < 2000; ++index)
      builder.append_element({{Family::kIpv4, index << 8}, 24});
    list = builder.finish_list();
    encoding = encode_value(1, list, &references);
  }
  PrefixList decode_list() { return decode_value<PrefixList>(1, encoding, SIZE_MAX, references); }

  PrefixList list;
  std::vector<ChunkReference> references;
  Bytes encoding;
};

TEST_F(ExternalChunkTest, UnchangedListIsShared) {
  EXPECT_EQ(decode_list().get_chunks().data(), list.get_chunks().data());
}

TEST_F(ExternalChunkTest, ReferencesMoveToARebuiltListSoThatTheOldOneIsFreed) {
  references[2] = digest_chunk(references[2].get_chunk()).reference;
  const PrefixList decoded = decode_list();
  EXPECT_EQ(decoded, list);
  for (const ChunkReference& reference : references) {
    EXPECT_EQ(get<PrefixList>(reference.list).get_chunks().data(), decoded.get_chunks().data());
  }
}

TEST_F(ExternalChunkTest, RefusesChunksThatAreMisorderedOrMissing) {
  std::swap(references[1], references[2]);
  EXPECT_THROW(decode_list(), InputError);
  references.erase(references.begin() + 1);
  EXPECT_THROW(decode_list(), InputError);
}

TEST(SubtractDigestsTest, RemovesOneForEachWhereverItIs) {
  std::vector<Digest> digests;
  for (std::uint8_t index = 0; index < 100; ++index) digests.push_back({index});
  const std::vector<Digest> removed(digests.rbegin(), digests.rend() - 1);
  digests.push_back({7});
  EXPECT_EQ(subtract_digests(digests, removed), (std::vector<std::size_t>{0, 100}));
}

}  // namespace
}  // namespace zanmere
