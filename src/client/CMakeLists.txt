flashvec_add_module(client flashvec_dispatch flashvec_index)

# The installable library, flashvec::client. It hides its dependencies, so a program that uses it
# needs none of their headers. It compiles its own position-independent copy of the few sources that
# it needs, which keeps gRPC and most of the server's message descriptors out of it.
find_package(OpenSSL REQUIRED)
find_package(hwy CONFIG REQUIRED)
set(messages v1/metric v1/row_service v1/search v1/write_service internal/client_routing)
list(TRANSFORM messages REPLACE "(.+)" "${PROJECT_BINARY_DIR}/proto/flashvec/\\1.pb.cc")
set_source_files_properties(${messages} PROPERTIES GENERATED ON)
get_target_property(client_sources flashvec_client SOURCES)
add_library(flashvec_client_shared SHARED ${client_sources} ${messages}
  ../dispatch/async/event_loop.cc ../dispatch/cache_replica_table.cc ../dispatch/call_class.cc
  ../dispatch/dispatcher.cc ../dispatch/endpoint.cc
  ../index/kernels/dense_kernels.cc ../index/kernels/selection.cc ../index/metric.cc
  ../index/routing/cell_geometry.cc ../index/routing/centroid_block.cc
  ../index/routing/centroid_kernels.cc ../index/routing/centroid_tree.cc
  ../index/routing/home_table.cc
  ../rpc/address.cc ../rpc/native/connection.cc ../rpc/native/frame.cc
  ../rpc/native/rpc_channel.cc ../rpc/native/tcp_connector.cc ../rpc/native/tls_session.cc
  ../rpc/security.cc ../util/hash.cc ../util/request_id.cc ../util/status.cc)
add_dependencies(flashvec_client_shared flashvec_proto)
target_include_directories(flashvec_client_shared PRIVATE .. INTERFACE $<INSTALL_INTERFACE:include>)
target_include_directories(flashvec_client_shared SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/proto)
target_compile_features(flashvec_client_shared PUBLIC cxx_std_20)
target_link_libraries(flashvec_client_shared PRIVATE protobuf::libprotobuf OpenSSL::SSL
                      absl::synchronization hwy::hwy hwy::hwy_contrib ${XXHASH_LIBRARY})
target_compile_definitions(flashvec_client_shared PRIVATE
                           $<TARGET_PROPERTY:flashvec_index,INTERFACE_COMPILE_DEFINITIONS>)
# The linker discards the functions that build a home table, and with them their dependencies.
target_compile_options(flashvec_client_shared PRIVATE -ffunction-sections -fdata-sections)
target_link_options(flashvec_client_shared PRIVATE LINKER:--gc-sections,--no-undefined
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(flashvec_client_shared PROPERTIES
  OUTPUT_NAME flashvec_client EXPORT_NAME client EXPORT_COMPILE_COMMANDS OFF
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
  INSTALL_RPATH $ORIGIN INSTALL_RPATH_USE_LINK_PATH ON)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(flashvecConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS flashvec_client_shared EXPORT flashvec LIBRARY DESTINATION lib)
install(FILES client.h DESTINATION include/flashvec)
install(EXPORT flashvec NAMESPACE flashvec:: FILE flashvecConfig.cmake DESTINATION lib/cmake/flashvec)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/flashvecConfigVersion.cmake DESTINATION lib/cmake/flashvec)

# The example is a project of its own. This target gives the linter a compile command for it.
configure_file(client.h include/flashvec/client.h COPYONLY)
add_library(search_example OBJECT ${PROJECT_SOURCE_DIR}/examples/cpp/search_example.cc)
target_include_directories(search_example SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
