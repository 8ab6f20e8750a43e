find_package(OpenSSL 3.0 REQUIRED)
find_library(NGHTTP2_LIBRARY nghttp2 REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
find_path(BOOST_INCLUDE_DIRECTORY boost/beast/http/parser.hpp REQUIRED)

flashvec_add_module(rpc
  flashvec_proto flashvec_util gRPC::grpc++_reflection OpenSSL::SSL ${NGHTTP2_LIBRARY})
target_include_directories(flashvec_rpc SYSTEM PRIVATE ${BOOST_INCLUDE_DIRECTORY})
target_link_libraries(flashvec_rpc PRIVATE nlohmann_json::nlohmann_json)
