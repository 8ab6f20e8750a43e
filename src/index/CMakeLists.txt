find_package(Eigen3 CONFIG REQUIRED)
find_package(hwy CONFIG REQUIRED)
find_library(ISAL_LIBRARY isal REQUIRED)

flashvec_add_module(index
  flashvec_proto flashvec_util Eigen3::Eigen hwy::hwy hwy::hwy_contrib
  ${ISAL_LIBRARY})

# Eigen would otherwise derive its blocking, and so its order of summation, from the CPU's caches.
target_compile_definitions(flashvec_index PUBLIC EIGEN_NO_CPUID)

# The kernels keep vectors in arrays, which rules out the targets with scalable vectors. The other
# targets listed add instructions that no kernel uses.
target_compile_definitions(flashvec_index PUBLIC
  "HWY_DISABLED_TARGETS=(HWY_ALL_SVE|HWY_RVV|HWY_SSSE3|HWY_AVX3_SPR|HWY_AVX10_2)")

# At -O2 GCC vectorizes no loop of unknown length, such as the decoding of quantized rows.
set_source_files_properties(
  routing/cell_geometry.cc clustering/copy_chooser.cc clustering/row_cover.cc
  kernels/kmeans.cc
  clustering/parent_fit.cc clustering/query_measurement.cc
  clustering/routing_shift.cc clustering/score_space.cc clustering/training_queries.cc
  PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O3>)
