find_package(AWSSDK REQUIRED COMPONENTS s3)
find_package(CURL REQUIRED)
find_package(httplib CONFIG REQUIRED)
find_library(AIO_LIBRARY aio REQUIRED)
find_library(URING_LIBRARY uring REQUIRED)

flashvec_add_module(storage
  flashvec_dataset ${AIO_LIBRARY} ${URING_LIBRARY} aws-cpp-sdk-core aws-cpp-sdk-s3 CURL::libcurl)
target_link_libraries(storage_test PRIVATE httplib::httplib)

# The file copies the SDK's ClientConfiguration, in which the SDK leaves two booleans uninitialized.
set_source_files_properties(objects/s3_http_client.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=bool)
