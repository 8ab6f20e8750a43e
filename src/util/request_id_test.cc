#include "util/request_id.h"

#include <absl/time/clock.h>
#include <gtest/gtest.h>

namespace flashvec {
namespace {

TEST(RequestIdTest, OnlyAGeneratedIdStatesItsTime) {
  const int64_t start_unix_seconds = absl::ToUnixSeconds(absl::Now());
  const std::string id = GenerateRequestId();
  EXPECT_NE(id, GenerateRequestId());
  EXPECT_GE(ParseRequestIdTime(id), start_unix_seconds);
  EXPECT_LE(ParseRequestIdTime(id), absl::ToUnixSeconds(absl::Now()));
  // The later calls of a command have a suffix, and may start at any time.
  for (const std::string& other : {id + "/10000", id.substr(1), std::string("fv-2030-01-31")}) {
    EXPECT_EQ(ParseRequestIdTime(other), 0) << other;
  }
}

}  // namespace
}  // namespace flashvec
