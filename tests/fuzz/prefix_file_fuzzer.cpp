#include "config/prefix_file.h"
#include "fuzz/fuzzer.h"

namespace zanmere::fuzz {

std::vector<Bytes> make_corpus() {
  return encode_texts({"ASN,IP Prefix,Max Length,Trust Anchor\nAS64500,192.0.2.0/24,24,ripe\n",
                       R"({"metadata": {}, "roas": [{"asn": "AS64500", "prefix": "192.0.2.0/24"},
                           {"asn": 64501, "prefix": "2001:db8::/32", "maxLength": 48}]})",
                       R"({"NN": [{"prefix": "192.0.2.0\/24", "exact": true}]} {"NN": []})",
                       "ASN,Prefix,Not After\n1,192.0.2.0/24,2030-01-01 00:00:00\n",
                       "prefix\n192.0.2.0/24 # comment\n"});
}

void run_input(ByteView input) { std::ignore = read_prefix_file(write_input_file(input)); }

}  // namespace zanmere::fuzz
