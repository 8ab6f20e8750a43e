#include "index/query/request_merge.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <queue>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "index/query/cap_misses.h"
#include "index/query/miss_estimate.h"
#include "index/scan/id_table.h"

namespace flashvec {

namespace {

// Yields the results of all vectors in (distance, id) order.
class ResultMerger {
 public:
  struct Entry {
    auto operator<=>(const Entry&) const = default;

    double distance = 0;
    uint64_t id = 0;
    VectorResults* vector = nullptr;
    // In the `results` of `vector`.
    size_t index = 0;
  };

  explicit ResultMerger(std::span<VectorResults> vectors) {
    for (VectorResults& vector : vectors) PushEntry(vector, 0);
  }

  bool empty() const { return heads_.empty(); }

  Entry PopEntry() {
    const Entry entry = heads_.top();
    heads_.pop();
    PushEntry(*entry.vector, entry.index + 1);
    return entry;
  }

 private:
  void PushEntry(VectorResults& vector, size_t index) {
    const MergedResult& results = *vector.results;
    if (index == results.ids.size()) return;
    heads_.emplace(results.distances[index] + vector.distance_offset, results.ids[index], &vector,
                   index);
  }

  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> heads_;
};

// Numbers the groups of ascending rows, and the rows of each group.
class GroupCounter {
 public:
  explicit GroupCounter(size_t expected_group_count) : groups_(expected_group_count) {}

  const std::vector<CappedRow>& rows() const { return rows_; }

  // Returns the number of earlier rows with `key`, or 0 if that is empty.
  size_t AddRow(const ResultMerger::Entry& entry, std::string_view key) {
    const std::vector<float>& errors = entry.vector->results->errors;
    Group own_group = {.index = static_cast<uint32_t>(rows_.size())};
    Group& group = key.empty() ? own_group : groups_.try_emplace(key, own_group).first->second;
    rows_.emplace_back(entry.distance, errors.empty() ? 0 : errors[entry.index], group.index,
                       group.row_count);
    return group.row_count++;
  }

 private:
  struct Group {
    uint32_t index = 0;
    uint32_t row_count = 0;
  };

