find_package(CLI11 CONFIG REQUIRED)
find_package(httplib CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
find_package(prometheus-cpp CONFIG REQUIRED)
find_package(tomlplusplus CONFIG REQUIRED)

flashvec_add_module(cli
  flashvec_bench flashvec_control flashvec_serve CLI11::CLI11 httplib::httplib
  nlohmann_json::nlohmann_json prometheus-cpp::core tomlplusplus::tomlplusplus)
target_compile_definitions(flashvec_cli PUBLIC CLI11_COMPILE)
target_compile_definitions(cli_test PRIVATE
  FLASHVEC_CONFIGURATION_MANUAL="${PROJECT_SOURCE_DIR}/docs/reference/configuration.md")

add_executable(flashvec main.cc)
target_link_libraries(flashvec PRIVATE flashvec_cli)
target_link_libraries(scale_benchmark PRIVATE absl::flags_parse)
