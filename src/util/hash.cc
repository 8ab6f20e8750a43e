#include "util/hash.h"

// The packaged library has only its SSE2 kernel. These macros make the header define the others,
// which are two to three times faster.
#define XXH_INLINE_ALL
#ifdef __x86_64__
#include <immintrin.h>
#define XXH_X86DISPATCH
#define XXH_DISPATCH_AVX2 1
#define XXH_DISPATCH_AVX512 1
#define XXH_TARGET_AVX2 __attribute__((target("avx2")))
#define XXH_TARGET_AVX512 __attribute__((target("avx512f")))
#endif
#include <xxhash.h>

namespace flashvec {
namespace {

#ifdef __x86_64__
XXH_TARGET_AVX2 uint64_t HashWithAvx2(std::string_view bytes) {
  return XXH3_hashLong_64b_internal(bytes.data(), bytes.size(), XXH3_kSecret, sizeof(XXH3_kSecret),
                                    XXH3_accumulate_avx2, XXH3_scrambleAcc_avx2);
}

XXH_TARGET_AVX512 uint64_t HashWithAvx512(std::string_view bytes) {
  return XXH3_hashLong_64b_internal(bytes.data(), bytes.size(), XXH3_kSecret, sizeof(XXH3_kSecret),
                                    XXH3_accumulate_avx512, XXH3_scrambleAcc_avx512);
}
#endif

}  // namespace

uint64_t HashBytes(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  if (seed == 0 && bytes.size() > XXH3_MIDSIZE_MAX) {
    if (__builtin_cpu_supports("avx512f")) return HashWithAvx512(bytes);
    if (__builtin_cpu_supports("avx2")) return HashWithAvx2(bytes);
  }
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace flashvec
