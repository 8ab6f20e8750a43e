# flashvec_use_precompiled_header(TARGET)
#
# Compiles TARGET with one shared precompiled header of the libraries that nearly every file
# includes. The linter reads the sources without it, and so still reports a missing #include.
# The release preset turns it on; the sanitizer presets must include their own prelude first.
option(FLASHVEC_PRECOMPILE_HEADERS "Precompile the common library headers" OFF)

if(FLASHVEC_PRECOMPILE_HEADERS)
  find_package(spdlog CONFIG REQUIRED)
  file(CONFIGURE OUTPUT precompiled_header.cc CONTENT "")
  add_library(flashvec_precompiled_header STATIC ${PROJECT_BINARY_DIR}/precompiled_header.cc)
  # A target can use the header only if it has the compile definitions of these libraries.
  target_link_libraries(flashvec_precompiled_header PUBLIC protobuf::libprotobuf spdlog::spdlog)
  target_precompile_headers(flashvec_precompiled_header PRIVATE
    <algorithm> <chrono> <filesystem> <functional> <ranges> <thread>
    <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h> <absl/log/check.h>
    <absl/status/statusor.h> <absl/strings/str_cat.h> <absl/strings/str_format.h>
    <google/protobuf/extension_set.h> <google/protobuf/map_field.h> <google/protobuf/message.h>
    <spdlog/spdlog.h>)
  # Without this setting, ccache caches no compilation that uses a precompiled header.
  if(CMAKE_CXX_COMPILER_LAUNCHER STREQUAL "ccache")
    list(APPEND CMAKE_CXX_COMPILER_LAUNCHER sloppiness=pch_defines,time_macros)
  endif()
endif()

function(flashvec_use_precompiled_header target)
  if(FLASHVEC_PRECOMPILE_HEADERS)
    target_link_libraries(${target} PRIVATE flashvec_precompiled_header)
    target_precompile_headers(${target} REUSE_FROM flashvec_precompiled_header)
  endif()
endfunction()
