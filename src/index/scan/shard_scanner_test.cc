#include "index/scan/shard_scanner.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <string>
#include <tuple>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "index/kernels/exact_search.h"
#include "index/testing/list_fixtures.h"
#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::Combine;
using ::testing::Values;

// The root mean square error of the estimates, relative to the standard deviation of the distances.
double MeasureRelativeError(const Codec& codec, MatrixView vectors, MatrixView queries) {
  const std::vector<std::string> lists = EncodeRows(codec, vectors);
  double error_sum = 0;
  double variance_sum = 0;
  for (size_t i = 0; i < queries.row_count(); ++i) {
    const auto neighbors = ScanLists(codec, queries.row(i), lists, vectors.row_count());
    EXPECT_EQ(neighbors.size(), vectors.row_count());
    std::vector<double> distances;
    for (const auto [estimate, id] : neighbors) {
      distances.push_back(ComputeDistance(codec.metric(), queries.row(i), vectors.row(id)));
      error_sum += std::pow(estimate - distances.back(), 2);
    }
    const double mean = std::reduce(distances.begin(), distances.end()) / std::ssize(distances);
    for (const double distance : distances) variance_sum += std::pow(distance - mean, 2);
  }
  return std::sqrt(error_sum / variance_sum);
}

class EstimateTest : public testing::TestWithParam<std::tuple<Metric, size_t>> {
 protected:
  const Metric metric_ = std::get<0>(GetParam());
  const size_t dimension_ = std::get<1>(GetParam());
  const Matrix vectors_ = MakeAnisotropicVectors(metric_, 301, dimension_, 1);
  const Matrix queries_ = MakeAnisotropicVectors(metric_, 4, dimension_, 2);
};

TEST_P(EstimateTest, ErrorFallsWithPrecision) {
  // Axes fitted to fewer rows than dimensions would be a perfect basis for exactly those rows.
  const Matrix sample = MakeAnisotropicVectors(metric_, 300, dimension_, 3);
  ASSERT_OK_AND_ASSIGN(const Codec trained, TrainCodec(sample, {.metric = metric_}));
  for (const auto& [bits, max_error] :
       {std::pair(2.0, 0.6), {3, 0.33}, {4, 0.18}, {6, 0.06}, {8, 0.018}, {12, 0.004}}) {
    ASSERT_OK_AND_ASSIGN(const Codec codec,
                         ResizeCodec(trained, {.metric = metric_, .bits_per_dimension = bits}));
    EXPECT_LT(MeasureRelativeError(codec, vectors_, queries_), max_error) << bits << " bits";
  }
}

TEST_P(EstimateTest, RawDistancesAreExact) {
  ASSERT_OK_AND_ASSIGN(const Codec codec,
                       TrainCodec(vectors_, {.metric = metric_, .encoding = kRawEncoding}));
  EXPECT_LT(MeasureRelativeError(codec, vectors_, queries_), 1e-4);
}

INSTANTIATE_TEST_SUITE_P(MetricsAndDimensions, EstimateTest,
                         Combine(Values(kL2, kInnerProduct, kCosine),
                                 Values(1, 2, 3, 7, 12, 64, 101, 515)));

class ScanTest : public testing::TestWithParam<Metric> {
 protected:
  const Metric metric_ = GetParam();
};

TEST_P(ScanTest, SupportsTheLargestDimension) {
  const Matrix vectors = MakeAnisotropicVectors(metric_, 40, kMaxDimension, 1);
  // Constant blocks keep the eigendecompositions short.
  ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(vectors.view().SliceRows(0, 1),
                                                     {.metric = metric_, .bits_per_dimension = 8}));
  const Matrix queries = MakeAnisotropicVectors(metric_, 2, kMaxDimension, 2);
  EXPECT_LT(MeasureRelativeError(codec, vectors, queries), 0.02);
}

TEST_P(ScanTest, ErrorDoesNotDependOnScale) {
  for (const float scale : {1e-15F, 1e-6F, 1e6F, 3e14F}) {
    const Matrix vectors = MakeAnisotropicVectors(metric_, 500, 32, 1, scale);
    ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(vectors, {.metric = metric_}));
    const Matrix queries = MakeAnisotropicVectors(metric_, 4, 32, 2, scale);
    EXPECT_LT(MeasureRelativeError(codec, vectors, queries), 0.1) << "scale " << scale;
  }
}

