// What a query asks for, and the predicate that selects the rows of its answer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>

#include <absl/container/flat_hash_set.h>

namespace flashvec {

class CodeFilter;
class Eligibility;

// The writes since the build of a version.
struct WriteEffects {
  // An upper bound of the built rows that were deleted or replaced. `is_hidden` selects them, and
  // is needed only if the count is positive.
  size_t hidden_count = 0;
  std::function<bool(uint64_t)> is_hidden;
  // The live written rows. If positive, the plan has a QueryPlan::Step::kSearchWrittenRows.
  size_t written_count = 0;
  // Optional. Returns the key that an update has given to an attribute of a built row.
  std::function<std::optional<std::string_view>(uint32_t column_index, uint64_t id)>
      find_updated_key;
};

struct QuerySpec {
  std::span<const float> vector;  // Canonical.
  size_t k = 0;
  std::span<const uint64_t> exclude_ids;
  // The denylist. `is_denied` is needed only if `denied_count` is positive.
  size_t denied_count = 0;
  std::function<bool(uint64_t)> is_denied;
  // Optional. Selects one of several homes, which does not change the answer.
  std::function<bool(uint32_t)> is_shard_local;

  // For calibration. The id of a query that is an indexed vector, treated as absent from the index.
  std::optional<uint64_t> own_id;
  // For calibration. Reads exactly the lists of this k, so the answer may hold fewer than k ids.
  std::optional<size_t> fixed_probe_k;
  // For calibration, with `fixed_probe_k`. If positive, replaces the PrecisePoint.list_count.
  size_t fixed_precise_count = 0;
  // False only for calibration, which knows that its `exclude_ids` are not successive pages.
  bool may_exclude_pages = true;

  // Optional. Has at least one condition.
  const CodeFilter* filter = nullptr;
  // For calibration. If positive, replaces the predicted budget of the filter.
  uint32_t fixed_filter_budget = 0;

  WriteEffects writes;

  // The attributes that the scans return with their results, as indices into pb.Codec.attributes.
  std::span<const uint32_t> attribute_columns;
  // If not empty, the scans also return distance reductions; see distance_reduction.h.
  std::span<const float> request_vectors;
  // If positive, `k` is only a first estimate. The scans yield this many eligible results, and the
  // plan stops at QueryPlan::Step::kAwaitDepth after each batch.
  size_t candidate_count = 0;
  // With a `candidate_count`. The first batch has only this share of its lists.
  double first_list_share = 1;
  // Whether the results have errors even if calibration covers the query.
  bool needs_errors = false;
  // Optional. That of another query with the same removed ids, which saves indexing them again.
  const Eligibility* shared_eligibility = nullptr;
};

// Decides which scanned ids are *removed* from the answer. The plan depends on how many rows are
// removed and where, not on why. Rows that fail QuerySpec::filter are removed by the scan itself.
class Eligibility {
 public:
  // `query` must stay alive until the last call.
  void Reset(const QuerySpec& query) {
    query_ = &query;
    exclude_ids_.clear();
    exclude_ids_.insert(query.exclude_ids.begin(), query.exclude_ids.end());
  }

  const absl::flat_hash_set<uint64_t>& exclude_ids() const { return exclude_ids_; }

  // Without QuerySpec::own_id.
  size_t GetMaxRemovedCount() const {
    return exclude_ids_.size() + query_->denied_count + query_->writes.hidden_count;
  }

  // Each merge calls it at most once for an id, nearest first.
  bool RemovesId(uint64_t id) const { return ExcludesId(id) || HidesId(id); }
  // These remove a written row of `id` as well.
  bool ExcludesId(uint64_t id) const {
    return id == query_->own_id || exclude_ids_.contains(id) ||
           (query_->denied_count > 0 && query_->is_denied(id));
  }
  bool HidesId(uint64_t id) const {
    return query_->writes.hidden_count > 0 && query_->writes.is_hidden(id);
  }

 private:
  const QuerySpec* query_ = nullptr;
  absl::flat_hash_set<uint64_t> exclude_ids_;
};

}  // namespace flashvec
