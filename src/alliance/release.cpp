#include "alliance/release.h"

namespace zanmere {

Release get_own_release() { return {{ZANMERE_RELEASE_NUMBER}, kNewestVersion}; }

}  // namespace zanmere
