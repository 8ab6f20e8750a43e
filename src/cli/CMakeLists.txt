find_package(CLI11 CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
find_package(tomlplusplus CONFIG REQUIRED)

flashvec_add_module(cli
  flashvec_bench flashvec_control flashvec_serve CLI11::CLI11 nlohmann_json::nlohmann_json
  tomlplusplus::tomlplusplus)
target_compile_definitions(flashvec_cli PRIVATE FLASHVEC_VERSION="${PROJECT_VERSION}")

add_executable(flashvec EXCLUDE_FROM_ALL main.cc)
target_link_libraries(flashvec PRIVATE flashvec_cli)
