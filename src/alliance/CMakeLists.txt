add_module(alliance zanmere_tag zstd)
string(REPLACE . , release_number ${PROJECT_VERSION})
set_property(SOURCE release.cpp PROPERTY COMPILE_DEFINITIONS ZANMERE_RELEASE_NUMBER=${release_number})