  absl::flat_hash_map<std::string_view, Group> groups_;
  std::vector<CappedRow> rows_;
};

// Returns the distance reduction that `plan` has for each of `ids`, or 0.
std::vector<float> FindReductions(const QueryPlan& plan, const IdTable& ids) {
  std::vector<float> reductions(ids.size());
  std::vector<uint32_t> scan_counts(ids.size());
  for (const ShardTask& scan : plan.scans()) {
    ids.FindIds(
        scan.distance_reductions.size(), [&scan](size_t i) { return scan.result.ids[i]; },
        [&](size_t i, size_t index) {
          reductions[index] += (scan.distance_reductions[i] - reductions[index]) /
                               static_cast<float>(++scan_counts[index]);
        });
  }
  const auto& written_reductions = plan.written_task().results.distance_reductions;
  for (size_t i = 0; !written_reductions.empty() && i < ids.size(); ++i) {
    const auto entry = written_reductions.find(ids.ids()[i]);
    if (entry != written_reductions.end()) reductions[i] = entry->second;
  }
  return reductions;
}

}  // namespace

MergedResult SelectUnionRows(const QueryPlan& plan, size_t count) {
  const MergedResult& candidates = plan.candidates();
  IdTable ids;
  ids.Assign(std::span(candidates.ids).first(std::min(count, candidates.ids.size())));
  std::vector<std::pair<Neighbor, size_t>> rows;
  for (const float reduction : FindReductions(plan, ids)) {
    const size_t i = rows.size();
    rows.push_back({{candidates.distances[i] - reduction, candidates.ids[i]}, i});
  }
  std::ranges::sort(rows);
  MergedResult result;
  for (const auto& [row, index] : rows) {
    result.ids.push_back(row.id);
    result.distances.push_back(row.distance);
    if (!candidates.errors.empty()) result.errors.push_back(candidates.errors[index]);
  }
  return result;
}

void ReduceDistances(std::span<const VectorResults> vectors, const GroupCap& cap,
                     RequestAnswer& answer) {
  std::vector<Neighbor> rows;
  IdTable ids;
  for (const VectorResults& vector : vectors) {
    std::vector<size_t> indices = vector.answer_indices;
    indices.insert(indices.end(), vector.capped_indices.begin(), vector.capped_indices.end());
    std::vector<uint64_t> own_ids;
    own_ids.reserve(indices.size());
    for (const size_t index : indices) own_ids.push_back(vector.results->ids[index]);
    ids.Assign(own_ids);
    for (size_t i = 0; const float reduction : FindReductions(*vector.plan, ids)) {
      const float distance = vector.results->distances[indices[i]] - reduction;
      rows.push_back({static_cast<float>(distance + vector.distance_offset), own_ids[i++]});
    }
  }
  std::ranges::sort(rows);
  if (answer.capped_count > 0) {
    // Each group keeps its number of rows, so the answer keeps its size.
    absl::flat_hash_map<std::string_view, size_t> row_counts(answer.ids.size());
    size_t kept_count = 0;
    for (const Neighbor& row : rows) {
      const std::string_view key = cap.get_group_key(row.id);
      if (key.empty() || ++row_counts[key] <= cap.max_row_count) rows[kept_count++] = row;
    }
    rows.resize(kept_count);
  }
  std::ranges::transform(rows, answer.ids.begin(), &Neighbor::id);
  std::ranges::transform(rows, answer.distances.begin(), &Neighbor::distance);
}

void MergeVectorResults(std::span<VectorResults> vectors, size_t k, const GroupCap& cap,
                        RequestAnswer& answer) {
  for (VectorResults& vector : vectors) {
    vector.depth = vector.answer_count = 0;
    vector.answer_indices.clear();
    vector.capped_indices.clear();
  }
  answer.ids.clear();
  answer.distances.clear();
  answer.capped_count = 0;
  answer.radius = std::numeric_limits<double>::infinity();
  const bool has_cap = cap.max_row_count > 0;
  ResultMerger merger(vectors);
  absl::flat_hash_set<uint64_t> merged_ids(vectors.size() > 1 ? 2 * k : 0);
  const auto is_new = [&](uint64_t id) {
    return vectors.size() == 1 || merged_ids.insert(id).second;
  };
  const bool has_errors = std::ranges::any_of(
      vectors, [](const VectorResults& vector) { return !vector.results->errors.empty(); });
  std::vector<double> rank_sums(vectors.size());
  GroupCounter groups(has_cap ? k : 0);
  const auto add_row = [&](const ResultMerger::Entry& entry) {
    return groups.AddRow(entry, has_cap ? cap.get_group_key(entry.id) : "");
  };
  while (!merger.empty() && answer.ids.size() < k) {
    const ResultMerger::Entry entry = merger.PopEntry();
    ++entry.vector->depth;
    if (!is_new(entry.id)) continue;
    if ((has_cap || has_errors) && add_row(entry) >= (has_cap ? cap.max_row_count : 1)) {
      ++answer.capped_count;
      entry.vector->capped_indices.push_back(entry.index);
      continue;
    }
    ++entry.vector->answer_count;
    entry.vector->answer_indices.push_back(entry.index);
    rank_sums[entry.vector - vectors.data()] += static_cast<double>(entry.index) + 0.5;
    answer.ids.push_back(entry.id);
    answer.distances.push_back(static_cast<float>(entry.distance));
    if (answer.ids.size() == k) answer.radius = entry.distance;
  }
  SortTiedIds(answer.distances, answer.ids);
  for (size_t i = 0; VectorResults& vector : vectors) {
    const double area = std::max<double>(vector.answer_count * vector.depth, 1);
    vector.rank_factor = has_cap ? std::max(1.0, 2 * rank_sums[i++] / area) : 1;
  }

  const size_t depth = groups.rows().size();
  while (has_errors && !merger.empty() && groups.rows().size() < depth + GetWindowRadius(depth)) {
    const ResultMerger::Entry entry = merger.PopEntry();
    if (is_new(entry.id)) add_row(entry);
  }
  answer.cap_miss_rate = has_cap ? EstimateCapMissRate(groups.rows(), depth, cap.max_row_count) : 0;
  MergedResult sample;
  for (const CappedRow& row : groups.rows()) {
    sample.distances.push_back(static_cast<float>(row.distance - groups.rows().front().distance));
    sample.errors.push_back(std::max(row.error, std::numeric_limits<float>::min()));
  }
  answer.code_miss_rate = EstimateCodeMissRate(sample, depth);
}

}  // namespace flashvec
