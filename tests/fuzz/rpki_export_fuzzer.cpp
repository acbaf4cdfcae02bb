#include "config/rpki_export.h"
#include "fuzz/fuzzer.h"

namespace zanmere::fuzz {

std::vector<Bytes> make_seeds() {
  return encode_texts({"ASN,IP Prefix,Max Length,Trust Anchor\nAS64500,192.0.2.0/24,24,ripe\n",
                       R"({"metadata": {}, "roas": [{"asn": "AS64500", "prefix": "192.0.2.0/24"},
                           {"asn": 64501, "prefix": "2001:db8::/32", "maxLength": 48}]})"});
}

void run_input(ByteView input) { std::ignore = read_rpki_export(write_input_file(input)); }

}  // namespace zanmere::fuzz
