find_package(OpenSSL REQUIRED)

flashvec_add_module(rpc flashvec_proto flashvec_util gRPC::grpc++_reflection OpenSSL::SSL)
