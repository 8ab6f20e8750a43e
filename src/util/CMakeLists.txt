find_package(spdlog CONFIG REQUIRED)
find_package(utf8_range CONFIG REQUIRED)  # Part of libprotobuf.
find_library(XXHASH_LIBRARY xxhash REQUIRED)

flashvec_add_module(util
  absl::check absl::cleanup absl::flat_hash_map absl::flat_hash_set absl::status absl::statusor
  absl::str_format absl::strings absl::synchronization spdlog::spdlog utf8_range::utf8_validity
  ${XXHASH_LIBRARY})

file(CONFIGURE OUTPUT release_config.h CONTENT "#define FLASHVEC_VERSION \"${PROJECT_VERSION}\"\n")
target_include_directories(flashvec_util PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
