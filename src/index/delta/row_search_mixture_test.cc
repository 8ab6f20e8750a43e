// The recall of RowSearch among rows whose cells differ in shape, size and relevance.
#include <algorithm>
#include <cmath>
#include <tuple>
#include <vector>

#include <gmock/gmock.h>

#include "index/delta/row_search.h"
#include "util/random.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 32;
constexpr size_t kRowCount = 40'000;
constexpr size_t kQueryCount = 150;
constexpr double kRecallTarget = 0.9;

// One kind of row: a Gaussian in a range of the dimensions.
struct Component {
  double weight = 1;
  size_t first_dimension = 0;
  size_t dimension_count = kDimension;
  float scale = 1;
  // The standard deviation of the mean's components.
  float offset = 0;
  // Dimension i has the standard deviation `scale` / (1 + i * `decay`).
  float decay = 0;
  // Of the logarithm of a row's norm.
  float norm_deviation = 0;
  // The consecutive rows that differ only by `variant_noise` times `scale`.
  size_t variant_count = 1;
  float variant_noise = 0.01F;
};
// The queries are like the first component.
using Mixture = std::vector<Component>;

Mixture DrawMixture(uint64_t seed) {
  Random random(seed);
  const auto choose = [&random](std::initializer_list<float> values) {
    return values.begin()[random.NextBelow(values.size())];
  };
  Mixture mixture(2 + random.NextBelow(4));
  for (Component& component : mixture) {
    component = {.weight = choose({1, 4, 16}),
                 .first_dimension = random.NextBelow(kDimension),
                 .dimension_count = kDimension >> random.NextBelow(4),
                 .scale = choose({0.01F, 0.5F, 0.7F, 1, 1, 1.5F}),
                 .offset = choose({0.01F, 0.01F, 0.3F, 1}),
                 .decay = choose({0, 0, 0.3F}),
                 .norm_deviation = choose({0, 0, 0.3F, 1.5F}),
                 .variant_count = static_cast<size_t>(choose({1, 1, 1, 10, 200})),
                 .variant_noise = choose({0, 0.01F, 0.2F})};
  }
  return mixture;
}

Mixture GetMixture(size_t number) {
  const std::vector<Mixture> mixtures = {
      // Two kinds in orthogonal subspaces, of which the irrelevant one ranks early.
      {{.dimension_count = 16}, {.first_dimension = 16, .dimension_count = 16, .scale = 0.7F}},
      {{.dimension_count = 16},
       {.weight = 4, .first_dimension = 16, .dimension_count = 16, .scale = 1.5F}},
      // Placeholders, and their near duplicates.
      {{}, {.scale = 0, .offset = 0.01F}},
      {{}, {.scale = 0.01F, .offset = 0.1F}},
      {{.variant_count = 20}},
      {{.decay = 0.3F, .norm_deviation = 1.5F}, {.first_dimension = 16, .decay = 0.3F}}};
  return number < mixtures.size() ? mixtures[number] : DrawMixture(number);
}

void AppendVariants(const Component& component, size_t component_index, Random& random,
                    Matrix& vectors) {
  Random mean_random(component_index);
  std::vector<float> vector(kDimension);
  const float norm = component.scale * std::exp(component.norm_deviation * random.NextGaussian());
  for (size_t i = 0; i < kDimension; ++i) {
    const float deviation = i < component.dimension_count ? 1 / (1 + i * component.decay) : 0.01F;
    vector[(component.first_dimension + i) % kDimension] =
        component.offset * mean_random.NextGaussian() + norm * deviation * random.NextGaussian();
  }
  for (size_t i = 0; i < component.variant_count; ++i) {
    vectors.AppendRow(vector);
    for (float& value : vectors.row(vectors.row_count() - 1)) {
      value += i == 0 ? 0 : component.variant_noise * norm * random.NextGaussian();
    }
  }
}

Matrix DrawVectors(Metric metric, const Mixture& mixture, size_t row_count, uint64_t seed) {
  Random random(seed);
  const auto get_rate = [](const Component& kind) { return kind.weight / kind.variant_count; };
  double total_rate = 0;
  for (const Component& component : mixture) total_rate += get_rate(component);
  Matrix vectors(0, kDimension);
  while (vectors.row_count() < row_count) {
    double value = total_rate * random.NextUniform();
    size_t index = 0;
    while (index + 1 < mixture.size() && value >= get_rate(mixture[index])) {
      value -= get_rate(mixture[index++]);
    }
    AppendVariants(mixture[index], index, random, vectors);
  }
  vectors.ResizeRows(row_count);
  for (size_t i = 0; i < row_count; ++i) {
    EXPECT_TRUE(CanonicalizeVector(metric, vectors.row(i)).ok());
  }
  return vectors;
}

