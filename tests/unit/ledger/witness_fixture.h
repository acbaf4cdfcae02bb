#pragma once

#include <gtest/gtest.h>

#include "ledger/progress/progress.h"
#include "unit/ledger/ledger_fixture.h"

namespace zanmere {

inline AddRouter add_border(const std::string& name) {
  return {std::string(kEdgeName), make_router(name, true)};
}

/// An alliance whose witnesses are the borders w0, w1 and w2 and the members a and z.
class WitnessFixture : public testing::Test {
 protected:
  void acknowledge_revision(std::initializer_list<const char*> names) {
    for (const char* name : names)
      positions[get_key(name)] = {ledger.state.version.revision, ledger.confirmed_revision};
  }

  TestAlliance alliance{"root",
                        {add_border("w0"), add_border("w1"), add_border("w2"),
                         add_member("a", "10.0.0.0/8"), add_member("z", "11.0.0.0/8")}};
  Ledger& ledger = alliance.ledger;
  RouterPositions positions;
};

}  // namespace zanmere
