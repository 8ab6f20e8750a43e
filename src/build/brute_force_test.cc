// A property-based comparison of built versions with brute force. Each case derives its dimension,
// metric, data and build options from its seed.
#include <algorithm>
#include <array>
#include <cmath>
#include <set>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "build/testing/build_fixture.h"
#include "index/query/probe_model.h"
#include "storage/objects/store_index_source.h"
#include "util/random.h"

namespace flashvec {
namespace {

constexpr int kCaseCount = 42;
constexpr size_t kQueryCount = 40;

enum class Shape {
  kGaussian,
  kIdentical,
  kFewDistinct,
  kCollinear,
  kGrid,
  kFarOffset,
  kSpreadNorms
};
constexpr int kShapeCount = 7;

// No row is zero, so every shape is valid under cosine.
Matrix MakeVectors(Shape shape, size_t row_count, size_t dimension, Random& random) {
  Matrix vectors = MakeGaussianMatrix(row_count, dimension, random.NextBits());
  const Matrix bases = MakeGaussianMatrix(3, dimension, random.NextBits());
  for (size_t row = 0; row < row_count; ++row) {
    const float scale = std::exp(2 * random.NextGaussian());
    for (size_t column = 0; column < dimension; ++column) {
      float& value = vectors.row(row)[column];
      switch (shape) {
        case Shape::kGaussian:
          break;
        case Shape::kIdentical:
          value = bases.row(0)[column];
          break;
        case Shape::kFewDistinct:
          value = bases.row(row % 3)[column];
          break;
        case Shape::kCollinear:
          value = bases.row(0)[column] * scale;
          break;
        case Shape::kGrid:
          value = std::round(value) + 0.5F;
          break;
        case Shape::kFarOffset:
          value += 1'000;
          break;
        case Shape::kSpreadNorms:
          value *= scale;
          break;
      }
    }
  }
  return vectors;
}

Matrix Canonicalize(Metric metric, Matrix vectors) {
  for (size_t row = 0; row < vectors.row_count(); ++row) {
    EXPECT_OK(CanonicalizeVector(metric, vectors.row(row)));
  }
  return vectors;
}

// The distances of one query to every vector.
class Oracle {
 public:
  Oracle(Metric metric, MatrixView vectors, std::span<const uint64_t> ids,
         std::span<const float> query) {
    const auto get_norm = [](std::span<const float> vector) {
      return std::sqrt(-ComputeDistance(kInnerProduct, vector, vector));
    };
    for (size_t row = 0; row < ids.size(); ++row) {
      const float distance = ComputeDistance(metric, query, vectors.row(row));
      // A float32 sum has an error relative to its terms, which cancel in an inner product.
      const float magnitude =
          metric == kL2 ? distance : get_norm(query) * get_norm(vectors.row(row));
      exact_by_id_[ids[row]] = {distance, kRelativeError * magnitude};
      upper_bounds_.push_back(distance + kRelativeError * magnitude);
    }
    std::ranges::sort(upper_bounds_);
  }

  // Checks what every answer promises, and returns its recall.
  double CheckAnswer(const LocalAnswer& answer, size_t k, bool has_exact_distances) const {
    const size_t count = std::min(k, upper_bounds_.size());
    EXPECT_EQ(answer.ids.size(), count);
    EXPECT_EQ(std::set(answer.ids.begin(), answer.ids.end()).size(), count);
    EXPECT_TRUE(std::ranges::is_sorted(answer.distances));
    double hit_count = 0;
    for (size_t rank = 0; rank < answer.ids.size(); ++rank) {
      const auto [distance, tolerance] = exact_by_id_.at(answer.ids[rank]);
      EXPECT_TRUE(std::isfinite(answer.distances[rank]));
      if (has_exact_distances) {
        EXPECT_NEAR(answer.distances[rank], distance, tolerance);
      }
      if (distance - tolerance <= upper_bounds_[count - 1]) ++hit_count;
    }
    return hit_count / static_cast<double>(count);
  }

 private:
  static constexpr float kRelativeError = 2e-5F;

  struct Exact {
    float distance;
    float tolerance;
  };

