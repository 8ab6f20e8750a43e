# flashvec_add_module(NAME DEPENDENCY...)
#
# Defines the targets of the current source directory:
#   flashvec_NAME          library of every .cc file not listed below, except main.cc
#   flashvec_NAME_testing  library of the test fixtures in testing/
#   NAME_test              GoogleTest executable of every *_test.cc
#   FILE_benchmark         one Google Benchmark executable for each FILE_benchmark.cc
#   FILE_fuzzer            for each FILE_fuzzer.cc, a libFuzzer executable in the fuzz preset; in the
#                          others only an object file, so that it keeps compiling
function(flashvec_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB_RECURSE fixtures CONFIGURE_DEPENDS testing/*.cc)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc)
  file(GLOB_RECURSE benchmarks CONFIGURE_DEPENDS *_benchmark.cc)
  file(GLOB_RECURSE fuzzers CONFIGURE_DEPENDS *_fuzzer.cc)
  list(FILTER sources EXCLUDE REGEX
       "(_test|_benchmark|_fuzzer|/main)\\.cc$|/src/${name}/testing/")

  add_library(flashvec_${name} STATIC ${sources})
  target_include_directories(flashvec_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(flashvec_${name} PUBLIC ${ARGN})
  flashvec_use_precompiled_header(flashvec_${name})

  # A module's tests may use the fixtures of every module that it depends on.
  set(fixture_dependencies flashvec_${name} GTest::gmock)
  foreach(dependency ${ARGN})
    if(TARGET ${dependency}_testing)
      list(APPEND fixture_dependencies ${dependency}_testing)
    endif()
  endforeach()
  if(fixtures)
    add_library(flashvec_${name}_testing STATIC ${fixtures})
    target_link_libraries(flashvec_${name}_testing PUBLIC ${fixture_dependencies})
    flashvec_use_precompiled_header(flashvec_${name}_testing)
  else()
    add_library(flashvec_${name}_testing INTERFACE)
    target_link_libraries(flashvec_${name}_testing INTERFACE ${fixture_dependencies})
  endif()

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE flashvec_${name}_testing GTest::gmock_main)
    flashvec_use_precompiled_header(${name}_test)
    add_test(NAME ${name} COMMAND ${name}_test)
    set_tests_properties(${name} PROPERTIES ENVIRONMENT AWS_EC2_METADATA_DISABLED=true TIMEOUT 1800)
    # In CI, a test that lacks what it needs fails instead of being skipped.
    if(NOT "$ENV{CI}" STREQUAL "")
      set_tests_properties(${name} PROPERTIES FAIL_REGULAR_EXPRESSION "\\[  SKIPPED \\]")
    endif()
  endif()

  foreach(source ${benchmarks})
    cmake_path(GET source STEM target)
    add_executable(${target} ${source})
    target_link_libraries(${target} PRIVATE flashvec_${name}_testing benchmark::benchmark_main)
    flashvec_use_precompiled_header(${target})
  endforeach()

  foreach(source ${fuzzers})
    cmake_path(GET source STEM target)
    if(FLASHVEC_SANITIZERS MATCHES "fuzzer")
      add_executable(${target} ${source})
      target_link_options(${target} PRIVATE -fsanitize=fuzzer)
    else()
      add_library(${target} OBJECT ${source})
    endif()
    target_link_libraries(${target} PRIVATE flashvec_${name}_testing)
  endforeach()
endfunction()
