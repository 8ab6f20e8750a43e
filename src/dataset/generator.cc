#include "dataset/generator.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>
#include <vector>

#include <absl/strings/str_format.h>

#include "dataset/format_reader.h"
#include "util/hash.h"
#include "util/random.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// A topic is a Gaussian cloud around a center, spanned by kTopicRank directions of a shared pool.
// The centers of a category's topics are correlated. Lengths are relative to a center's, about 1.
constexpr size_t kCategoryCount = 16;
constexpr size_t kTopicCount = 512;
constexpr size_t kDirectionCount = 512;
constexpr size_t kTopicRank = 20;
constexpr float kCategoryWeight = 0.6F;
constexpr float kTopicWeight = 0.8F;
constexpr float kTopicRadius = 1.0F;
constexpr float kNoiseRadius = 0.15F;
// The topic of rank r has a share proportional to 1 / (r + kZipfOffset).
constexpr double kZipfOffset = 4;

// A query adds a second topic and an offset common to all queries, and has its own popularity.
constexpr float kSecondInterestWeight = 0.35F;
constexpr float kQueryOffsetWeight = 0.25F;
constexpr double kQueryPopularitySigma = 1.0;
constexpr double kQueryNormSigma = 0.5;
constexpr size_t kHardInterestCount = 6;

enum Stream : uint64_t { kModelStream, kDriftStream, kItemStream, kQueryStream };

// The standardized sum of four uniform values: close to normal, and much cheaper to draw.
float DrawBellValue(Random& random) {
  const uint64_t bits = random.NextBits();
  const auto sum = static_cast<int32_t>((bits & 0xffff) + (bits >> 16 & 0xffff) +
                                        (bits >> 32 & 0xffff) + (bits >> 48));
  return static_cast<float>(sum - 2 * 0xffff) * (std::numbers::sqrt3_v<float> / 0x10000);
}

void AddScaled(std::span<const float> vector, float weight, std::span<float> sum) {
  for (size_t i = 0; i < sum.size(); ++i) sum[i] += weight * vector[i];
}

void SetNorm(double norm, std::span<float> vector) {
  const double squared_norm = std::inner_product(vector.begin(), vector.end(), vector.begin(), 0.F);
  if (squared_norm == 0) vector[0] = 1;
  const auto scale = static_cast<float>(squared_norm == 0 ? norm : norm / std::sqrt(squared_norm));
  for (float& value : vector) value *= scale;
}

// Unit vectors whose variance falls 17-fold from the first component to the last.
Matrix DrawDirections(size_t count, size_t dimension, Random& random) {
  Matrix directions(count, dimension);
  for (size_t row = 0; row < count; ++row) {
    for (size_t i = 0; i < dimension; ++i) {
      const float variance = 1 / (1 + 16 * static_cast<float>(i) / static_cast<float>(dimension));
      directions.row(row)[i] = DrawBellValue(random) * std::sqrt(variance);
    }
    SetNorm(1, directions.row(row));
  }
  return directions;
}

size_t DrawIndex(std::span<const double> cumulative_weights, Random& random) {
  const double position = random.NextUniform() * cumulative_weights.back();
  return std::ranges::lower_bound(cumulative_weights, position) - cumulative_weights.begin();
}

// A product of plane rotations, enough of them to mix every component into every other.
class Rotation {
 public:
  Rotation(uint64_t seed, size_t dimension) {
    if (seed == 0) return;
    Random random(seed);
    std::vector<uint32_t> order(dimension);
    std::iota(order.begin(), order.end(), 0);
    for (size_t round = 0; round < 2 * static_cast<size_t>(std::bit_width(dimension)); ++round) {
      random.Shuffle(order);
      for (size_t i = 0; i + 1 < dimension; i += 2) {
        std::array<float, 2> direction = {DrawBellValue(random), DrawBellValue(random)};
        SetNorm(1, direction);
        planes_.push_back({order[i], order[i + 1], direction[0], direction[1]});
      }
    }
  }

  void RotateVector(std::span<float> vector) const {
    for (const Plane& plane : planes_) {
      const float first = vector[plane.first];
      const float second = vector[plane.second];
      vector[plane.first] = plane.cosine * first - plane.sine * second;
      vector[plane.second] = plane.sine * first + plane.cosine * second;
    }
  }

 private:
  struct Plane {
    uint32_t first;
    uint32_t second;
    float cosine;
    float sine;
  };

  std::vector<Plane> planes_;
};

absl::Status ValidateOption(std::string_view name, double value, double max_value) {
  if (value >= 0 && value <= max_value) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("%s is %g; expected 0 to %g", name, value, max_value));
}

}  // namespace

class EmbeddingGenerator::Model {
 public:
  explicit Model(const GeneratorOptions& options)
      : options_(options), rotation_(options.rotation_seed, options.dimension) {
    Random random(CombineHashes(options.seed, kModelStream));
    directions_ = DrawDirections(kDirectionCount, options.dimension, random);
    query_offset_ = DrawDirections(1, options.dimension, random);
    DrawCenters(random);
    DrawTopics(random);
  }

