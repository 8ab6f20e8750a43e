# Compiler flags of the asan, tsan and fuzz presets. Only the project's own code is instrumented.
set(FLASHVEC_SANITIZERS "" CACHE STRING "Value of -fsanitize; empty for none")
if(FLASHVEC_SANITIZERS)
  add_compile_options(-fsanitize=${FLASHVEC_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS
                      -include${CMAKE_CURRENT_LIST_DIR}/sanitizer_prelude.h)
  add_link_options(-fsanitize=${FLASHVEC_SANITIZERS})
  if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
    # With the null checks, GCC cannot compare function pointers in constant expressions, which
    # Abseil's hash tables do. The two warnings are false positives in library headers.
    add_compile_options(-fno-sanitize=null,nonnull-attribute,returns-nonnull-attribute
                        -Wno-maybe-uninitialized -Wno-tsan)
  else()
    # Later versions mangle some templates differently from GCC, which compiled the libraries.
    add_compile_options(-fclang-abi-compat=17)
  endif()
endif()

if(FLASHVEC_SANITIZERS STREQUAL "thread")
  add_library(tsan_annotations OBJECT ${CMAKE_CURRENT_LIST_DIR}/tsan_annotations.cc)
  target_compile_options(tsan_annotations PRIVATE -fPIC -fno-inline)
  link_libraries($<TARGET_OBJECTS:tsan_annotations>)
  add_link_options(LINKER:--export-dynamic-symbol=*Mutex*lockEv,--export-dynamic-symbol=grpc_call_start_batch)
endif()