TEST_P(ScanTest, ErrorDoesNotDependOnDistanceFromOrigin) {
  Matrix vectors = MakeAnisotropicVectors(kL2, 504, 32, 1);
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    for (float& value : vectors.row(row)) value += 1000;
    ASSERT_OK(CanonicalizeVector(metric_, vectors.row(row)));
  }
  ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(vectors, {.metric = metric_}));
  const std::vector<std::string> lists = EncodeRows(codec, vectors.view().SliceRows(0, 500));
  for (size_t query = 500; query < vectors.row_count(); ++query) {
    std::vector<float> distances;
    for (const Neighbor neighbor : ScanLists(codec, vectors.row(query), lists, 500)) {
      distances.push_back(ComputeDistance(metric_, vectors.row(query), vectors.row(neighbor.id)));
    }
    const float first_distance = distances.front();
    std::ranges::sort(distances);
    EXPECT_LE(first_distance, distances[5]);
  }
}

TEST_P(ScanTest, ToleratesWidelyVaryingNorms) {
  Matrix vectors = MakeAnisotropicVectors(kL2, 500, 32, 1);
  Random random(3);
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    const float norm = std::exp(random.NextGaussian());
    for (float& value : vectors.row(row)) value *= norm;
    ASSERT_OK(CanonicalizeVector(metric_, vectors.row(row)));
  }
  ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(vectors, {.metric = metric_}));
  EXPECT_LT(MeasureRelativeError(codec, vectors, MakeAnisotropicVectors(metric_, 4, 32, 2)), 0.1);
}

TEST_P(ScanTest, ExtremeAndSparseComponentsGiveFiniteEstimates) {
  const std::array values = {0.0F, 0.0F, 0.0F, 1e-45F, -1e-38F, 1e-20F, 1.0F, -1e15F, 1e15F};
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    Matrix vectors(1 + random.NextBelow(300), 1 + random.NextBelow(20));
    const size_t value_count = 1 + seed % values.size();
    for (size_t row = 0; row < vectors.row_count(); ++row) {
      for (float& value : vectors.row(row)) value = values[random.NextBelow(value_count)];
      if (!CanonicalizeVector(metric_, vectors.row(row)).ok()) vectors.row(row)[0] = 1;
    }
    ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(vectors, {.metric = metric_}));
    const std::vector<std::string> lists = EncodeRows(codec, vectors);
    const std::vector<Neighbor> neighbors = ScanLists(codec, vectors.row(0), lists, 300);
    ASSERT_EQ(neighbors.size(), vectors.row_count()) << "seed " << seed;
    EXPECT_LT(neighbors.back().distance, 1e33) << "seed " << seed;
    ForEachSimdTarget([&] {
      EXPECT_TRUE(EncodeRows(codec, vectors) == lists) << "seed " << seed;
      EXPECT_EQ(ScanLists(codec, vectors.row(0), lists, 300), neighbors) << "seed " << seed;
    });
  }
}

TEST_P(ScanTest, IdenticalVectorsGetTheirDistanceAndTieById) {
  const Matrix distinct = MakeAnisotropicVectors(metric_, 2, 10, 1);
  const Matrix vectors = GatherRows(distinct, std::vector<size_t>(5000));
  const float expected = ComputeDistance(metric_, distinct.row(0), distinct.row(1));
  for (const Encoding encoding : {kResidualEncoding, kRawEncoding}) {
    ASSERT_OK_AND_ASSIGN(const Codec codec,
                         TrainCodec(vectors, {.metric = metric_, .encoding = encoding}));
    std::vector<std::string> lists = EncodeRows(codec, vectors);
    lists.pop_back();
    std::ranges::reverse(lists);
    const std::vector<Neighbor> neighbors = ScanLists(codec, distinct.row(1), lists, 700);
    ASSERT_EQ(neighbors.size(), 700);
    const std::span<const float> origin = codec.GetDistanceOrigin();
    const float offset = origin.empty() ? 0 : ComputeDistance(metric_, distinct.row(1), origin);
    for (size_t i = 0; i < neighbors.size(); ++i) {
      EXPECT_EQ(neighbors[i].id, i);
      EXPECT_NEAR(neighbors[i].distance + offset, expected, 1e-3);
    }
  }
}

