find_package(OpenSSL 3.0 REQUIRED)
find_library(NGHTTP2_LIBRARY nghttp2 REQUIRED)

flashvec_add_module(rpc
  flashvec_proto flashvec_util gRPC::grpc++_reflection OpenSSL::SSL ${NGHTTP2_LIBRARY})
