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

}  // namespace

LiveRowScorer::LiveRowScorer(WriteSchema schema, CodeFilter filter,
                             std::function<bool(uint64_t id)> is_denied)
    : schema_(std::move(schema)), filter_(std::move(filter)), is_denied_(std::move(is_denied)) {}

void LiveRowScorer::ApplyWrite(const ProjectedWrite& write) {
  revision_ = write.revision;
  std::string_view tuples = write.tuples;
  const MatrixView vectors(write.vectors.data(), write.ids.size(), schema_.dimension);
  for (size_t row = 0; row < write.ids.size(); ++row) {
    const uint64_t id = write.ids[row];
    for (const uint32_t column : write.columns) {
      if (!filter_.conditions().empty()) written_keys_[{id, column}] = ConsumeKey(tuples);
    }
    if (write.kind != pb::WRITE_KIND_UPDATE) {
      IdState& state = id_states_.try_emplace(id, IdState{revision_}).first->second;
      EndLiveRow(state);
      if (write.kind == pb::WRITE_KIND_DELETE) continue;
      std::vector<float> vector(vectors.row(row).begin(), vectors.row(row).end());
      CHECK_OK(CanonicalizeVector(schema_.metric, vector));
      AppendRow(id, vector, state);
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
}

GroundTruth LiveRowScorer::SearchWrittenRows(std::span<const KeptAnswer> answers,
                                             size_t thread_count) const {
  std::vector<ExactSearch> searches;
  searches.reserve(answers.size());
  for (size_t query = 0; query < answers.size(); ++query) {
    searches.emplace_back(schema_.metric, canonical_queries_.view().SliceRows(query, 1),
                          std::max(answers[query].k, 1U), kMaxTieCount);
  }
  const auto search_block = [&](const RowBlock& block, size_t query) {
    const auto is_live = [revision = answers[query].revision](const WrittenRow& row) {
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
      for (size_t query = first_query; query < answers.size(); query += thread_count) {
        if (block.rows[0].begin_revision <= answers[query].revision) search_block(block, query);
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
  for (uint32_t query = 0; query < answers.size(); ++query) {
    const KeptAnswer& answer = answers[query];
    if (answer.k == 0 || answer.revision < min_scored_revision_ ||
        answer.revision > max_scored_revision_) {
      continue;
    }
    SubtractOriginDistance(codec, canonical_queries_.row(query), written_neighbors[query]);
    ScoreAnswer(query, answer, std::move(written_neighbors[query]), result);
  }
  return result;
}

void LiveRowScorer::ScoreAnswer(uint32_t query_index, const KeptAnswer& answer,
                                std::vector<ExactNeighbor> neighbors, LiveRecalls& result) const {
  const auto is_written = [&](const ExactNeighbor& neighbor) {
    const auto state = id_states_.find(neighbor.id);
    return state != id_states_.end() && state->second.first_revision <= answer.revision;
  };
  const std::vector<ExactNeighbor>& base_neighbors = base_neighbors_[query_index];
  std::ranges::remove_copy_if(base_neighbors, std::back_inserter(neighbors), is_written);
  std::ranges::sort(neighbors);
  const bool is_truncated = base_neighbors.size() >= base_depth_;
  if (is_truncated &&
      (neighbors.size() < answer.k || base_neighbors.back() < neighbors[answer.k - 1])) {
    return;
  }
  result.recalls.push_back(
      {query_index, answer.k, RecallScorer(neighbors).ComputeRecall(answer.ids, answer.k)});

  // An answer may replace a neighbor that ties with the first one after k.
  size_t required_count = neighbors.size();
  if (required_count > answer.k) {
    required_count = RecallScorer(neighbors).FindTieGroup(answer.k + 1).begin;
  }
  const absl::flat_hash_set<uint64_t> answer_ids(answer.ids.begin(), answer.ids.end());
  for (const ExactNeighbor& neighbor : std::span(neighbors).first(required_count)) {
    if (!is_written(neighbor)) continue;
    ++result.written_neighbor_count;
    result.written_hit_count += answer_ids.contains(neighbor.id);
  }
}

}  // namespace flashvec
