#include "index/scan/copy_averager.h"

#include <map>
#include <numeric>

#include <gtest/gtest.h>

#include "index/encoding/packed_ids.h"
#include "index/testing/list_fixtures.h"
#include "util/hash.h"

namespace flashvec {
namespace {

TEST(CopyAveragerTest, AveragesTheCopiesInRangeForEveryIdWidthAndTarget) {
  for (size_t id_bits = 1; id_bits <= 64; ++id_bits) {
    if (!IsValidIdWidth(id_bits)) continue;
    std::vector<float> distances(160);
    std::vector<char> packed_ids(GetPackedIdBytes(distances.size(), id_bits) +
                                 CopyAverager::kIdPaddingBytes);
    std::map<uint64_t, std::vector<double>> copies;
    for (size_t i = 0; i < distances.size(); ++i) {
      const uint64_t id = MixBits(i % 37) >> (64 - id_bits);
      WritePackedId(id, id_bits, i, packed_ids.data());
      distances[i] = static_cast<float>(MixBits(i) % 10);
      if (distances[i] >= 2 && distances[i] <= 7) copies[id].push_back(distances[i]);
    }
    std::map<uint64_t, float> expected;
    for (const auto& [id, values] : copies) {
      expected[id] = std::reduce(values.begin(), values.end()) / std::ssize(values);
    }

    CopyAverager averager;
    ForEachSimdTarget([&] {
      averager.Reset(/*expected_id_count=*/1);
      averager.AddEntries(distances, packed_ids.data(), id_bits, 2, 4);
      averager.AddEntries(distances, packed_ids.data(), id_bits, 5, 7);
      std::map<uint64_t, float> means;
      for (size_t i = 0; const float mean : averager.ComputeMeans()) {
        means[averager.ids()[i++]] = mean;
      }
      EXPECT_EQ(means, expected) << id_bits << " bits";
    });
  }
}

}  // namespace
}  // namespace flashvec
