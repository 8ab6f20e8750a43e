#include "bench/live_row_scorer.h"

#include <algorithm>
#include <utility>

#include <absl/container/flat_hash_set.h>
#include <absl/log/check.h>

#include "index/attributes/attribute_tuple.h"
#include "index/encoding/distance_resolution.h"
#include "index/kernels/exact_search.h"
#include "index/query/recall_scorer.h"
#include "util/parallel.h"

namespace flashvec {
namespace {

// A block stays in the CPU's cache while all queries of a thread scan it.
constexpr size_t kBlockRowCount = 1024;

// `history` is an element of ValueHistories that has a value at `revision`.
const auto& FindValue(const auto& history, uint64_t revision) {
  auto entry = history.begin();
  while (entry + 1 != history.end() && entry[1].first <= revision) ++entry;
  return entry->second;
}

}  // namespace

LiveRowScorer::LiveRowScorer(WriteSchema schema, CodeFilter filter,
                             std::function<bool(uint64_t id)> is_denied, RequestShape shape)
    : schema_(std::move(schema)),
      filter_(std::move(filter)),
      is_denied_(std::move(is_denied)),
      shape_(std::move(shape)),
      group_column_(
          std::ranges::find(schema_.attributes, shape_.group_by, &WriteSchema::Attribute::name) -
          schema_.attributes.begin()) {}

void LiveRowScorer::ApplyWrite(const ProjectedWrite& write) {
  revision_ = write.revision;
  std::string_view tuples = write.tuples;
  const MatrixView vectors(write.vectors.data(), write.ids.size(), schema_.dimension);
  for (size_t row = 0; row < write.ids.size(); ++row) {
    const uint64_t id = write.ids[row];
    for (const uint32_t column : write.columns) {
      const std::string_view key = ConsumeKey(tuples);
      if (!filter_.conditions().empty()) written_keys_[{id, column}] = key;
      if (column == group_column_) group_keys_[id].emplace_back(revision_, key);
    }
    if (write.kind != pb::WRITE_KIND_UPDATE) {
      IdState& state = id_states_.try_emplace(id, IdState{revision_}).first->second;
      EndLiveRow(state);
      if (write.kind == pb::WRITE_KIND_DELETE) continue;
      std::vector<float> vector(vectors.row(row).begin(), vectors.row(row).end());
      CHECK_OK(CanonicalizeVector(schema_.metric, vector));
      AppendRow(id, vector, state);
      if (shape_.k_per_vector > 0) canonical_vectors_[id].emplace_back(revision_, vector);
    } else if (!filter_.conditions().empty()) {
      const auto state = id_states_.find(id);
      if (state == id_states_.end()) {
        max_scored_revision_ = std::min(max_scored_revision_, revision_ - 1);
      } else if (state->second.live_row_index) {
        AppendRow(id, EndLiveRow(state->second), state->second);
      }
    }
  }
}

std::vector<float> LiveRowScorer::EndLiveRow(IdState& state) {
  const std::optional<size_t> index = std::exchange(state.live_row_index, std::nullopt);
  if (!index) return {};
  RowBlock& block = blocks_[*index / kBlockRowCount];
  block.rows[*index % kBlockRowCount].end_revision = revision_;
  const std::span<const float> vector = block.vectors.row(*index % kBlockRowCount);
  return {vector.begin(), vector.end()};
}

void LiveRowScorer::AppendRow(uint64_t id, std::span<const float> vector, IdState& state) {
  if (blocks_.empty() || blocks_.back().ids.size() == kBlockRowCount) {
    blocks_.push_back({.vectors = Matrix(0, schema_.dimension)});
  }
  RowBlock& block = blocks_.back();
  state.live_row_index = (blocks_.size() - 1) * kBlockRowCount + block.ids.size();
  block.vectors.AppendRow(vector);
  block.ids.push_back(id);
  block.rows.push_back({.begin_revision = revision_, .is_eligible = IsEligible(id, "")});
}

bool LiveRowScorer::IsEligible(uint64_t id, std::string_view base_tuple) const {
  if (is_denied_(id)) return false;
  if (filter_.conditions().empty()) return filter_.MatchesKeys({});
  std::vector<std::string_view> keys(schema_.attributes.size());
  for (uint32_t column = 0; column < keys.size(); ++column) {
    if (!base_tuple.empty()) keys[column] = ConsumeKey(base_tuple);
    const auto written_key = written_keys_.find({id, column});
    if (written_key != written_keys_.end()) keys[column] = written_key->second;
  }
  return filter_.MatchesKeys(keys);
}

bool LiveRowScorer::IsBaseRowEligible(uint64_t id, std::string_view tuple) const {
  return !id_states_.contains(id) && IsEligible(id, tuple);
}

void LiveRowScorer::SetBaseNeighbors(MatrixView queries, GroundTruth neighbors, size_t depth) {
  canonical_queries_ = Matrix(queries);
  for (size_t row = 0; row < queries.row_count(); ++row) {
    CHECK_OK(CanonicalizeVector(schema_.metric, canonical_queries_.row(row)));
  }
  base_neighbors_ = std::move(neighbors);
  base_depth_ = depth;
  min_scored_revision_ = revision_;
  max_scored_revision_ = UINT64_MAX;
  for (const std::vector<ExactNeighbor>& row : base_neighbors_) {
    for (const ExactNeighbor& neighbor : row) {
      if (shape_.max_per_group > 0) group_keys_.try_emplace(neighbor.id);
      if (shape_.k_per_vector > 0) canonical_vectors_.try_emplace(neighbor.id);
    }
  }
}

void LiveRowScorer::AddBaseRow(uint64_t id, std::span<const float> vector, std::string_view tuple) {
  const auto vectors = canonical_vectors_.find(id);
  if (vectors != canonical_vectors_.end() && vectors->second.empty()) {
    vectors->second.emplace_back(0, std::vector(vector.begin(), vector.end()));
  }
  const auto keys = group_keys_.find(id);
  if (keys == group_keys_.end() || !keys->second.empty()) return;
  for (size_t column = 0; column < group_column_; ++column) ConsumeKey(tuple);
  keys->second.emplace_back(0, ConsumeKey(tuple));
}

std::vector<double> LiveRowScorer::ComputeDistanceReductions(
    size_t query_index, uint64_t revision, std::span<const ExactNeighbor> neighbors) const {
  const size_t own_index = query_index % shape_.vector_count;
  std::vector<double> distances(shape_.vector_count);
  std::vector<double> reductions;
  for (const ExactNeighbor& neighbor : neighbors) {
    const std::vector<float>& row = FindValue(canonical_vectors_.at(neighbor.id), revision);
    for (size_t i = 0; i < distances.size(); ++i) {
      distances[i] =
          ComputeDistance(schema_.metric, canonical_queries_.row(query_index - own_index + i), row);
    }
    reductions.push_back(distances[own_index] - std::ranges::min(distances));
  }
  return reductions;
}

GroundTruth LiveRowScorer::SearchWrittenRows(std::span<const KeptAnswer> answers,
                                             size_t thread_count) const {
  std::vector<ExactSearch> searches;
  const size_t query_count = answers.size() * shape_.vector_count;
  const auto get_answer = [&](size_t query) -> auto& {
    return answers[query / shape_.vector_count];
  };
  searches.reserve(query_count);
  for (size_t query = 0; query < query_count; ++query) {
    searches.emplace_back(schema_.metric, canonical_queries_.view().SliceRows(query, 1),
                          shape_.MergesResults() ? base_depth_ : std::max(get_answer(query).k, 1U),
                          kMaxTieCount);
  }
  const auto search_block = [&](const RowBlock& block, size_t query) {
    const auto is_live = [revision = get_answer(query).revision](const WrittenRow& row) {
      return row.is_eligible && row.begin_revision <= revision && revision < row.end_revision;
    };
    for (auto end = block.rows.begin(); end != block.rows.end();) {
      const auto begin = std::find_if(end, block.rows.end(), is_live);
      end = std::find_if_not(begin, block.rows.end(), is_live);
      const size_t first_row = begin - block.rows.begin();
      if (begin == end) break;
      searches[query].AddVectors(block.vectors.view().SliceRows(first_row, end - begin),
                                 std::span(block.ids).subspan(first_row, end - begin));
    }
  };
  RunInParallel(thread_count, thread_count, [&](size_t first_query) {
    for (const RowBlock& block : blocks_) {
      for (size_t query = first_query; query < query_count; query += thread_count) {
        if (block.rows[0].begin_revision <= get_answer(query).revision) search_block(block, query);
      }
    }
  });
  GroundTruth neighbors;
  for (ExactSearch& search : searches) {
    neighbors.push_back(std::move(std::move(search).Finish()[0]));
  }
  return neighbors;
}

LiveRecalls LiveRowScorer::ScoreAnswers(std::span<const KeptAnswer> answers, const pb::Codec& codec,
                                        size_t thread_count) const {
  GroundTruth written_neighbors = SearchWrittenRows(answers, thread_count);
  LiveRecalls result;
  for (uint32_t index = 0; index < answers.size(); ++index) {
    const KeptAnswer& answer = answers[index];
    if (answer.k == 0 || answer.revision < min_scored_revision_ ||
        answer.revision > max_scored_revision_) {
      continue;
    }
    std::vector<VectorNeighbors> vectors;
    for (size_t query = size_t{index} * shape_.vector_count; vectors.size() < shape_.vector_count;
         ++query) {
      SubtractOriginDistance(codec, canonical_queries_.row(query), written_neighbors[query]);
      vectors.push_back(
          AddBaseNeighbors(query, answer.revision, std::move(written_neighbors[query])));
    }
    if (shape_.MergesResults()) {
      ScoreMergedAnswer(index, answer, codec, vectors, result);
    } else {
      ScoreAnswer(index, answer, vectors.front(), result);
    }
  }
  return result;
}

bool LiveRowScorer::IsWritten(uint64_t id, uint64_t revision) const {
  const auto state = id_states_.find(id);
  return state != id_states_.end() && state->second.first_revision <= revision;
}

VectorNeighbors LiveRowScorer::AddBaseNeighbors(size_t query_index, uint64_t revision,
                                                std::vector<ExactNeighbor> neighbors) const {
  const auto get_known_distance = [this](const std::vector<ExactNeighbor>& nearest) {
    return nearest.size() >= base_depth_ ? nearest.back().distance : HUGE_VAL;
  };
  const std::vector<ExactNeighbor>& base_neighbors = base_neighbors_[query_index];
  const double known_distance =
      std::min(get_known_distance(neighbors), get_known_distance(base_neighbors));
  std::ranges::remove_copy_if(
      base_neighbors, std::back_inserter(neighbors),
      [&](const ExactNeighbor& row) { return IsWritten(row.id, revision); });
  std::ranges::sort(neighbors);
  return {std::move(neighbors), known_distance};
}

void LiveRowScorer::ScoreMergedAnswer(uint32_t request_index, const KeptAnswer& answer,
                                      const pb::Codec& codec, std::span<VectorNeighbors> vectors,
                                      LiveRecalls& result) const {
  // Each vector's distances lack its own distance to the origin. Only their differences are added
  // again, which keeps the ties narrow.
  std::vector<ExactNeighbor> origins(vectors.size());
  for (size_t i = 0; i < vectors.size(); ++i) {
    SubtractOriginDistance(codec, canonical_queries_.row(request_index * vectors.size() + i),
                           {&origins[i], 1});
  }
  const double max_distance = std::ranges::max(origins).distance;
  for (size_t i = 0; i < vectors.size(); ++i) {
    const double offset = max_distance - origins[i].distance;
    for (ExactNeighbor& neighbor : vectors[i].neighbors) neighbor.distance += offset;
    vectors[i].known_distance += offset;
    if (shape_.k_per_vector == 0) continue;
    vectors[i].distance_reductions = ComputeDistanceReductions(
        request_index * vectors.size() + i, answer.revision, vectors[i].neighbors);
  }
  const auto get_group_key = [&](uint64_t id) -> std::string_view {
    return FindValue(group_keys_.at(id), answer.revision);
  };
  if (const auto recall = ComputeRequestRecall({shape_.k_per_vector, shape_.max_per_group},
                                               answer.k, vectors, get_group_key, answer.ids)) {
    result.recalls.push_back({request_index, answer.k, *recall});
  }
}

void LiveRowScorer::ScoreAnswer(uint32_t query_index, const KeptAnswer& answer,
                                const VectorNeighbors& vector, LiveRecalls& result) const {
  const std::vector<ExactNeighbor>& neighbors = vector.neighbors;
  const double radius = neighbors.size() < answer.k ? HUGE_VAL : neighbors[answer.k - 1].distance;
  if (radius > vector.known_distance) return;
  result.recalls.push_back(
      {query_index, answer.k, RecallScorer(neighbors).ComputeRecall(answer.ids, answer.k)});

  // An answer may replace a neighbor that ties with the first one after k.
  size_t required_count = neighbors.size();
  if (required_count > answer.k) {
    required_count = RecallScorer(neighbors).FindTieGroup(answer.k + 1).begin;
  }
  const absl::flat_hash_set<uint64_t> answer_ids(answer.ids.begin(), answer.ids.end());
  for (const ExactNeighbor& neighbor : std::span(neighbors).first(required_count)) {
    if (!IsWritten(neighbor.id, answer.revision)) continue;
    ++result.written_neighbor_count;
    result.written_hit_count += answer_ids.contains(neighbor.id);
  }
}

}  // namespace flashvec
