find_package(Crc32c CONFIG REQUIRED)
find_package(Eigen3 CONFIG REQUIRED)
find_package(hwy CONFIG REQUIRED)
find_library(METIS_LIBRARY metis REQUIRED)

flashvec_add_module(index
  flashvec_proto flashvec_util Crc32c::crc32c Eigen3::Eigen hwy::hwy hwy::hwy_contrib
  ${METIS_LIBRARY})
