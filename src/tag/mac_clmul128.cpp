#ifdef __x86_64__

#include "tag/mac_clmul.h"

namespace zanmere {

constinit const MacBackend kClmul128MacBackend{"clmul128", prepare_clmul_key,
                                               compute_clmul_tags<Simd128>};

}  // namespace zanmere

#endif
