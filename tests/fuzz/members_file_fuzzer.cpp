#include "base/error.h"
#include "config/members_file.h"
#include "fuzz/fuzzer.h"

namespace zanmere::fuzz {

std::vector<Bytes> make_corpus() {
  return encode_texts(
      {"alliance,member,prefix\n/t0/r0,a,192.0.2.0/24\n/t0/r1,b,2001:db8::/32\n",
       "\xEF\xBB\xBFTitle\r\n\r\nPrefix;Member;Alliance\r\n\"192.0.2.0/24\"; a ;t0\r\n"});
}

void run_input(ByteView input) {
  for (const MemberRecord& member : read_members_file(write_input_file(input))) {
    check_invariant(!member.prefixes.empty(), "a member has a prefix");
    check_invariant(parse_alliance_path(member.alliance) == member.alliance,
                    "the path is canonical");
  }
}

}  // namespace zanmere::fuzz
