find_package(tomlplusplus REQUIRED)
add_module(config zanmere_platform csv rtr tomlplusplus::tomlplusplus)
