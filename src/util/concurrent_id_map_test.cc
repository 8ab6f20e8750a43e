#include "util/concurrent_id_map.h"

#include <vector>

#include <gmock/gmock.h>

namespace flashvec {
namespace {

TEST(ConcurrentIdMapTest, SharedTableKeepsItsEntriesWhileTheMapGrows) {
  ConcurrentIdMap map;
  map.SetValue(0, 1);
  map.SetValue(UINT64_MAX, 2);
  map.SetValue(UINT64_MAX, 3);
  const auto first_table = map.ShareTable();

  std::vector<uint64_t> ids = {0, UINT64_MAX};
  std::vector<uint32_t> expected_values = {1, 3};
  for (uint32_t i = 1; i <= 400'000; ++i) {
    ids.push_back(uint64_t{i} << 32);
    expected_values.push_back(i % 2 == 0 ? i : 0);
    if (i % 2 == 0) map.SetValue(ids.back(), i);
  }
  std::vector<uint32_t> values(ids.size());
  std::vector<ConcurrentIdMap::Match> matches;
  map.table().FindValues(ids, matches);
  for (const auto [index, value] : matches) values[index] = value;
  EXPECT_EQ(values, expected_values);
  EXPECT_EQ(first_table->FindValue(0), 1U);
  EXPECT_EQ(first_table->FindValue(UINT64_MAX), 3U);
  EXPECT_EQ(first_table->FindValue(7), 0U);
}

}  // namespace
}  // namespace flashvec
