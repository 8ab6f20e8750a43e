cmake_minimum_required(VERSION 3.29)
project(flashvec VERSION 0.6.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# Answers and built lists must be bit-identical on every CPU model, so the compiler may not fuse
# multiplications and additions on the targets that have FMA.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)

include(cmake/sanitizers.cmake)

find_package(GTest CONFIG REQUIRED)
find_package(benchmark CONFIG REQUIRED)
find_package(absl CONFIG REQUIRED)
find_package(Protobuf CONFIG REQUIRED)
find_package(gRPC CONFIG REQUIRED)

enable_testing()
include(cmake/precompiled_header.cmake)
include(cmake/module.cmake)

add_subdirectory(proto)
# A module may depend only on the modules before it.
foreach(module util index dataset storage rpc dispatch catalog writelog build control serve client bench cli)
  add_subdirectory(src/${module})
endforeach()