  Matrix GenerateRows(Stream stream, uint64_t first_row, size_t row_count) const {
    Matrix rows(row_count, options_.dimension);
    const uint64_t stream_seed = CombineHashes(options_.seed, stream);
    for (size_t i = 0; i < row_count; ++i) {
      Random random(CombineHashes(stream_seed, first_row + i));
      stream == kItemStream ? DrawItem(random, rows.row(i)) : DrawQuery(random, rows.row(i));
      rotation_.RotateVector(rows.row(i));
    }
    return rows;
  }

 private:
  struct Topic {
    std::array<uint16_t, kTopicRank> directions;
    std::array<float, kTopicRank> deviations;
  };

  void DrawCenters(Random& random) {
    const size_t dimension = options_.dimension;
    const Matrix categories = DrawDirections(kCategoryCount, dimension, random);
    const Matrix offsets = DrawDirections(kTopicCount, dimension, random);
    Random drift_random(CombineHashes(options_.seed, kDriftStream));
    const Matrix drift_directions = DrawDirections(kTopicCount, dimension, drift_random);
    centers_ = Matrix(kTopicCount, dimension);
    for (size_t topic = 0; topic < kTopicCount; ++topic) {
      const std::span<float> center = centers_.row(topic);
      AddScaled(categories.row(random.NextBelow(kCategoryCount)), kCategoryWeight, center);
      AddScaled(offsets.row(topic), kTopicWeight, center);
      AddScaled(drift_directions.row(topic), static_cast<float>(options_.drift) * kTopicRadius,
                center);
    }
  }

  void DrawTopics(Random& random) {
    topics_.resize(kTopicCount);
    double item_weight_sum = 0;
    double query_weight_sum = 0;
    for (size_t rank = 0; rank < kTopicCount; ++rank) {
      Topic& topic = topics_[rank];
      for (size_t i = 0; i < kTopicRank; ++i) {
        topic.directions[i] = random.NextBelow(kDirectionCount);
        topic.deviations[i] = 1 / std::sqrt(static_cast<float>(i + 4));
      }
      SetNorm(kTopicRadius * (0.7 + 0.6 * random.NextUniform()), topic.deviations);
      const double weight = 1 / (static_cast<double>(rank) + kZipfOffset);
      item_weight_sum += weight;
      query_weight_sum += weight * std::exp(kQueryPopularitySigma * DrawBellValue(random));
      cumulative_item_weights_.push_back(item_weight_sum);
      cumulative_query_weights_.push_back(query_weight_sum);
    }
  }

  void AddTopicSample(size_t topic_index, float weight, Random& random,
                      std::span<float> sum) const {
    const Topic& topic = topics_[topic_index];
    AddScaled(centers_.row(topic_index), weight, sum);
    for (size_t i = 0; i < kTopicRank; ++i) {
      AddScaled(directions_.row(topic.directions[i]),
                weight * topic.deviations[i] * DrawBellValue(random), sum);
    }
  }

  void DrawItem(Random& random, std::span<float> item) const {
    const float noise_deviation = kNoiseRadius / std::sqrt(static_cast<float>(item.size()));
    for (float& value : item) value = noise_deviation * DrawBellValue(random);
    AddTopicSample(DrawIndex(cumulative_item_weights_, random), 1, random, item);
    SetNorm(std::exp(options_.norm_sigma * DrawBellValue(random)), item);
  }

  void DrawQuery(Random& random, std::span<float> query) const {
    const auto add_interest = [&](double weight) {
      const size_t topic = DrawIndex(cumulative_query_weights_, random);
      AddTopicSample(topic, static_cast<float>(weight), random, query);
    };
    AddScaled(query_offset_.row(0), kQueryOffsetWeight, query);
    add_interest(1);
    add_interest(2 * kSecondInterestWeight * random.NextUniform());
    for (size_t i = 0; i < kHardInterestCount; ++i) add_interest(options_.query_hardness);
    SetNorm(std::exp(kQueryNormSigma * DrawBellValue(random)), query);
  }

  const GeneratorOptions options_;
  const Rotation rotation_;
  Matrix directions_;
  Matrix query_offset_;
  Matrix centers_;
  std::vector<Topic> topics_;
  std::vector<double> cumulative_item_weights_;
  std::vector<double> cumulative_query_weights_;
};

absl::StatusOr<EmbeddingGenerator> EmbeddingGenerator::Create(const GeneratorOptions& options) {
  RETURN_IF_ERROR(ValidateDimension(options.dimension));
  RETURN_IF_ERROR(ValidateOption("norm_sigma", options.norm_sigma, 4));
  RETURN_IF_ERROR(ValidateOption("drift", options.drift, 100));
  RETURN_IF_ERROR(ValidateOption("query_hardness", options.query_hardness, 1));
  return EmbeddingGenerator(std::make_shared<const Model>(options));
}

Matrix EmbeddingGenerator::GenerateItems(uint64_t first_row, size_t row_count) const {
  return model_->GenerateRows(kItemStream, first_row, row_count);
}

Matrix EmbeddingGenerator::GenerateQueries(uint64_t first_row, size_t row_count) const {
  return model_->GenerateRows(kQueryStream, first_row, row_count);
}

}  // namespace flashvec