TEST_P(ScanTest, ListsAndResultsAreIdenticalOnEverySimdTarget) {
  for (const size_t dimension : {5, 70}) {
    const Matrix vectors = MakeAnisotropicVectors(metric_, 777, dimension, 1);
    for (const CodecOptions& options : {CodecOptions{.metric = metric_, .encoding = kRawEncoding},
                                        CodecOptions{.metric = metric_, .bits_per_dimension = 2.5},
                                        CodecOptions{.metric = metric_, .bits_per_dimension = 9}}) {
      std::vector<std::pair<std::vector<std::string>, std::vector<Neighbor>>> outputs;
      ForEachSimdTarget([&] {
        ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(vectors, options));
        const std::vector<std::string> lists = EncodeRows(codec, vectors);
        outputs.emplace_back(lists, ScanLists(codec, vectors.row(0), lists, 300));
        EXPECT_TRUE(outputs.back() == outputs.front());
      });
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Metrics, ScanTest, Values(kL2, kInnerProduct, kCosine));

TEST(ShardScannerTest, OutlierDoesNotSpoilTheOtherEntriesOfItsList) {
  Matrix vectors = MakeAnisotropicVectors(kL2, 200, 32, 1);
  for (float& value : vectors.row(0)) value *= 1e4;
  const Matrix sample = MakeAnisotropicVectors(kL2, 200, 32, 2);
  ASSERT_OK_AND_ASSIGN(const Codec codec, TrainCodec(sample, {}));
  for (const auto [estimate, id] :
       ScanLists(codec, sample.row(0), EncodeRows(codec, vectors), 200)) {
    const float distance = ComputeDistance(kL2, sample.row(0), vectors.row(id));
    EXPECT_NEAR(estimate, distance, 0.1 * distance) << "id " << id;
  }
}

TEST(ShardScannerTest, ScoresRawIntegerComponents) {
  for (const auto& [type, min] : {std::pair(pb::RAW_TYPE_UINT8, 0), {pb::RAW_TYPE_INT8, -128}}) {
    Matrix vectors(300, 19);
    Random random(1);
    std::generate_n(vectors.data(), 300 * 19,
                    [&] { return min + static_cast<int>(random.NextBelow(256)); });
    ASSERT_OK_AND_ASSIGN(const Codec codec,
                         TrainCodec(vectors, {.encoding = kRawEncoding, .raw_type = type}));
    EXPECT_EQ(codec.GetBitsPerDimension(), 8);
    ForEachSimdTarget([&] {
      EXPECT_EQ(MeasureRelativeError(codec, vectors, vectors.view().SliceRows(0, 3)), 0);
    });
  }
}

// Every vector is in four lists, each time with other companions.
class CopiesTest : public testing::Test {
 protected:
  CopiesTest() {
    std::vector<ListEntry> entries(vectors_.row_count());
    for (uint32_t row = 0; row < entries.size(); ++row) entries[row] = {row, row};
    for (uint32_t copy = 0; copy < 4; ++copy) {
      Random(copy).Shuffle(entries);
      for (uint32_t i = 0; i < entries.size(); i += 100) {
        lists_.push_back(EncodeTestList(codec_, {copy, i}, {&entries[i], 100}, vectors_));
      }
    }
  }

  const Matrix vectors_ = MakeAnisotropicVectors(kL2, 3000, 32, 1);
  const Matrix query_ = MakeAnisotropicVectors(kL2, 1, 32, 2);
  const Codec codec_ = *TrainCodec(vectors_, {.bits_per_dimension = 3});
  std::vector<std::string> lists_;
};

TEST_F(CopiesTest, ReturnsTheIdsWithTheSmallestMeans) {
  std::map<uint64_t, double> means;
  for (const std::string& list : lists_) {
    for (const auto [distance, id] : ScanLists(codec_, query_.row(0), {&list, 1}, 100)) {
      means[id] += distance / 4.0;
    }
  }
  std::vector<Neighbor> expected;
  expected.reserve(means.size());
  for (const auto [id, mean] : means) expected.push_back({static_cast<float>(mean), id});
  std::ranges::sort(expected);
  expected.resize(2900);
  EXPECT_EQ(ScanLists(codec_, query_.row(0), lists_, expected.size()), expected);
}

TEST_F(CopiesTest, ResultDoesNotDependOnListOrder) {
  for (const size_t limit : {1, 10, 500, 3000, 5000}) {
    const std::vector<Neighbor> expected = ScanLists(codec_, query_.row(0), lists_, limit);
    EXPECT_EQ(expected.size(), std::min<size_t>(limit, 3000));
    Random(limit).Shuffle(lists_);
    EXPECT_EQ(ScanLists(codec_, query_.row(0), lists_, limit), expected);
  }
}

TEST_F(CopiesTest, ImportedEntriesGiveTheResultOfOneScannerOrAreReportedAsLacking) {
  for (const size_t limit : {1, 300, 1000, 5000}) {
    ShardScanner scanner;
    scanner.Reset(codec_, query_.row(0), limit);
    for (const std::string& list : lists_) scanner.Scan(list);
    ShardResult expected;
    scanner.Finish(expected);
    size_t exact_count = 0;
    for (size_t entry_limit = 16; entry_limit <= 8192; entry_limit += entry_limit / 8) {
      std::array<ShardScanner, 3> parts;
      for (ShardScanner& part : parts) part.Reset(codec_, query_.row(0), limit);
      Random(entry_limit).Shuffle(lists_);
      for (size_t i = 0; i < lists_.size(); ++i) parts[i % parts.size()].Scan(lists_[i]);
      ASSERT_TRUE(parts[0].ImportEntries(parts[1].ExportEntries(entry_limit)));
      ASSERT_TRUE(parts[0].ImportEntries(parts[2].ExportEntries(2 * entry_limit)));
      ShardResult result;
      parts[0].Finish(result);
      EXPECT_TRUE(parts[0].LacksEntries() || entry_limit > 16);
      if (parts[0].LacksEntries()) continue;
      ++exact_count;
      EXPECT_EQ(result.ids, expected.ids);
      EXPECT_EQ(result.distances, expected.distances);
      EXPECT_EQ(result.is_truncated, expected.is_truncated);
    }
    EXPECT_GT(exact_count, 0);
  }
}

TEST_F(CopiesTest, RefusesToImportArraysOfInconsistentSizes) {
  ShardScanner scanner;
  scanner.Reset(codec_, query_.row(0), 10);
  scanner.Scan(lists_[0]);
  std::vector<NearEntries> entries(3, scanner.ExportEntries(1000));
  entries[0].list_ids.pop_back();
  entries[1].distances.pop_back();
  entries[2].packed_ids.pop_back();
  for (const NearEntries& malformed : entries) EXPECT_FALSE(scanner.ImportEntries(malformed));
}

TEST_F(CopiesTest, ReusedScannerReportsTruncation) {
  ShardScanner scanner;
  ShardResult result;
  scanner.Reset(codec_, vectors_.row(0), 7);
  scanner.Scan(lists_[0]);  // Abandoned.
  for (const size_t limit : {2999, 3000, 1}) {
    scanner.Reset(codec_, query_.row(0), limit);
    for (const std::string& list : lists_) scanner.Scan(list);
    scanner.Finish(result);
    EXPECT_EQ(result.ids.size(), limit);
    EXPECT_EQ(result.is_truncated, limit < 3000);
  }
}

TEST_F(CopiesTest, EmptyListsGiveAnEmptyResult) {
  const std::string list = EncodeTestList(codec_, {}, {}, vectors_);
  EXPECT_THAT(ScanLists(codec_, query_.row(0), {&list, 1}, 5), testing::IsEmpty());
  EXPECT_THAT(ScanLists(codec_, query_.row(0), {}, 5), testing::IsEmpty());
}

TEST(RawScanTest, DistancesStayPreciseWithManyDimensions) {
  const Matrix vectors = MakeAnisotropicVectors(kCosine, 64, 4096, /*seed=*/1);
  const Codec codec = TrainCodec(vectors, {.metric = kCosine, .encoding = kRawEncoding}).value();
  double error_sum = 0;
  for (const Neighbor& neighbor :
       ScanLists(codec, vectors.row(0), EncodeRows(codec, vectors), 64)) {
    error_sum += std::abs(neighbor.distance -
                          ComputeExactDistance(kL2, vectors.row(0), vectors.row(neighbor.id)) / 2);
  }
  EXPECT_LT(error_sum / 64, 2e-7);
}

}  // namespace
}  // namespace flashvec