  absl::flat_hash_map<uint64_t, Exact> exact_by_id_;
  std::vector<float> upper_bounds_;
};

class BruteForceTest : public BuildFixture, public ::testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, BruteForceTest, ::testing::Range(0, kCaseCount));

TEST_P(BruteForceTest, AnswersAgree) {
  const int seed = GetParam();
  Random random(seed);
  // 42 consecutive seeds cover every combination of these three.
  const auto shape = static_cast<Shape>(seed % kShapeCount);
  const Metric metric = std::array{kL2, kInnerProduct, kCosine}[seed % 3];
  const Encoding encoding = seed % 2 == 0 ? kRawEncoding : kResidualEncoding;
  constexpr std::array<size_t, 8> kEdgeDimensions = {1, 1, 2, 15, 17, 1'023, 1'024, 1'024};
  const size_t dimension = seed < std::ssize(kEdgeDimensions)
                               ? kEdgeDimensions[seed]
                               : static_cast<size_t>(std::pow(1'024, random.NextUniform()));
  const size_t max_row_count = std::clamp<size_t>(40'000 / dimension, 250, 1'500);
  const size_t row_count = seed % 5 == 4 ? 1 + seed / 10 : 1 + random.NextBelow(max_row_count);
  SCOPED_TRACE(absl::StrCat(row_count, " rows of dimension ", dimension));

  const Matrix stored = MakeVectors(shape, row_count, dimension, random);
  std::vector<uint64_t> ids = MakeRowIndices(row_count);
  if (random.NextBelow(2) == 0) std::ranges::generate(ids, [&] { return random.NextBits(); });
  pb::BuildSpec spec = MakeSpec(metric, stored, ids);
  spec.set_encoding(encoding);
  spec.set_copies(1 + random.NextBelow(8));
  spec.set_shard_count(1 + random.NextBelow(4));
  spec.set_shard_overlap(1 + seed / 2 % 4 * 0.5);
  spec.set_partition_vector_count(100 + random.NextBelow(400));
  spec.mutable_promise()->set_max_k(20);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  std::vector<uint64_t> sorted_ids = ids;
  std::ranges::sort(sorted_ids);
  ASSERT_EQ(ReadPrimaryIds(build.manifest), sorted_ids);

  const Matrix vectors = Canonicalize(metric, stored);
  const Matrix foreign_queries =
      Canonicalize(metric, MakeGaussianMatrix(kQueryCount, dimension, random.NextBits()));
  ASSERT_OK_AND_ASSIGN(const auto source, StoreIndexSource::Open(*store_, build.manifest));
  ASSERT_OK_AND_ASSIGN(const ProbeModel calibrated,
                       ProbeModel::FromProto(build.manifest.probe_model()));
  const ProbeModel exhaustive = ProbeModel::CreateFixed(10'000, 10'000);
  LocalSearcher searcher = source->CreateSearcher();
  const bool is_raw = build.manifest.codec().encoding() == kRawEncoding;
  double recall_sum = 0;
  for (size_t index = 0; index < kQueryCount; ++index) {
    // Any query and any k: a scan of all raw lists is exact.
    QuerySpec query{.vector = foreign_queries.row(index), .k = 1 + random.NextBelow(2 * row_count)};
    ASSERT_OK_AND_ASSIGN(LocalAnswer answer, searcher.Search(exhaustive, query));
    const double recall =
        Oracle(metric, vectors, ids, query.vector).CheckAnswer(answer, query.k, is_raw);
    if (is_raw || query.k >= row_count) {
      EXPECT_EQ(recall, 1);
    }
    // Queries like those of the calibration: the recall target holds.
    query = {.vector = vectors.row(random.NextBelow(row_count)), .k = 20};
    ASSERT_OK_AND_ASSIGN(answer, searcher.Search(calibrated, query));
    recall_sum += Oracle(metric, vectors, ids, query.vector).CheckAnswer(answer, query.k, is_raw);
  }
  // The target of 0.9, less three standard errors of the mean.
  EXPECT_GE(recall_sum / kQueryCount, 0.85);
}

}  // namespace
}  // namespace flashvec
