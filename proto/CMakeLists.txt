file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
set(service_protos)
foreach(proto ${protos})
  file(STRINGS ${proto} services REGEX "^service ")
  if(services)
    list(APPEND service_protos ${proto})
  endif()
endforeach()

add_library(flashvec_proto STATIC)
protobuf_generate(TARGET flashvec_proto PROTOS ${protos} IMPORT_DIRS ${CMAKE_CURRENT_SOURCE_DIR})
protobuf_generate(
  TARGET flashvec_proto PROTOS ${service_protos} IMPORT_DIRS ${CMAKE_CURRENT_SOURCE_DIR}
  LANGUAGE grpc GENERATE_EXTENSIONS .grpc.pb.h .grpc.pb.cc
  PLUGIN "protoc-gen-grpc=\$<TARGET_FILE:gRPC::grpc_cpp_plugin>")
target_include_directories(flashvec_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)
target_link_libraries(flashvec_proto PUBLIC protobuf::libprotobuf gRPC::grpc++)
flashvec_use_precompiled_header(flashvec_proto)

install(DIRECTORY flashvec/v1 DESTINATION include/flashvec)
