# cmake -S examples/cpp -B build -DCMAKE_PREFIX_PATH=INSTALL_PREFIX && cmake --build build
cmake_minimum_required(VERSION 3.20)
project(flashvec_example LANGUAGES CXX)

find_package(flashvec CONFIG REQUIRED)

add_executable(search_example search_example.cc)
target_link_libraries(search_example PRIVATE flashvec::client)
