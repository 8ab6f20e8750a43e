// Scores answers against the rows that were live at each one's revision.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/status/statusor.h>

#include "bench/load_summary.h"
#include "bench/request_shape.h"
#include "build/audit/request_recall.h"
#include "index/attributes/code_filter.h"
#include "writelog/write_record.h"

namespace flashvec {

struct LiveRecalls {
  std::vector<QueryRecall> recalls;
  // Over all scored queries of one vector and no cap: the exact neighbors that are written rows,
  // and those that were found.
  uint64_t written_neighbor_count = 0;
  uint64_t written_hit_count = 0;
};

// Holds every written row in memory. The rows of the base version are searched once, beforehand,
// because a compaction may delete them during a run. Not thread-safe.
class LiveRowScorer {
 public:
  // `schema` has the `group_by` attribute of `shape`, if there is one.
  LiveRowScorer(WriteSchema schema, CodeFilter filter, std::function<bool(uint64_t id)> is_denied,
                RequestShape shape = {});

  // In the order of their revisions.
  void ApplyWrite(const ProjectedWrite& write);

  // Whether a row of the base version may be in an answer, after the writes so far.
  bool IsBaseRowEligible(uint64_t id, std::string_view tuple) const;
  // `neighbors` are the `depth` nearest of those rows for each of `queries`, or all of them.
  void SetBaseNeighbors(MatrixView queries, GroundTruth neighbors, size_t depth);
  // For a cap or `k_per_vector`. Call it for every row of the base version, after SetBaseNeighbors.
  // `vector` is canonical.
  void AddBaseRow(uint64_t id, std::span<const float> vector, std::string_view tuple);

  // `answers` has one element for each request, whose vectors are consecutive queries. Omits an
  // answer whose exact neighbors are unknown: one from before SetBaseNeighbors, one that needs more
  // base rows than their depth, and under a filter, one after an update of a base row. `codec` is
  // that of the base version.
  LiveRecalls ScoreAnswers(std::span<const KeptAnswer> answers, const pb::Codec& codec,
                           size_t thread_count) const;

 private:
  // By id, each value with the revision from which it applies, in ascending order.
  template <typename Value>
  using ValueHistories =
      absl::flat_hash_map<uint64_t, absl::InlinedVector<std::pair<uint64_t, Value>, 1>>;

  // Live from `begin_revision` until before `end_revision`.
  struct WrittenRow {
    uint64_t begin_revision = 0;
    uint64_t end_revision = UINT64_MAX;
    bool is_eligible = false;
  };
  struct RowBlock {
    Matrix vectors;
    std::vector<uint64_t> ids;
    std::vector<WrittenRow> rows;
  };
  struct IdState {
    // The first upsert or delete, which removes the base row.
    uint64_t first_revision = 0;
    // Counts the rows of all blocks.
    std::optional<size_t> live_row_index;
  };

  // Returns the canonical vector of the ended row, if there was one.
  std::vector<float> EndLiveRow(IdState& state);
  void AppendRow(uint64_t id, std::span<const float> vector, IdState& state);
  bool IsEligible(uint64_t id, std::string_view base_tuple) const;
  GroundTruth SearchWrittenRows(std::span<const KeptAnswer> answers, size_t thread_count) const;
  bool IsWritten(uint64_t id, uint64_t revision) const;
  // See VectorNeighbors::distance_reductions. `query_index` is that of `neighbors`.
  std::vector<double> ComputeDistanceReductions(size_t query_index, uint64_t revision,
                                                std::span<const ExactNeighbor> neighbors) const;
  // Adds the base rows that are live at `revision` to the written `neighbors` of a query.
  VectorNeighbors AddBaseNeighbors(size_t query_index, uint64_t revision,
                                   std::vector<ExactNeighbor> neighbors) const;
  void ScoreAnswer(uint32_t query_index, const KeptAnswer& answer, const VectorNeighbors& vector,
                   LiveRecalls& result) const;
  void ScoreMergedAnswer(uint32_t request_index, const KeptAnswer& answer, const pb::Codec& codec,
                         std::span<VectorNeighbors> vectors, LiveRecalls& result) const;

  const WriteSchema schema_;
  const CodeFilter filter_;
  const std::function<bool(uint64_t id)> is_denied_;
  const RequestShape shape_;
  // The index of its `group_by` attribute, or the number of attributes.
  const size_t group_column_;

  uint64_t revision_ = 0;
  std::vector<RowBlock> blocks_;
  absl::flat_hash_map<uint64_t, IdState> id_states_;
  // Only under a filter: the last written key of each id and attribute index.
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, std::string> written_keys_;
  // For the written ids and those of `base_neighbors_`. Only a cap needs the first, and only
  // `k_per_vector` the second.
  ValueHistories<std::string> group_keys_;
  ValueHistories<std::vector<float>> canonical_vectors_;

  Matrix canonical_queries_;
  GroundTruth base_neighbors_;
  size_t base_depth_ = 0;
  // The revisions whose answers can be scored.
  uint64_t min_scored_revision_ = 0;
  uint64_t max_scored_revision_ = UINT64_MAX;
};

}  // namespace flashvec
