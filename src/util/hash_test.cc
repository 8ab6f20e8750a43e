#include "util/hash.h"

#include <string>

#include <gtest/gtest.h>

#include "util/streaming_hash.h"

namespace flashvec {
namespace {

TEST(HashTest, SimdKernelEqualsTheLibraryAtEveryLength) {
  std::string bytes;
  StreamingHash expected;
  for (size_t size = 0; size < 2200; ++size) {
    ASSERT_EQ(HashBytes(bytes), expected.GetHash()) << "size " << size;
    bytes.push_back(static_cast<char>(MixBits(size)));
    expected.Append({&bytes.back(), 1});
  }
}

}  // namespace
}  // namespace flashvec
