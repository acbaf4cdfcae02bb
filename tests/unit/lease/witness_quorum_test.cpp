#include "lease/witness_quorum.h"

#include <gtest/gtest.h>

#include "unit/lease/witness_notation.h"

namespace zanmere {
namespace {

struct QuorumTestCase {
  const char* name;
  /// In the notation of `parse_witnesses`.
  std::string_view witnesses;
  /// Has `-` for each witness that is not included.
  std::string_view included;
  bool expected;
};

constexpr QuorumTestCase kTestCases[] = {
    {"NoWitness", "", "", false},
    {"TwoOfThreeBorders", "EEE", "-EE", true},
    {"OneOfTwoBorders", "EE", "-E", false},
    {"AllBordersWithoutMembers", "EEEabcdef", "EEE------", true},
    {"AllMembersWithoutBorders", "EEEabcdef", "---abcdef", false},
    {"TwoCarriersMissing", "EEEabcdef", "--E--cdef", true},
    {"Minority", "EEEabcdef", "-EE----ef", false},
    {"TieWithOneMember", "EEEa", "--Ea", true},
    {"TieWithTwoMembers", "EEEabc", "--E-bc", false},
    {"ManyRoutersOfAMemberAreOneVote", "EEEaaab", "--Eaaa-", false},
    {"HalfOfItsRoutersCastAChildsVote", "EEE1122", "--E-1-2", true},
    {"OneOfThreeRoutersDoesNot", "EEE111", "--E--1", false},
    {"ManyBordersOfAChildAreOneVote", "AAAAAAAABC", "AAAAAAAA--", false},
    {"OneOfTwoChildren", "AAABBB", "AAA---", false},
    {"HalfOfTheRootFromBothChildren", "AAABBB", "--A-BB", true},
    {"HalfOfTheOnlyChild", "AA", "-A", true},
};

class WitnessQuorumTest : public testing::TestWithParam<QuorumTestCase> {};

TEST_P(WitnessQuorumTest, ReturnsExpectedResult) {
  const QuorumTestCase& test_case = GetParam();
  const auto is_included = [&](const Witness& witness) {
    return test_case.included.at(witness.key[0]) != '-';
  };
  EXPECT_EQ(is_quorum(parse_witnesses(test_case.witnesses), is_included), test_case.expected);
}

INSTANTIATE_TEST_SUITE_P(Groups, WitnessQuorumTest, testing::ValuesIn(kTestCases),
                         [](const auto& entry) { return entry.param.name; });

}  // namespace
}  // namespace zanmere
