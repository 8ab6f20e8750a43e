find_library(AIO_LIBRARY aio REQUIRED)
find_library(URING_LIBRARY uring REQUIRED)

flashvec_add_module(storage flashvec_dataset ${AIO_LIBRARY} ${URING_LIBRARY})