// Counts the rows at the last distance as one, so that duplicates cannot hide other misses.
struct RecallCounter {
  void AddAnswer(std::span<const float> exact_distances, const std::vector<Neighbor>& results) {
    const float last = exact_distances.back();
    expected_count += std::ranges::lower_bound(exact_distances, last) - exact_distances.begin() + 1;
    hit_count += std::ranges::count_if(results, [&](Neighbor row) { return row.distance < last; });
    hit_count += std::ranges::any_of(results, [&](Neighbor row) { return row.distance == last; });
  }

  double hit_count = 0;
  double expected_count = 0;
};

// Returns the recall of each of its requests.
std::vector<double> MeasureRecalls(Metric metric, const Mixture& mixture) {
  Component query_kind = mixture.front();
  query_kind.variant_count = 1;
  const Matrix vectors = DrawVectors(metric, mixture, kRowCount, /*seed=*/1);
  const Matrix queries = DrawVectors(metric, {query_kind}, kQueryCount, /*seed=*/2);
  RowIndex index(GetPairFunction(metric), kDimension);
  for (uint64_t id = 0; id < kRowCount; ++id) {
    index.InsertRow(id, vectors.row(id), /*tuple=*/"", /*revision=*/1);
  }
  const RowSnapshot snapshot = index.TakeSnapshot();

  // The depth of the expected rows, and k. If that is larger, `max_distance` ends the answer.
  constexpr std::pair<size_t, size_t> kRequests[] = {
      {1, 1}, {1, 1000}, {2, 2}, {5, 5}, {10, 10}, {10, 1000}, {200, 200}, {1000, 1000}};
  RecallCounter counters[std::size(kRequests)];
  std::vector<float> distances(kRowCount);
  RowSearch search;
  for (size_t i = 0; i < kQueryCount; ++i) {
    for (size_t id = 0; id < kRowCount; ++id) {
      distances[id] = (metric == kCosine ? 0.5F : 1) *
                      ScorePair(GetPairFunction(metric), queries.row(i), vectors.row(id));
    }
    std::ranges::nth_element(distances, distances.begin() + 1000);
    std::sort(distances.begin(), distances.begin() + 1000);
    for (RecallCounter* counter = counters; const auto& [depth, k] : kRequests) {
      const float max_distance = depth < k ? distances[depth - 1] : HUGE_VALF;
      search.Start(snapshot,
                   {metric, queries.row(i), /*revision=*/1, k, max_distance, kRecallTarget});
      while (!search.IsDone()) search.ScanNextCells();
      std::vector<Neighbor> results;
      search.AppendResults(results);
      counter++->AddAnswer(std::span(distances).first(depth), results);
    }
  }
  std::vector<double> recalls;
  for (const auto [hit_count, expected_count] : counters) {
    recalls.push_back(hit_count / expected_count);
  }
  return recalls;
}

// Nearly all queries need one row, whose cell has rows of another kind.
TEST(RowSearchRareKindTest, FindsAFrequentNeighborInACellOfAnotherKind) {
  EXPECT_THAT(MeasureRecalls(kInnerProduct, GetMixture(/*number=*/76)),
              testing::Each(testing::Ge(kRecallTarget)));
}

// The code of that row has a large error in the direction of all queries.
TEST(RowSearchRareKindTest, FindsTheOnlyRowWithinTheDistanceLimit) {
  for (const size_t number : {14, 154, 167}) {
    EXPECT_THAT(MeasureRecalls(kInnerProduct, GetMixture(number)),
                testing::Each(testing::Ge(kRecallTarget)))
        << "mixture " << number;
  }
}

// An expected failure. The cell of a row that many queries need ranks after half of all cells.
TEST(RowSearchKnownIssueTest, StillMissesAFrequentNeighborInALateCell) {
  EXPECT_THAT(MeasureRecalls(kInnerProduct, GetMixture(/*number=*/424)),
              testing::Contains(testing::Lt(kRecallTarget)));
}

// The queries mostly weight the dimensions that only the rare rows use. Those have ordinary norms.
TEST(RowSearchRareKindTest, ReachesTheTargetAtAnyDepth) {
  for (const double weight : {0.0005, 0.002}) {
    const Mixture mixture = {{.weight = 0, .first_dimension = 24, .decay = 0.5F},
                             {.dimension_count = 24},
                             {.weight = weight}};
    EXPECT_THAT(MeasureRecalls(kInnerProduct, mixture), testing::Each(testing::Ge(kRecallTarget)))
        << "weight " << weight;
  }
}

using RowSearchMixtureTest = testing::TestWithParam<std::tuple<Metric, size_t>>;

TEST_P(RowSearchMixtureTest, ReachesTheTargetAtAnyDepth) {
  const auto [metric, mixture_number] = GetParam();
  EXPECT_THAT(MeasureRecalls(metric, GetMixture(mixture_number)),
              testing::Each(testing::Ge(kRecallTarget)));
}

INSTANTIATE_TEST_SUITE_P(All, RowSearchMixtureTest,
                         testing::Combine(testing::Values(kL2, kInnerProduct, kCosine),
                                          testing::Range<size_t>(0, 12)));

}  // namespace
}  // namespace flashvec
