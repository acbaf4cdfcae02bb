// Addresses, prefixes and endpoints. The first byte selects the parser.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "net/address.h"

namespace zanmere::fuzz {

std::vector<Bytes> make_corpus() {
  return encode_texts({"a192.0.2.1", "a::ffff:192.0.2.1", "p192.0.2.0/24", "p2001:db8::/32",
                       "e192.0.2.1:4000", "e[2001:db8::1]:4000"});
}

void run_input(ByteView input) {
  const auto check_round_trip = [text = as_text(input)](char selector, auto parse_text) {
    if (!text.starts_with(selector)) return;
    const auto value = parse_text(text.substr(1));
    check_invariant(parse_text(to_string(value)) == value, "the canonical form has the same value");
  };
  check_round_trip('a', parse_address);
  check_round_trip('p', parse_prefix);
  check_round_trip('e', parse_endpoint);
}

}  // namespace zanmere::fuzz
