find_package(prometheus-cpp CONFIG REQUIRED)

flashvec_add_module(serve flashvec_catalog flashvec_storage prometheus-cpp::core)
target_link_libraries(flashvec_serve_testing PUBLIC flashvec_build_testing)
