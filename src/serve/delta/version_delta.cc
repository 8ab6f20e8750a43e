#include "serve/delta/version_delta.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include <absl/log/check.h>
#include <absl/strings/str_format.h>

#include "index/attributes/attribute_tuple.h"
#include "index/id_index/row_record.h"
#include "util/low_priority.h"

namespace flashvec {
namespace {

// Removes the entries whose successor is from `time` or earlier, and frees them without the lock.
template <typename Entry>
void RemoveReplacedEntries(TimePoint time, std::mutex& mutex, std::deque<Entry>& entries) {
  for (Entry removed;; removed = {}) {
    const std::lock_guard lock(mutex);
    if (entries.size() < 2 || entries[1].time > time) return;
    removed = std::move(entries.front());
    entries.pop_front();
  }
}

}  // namespace

std::vector<uint64_t> DeltaSnapshot::SelectHiddenIds(std::span<const uint64_t> ids) const {
  std::vector<ConcurrentIdMap::Match> matches;
  id_states->FindValues(ids, matches);
  std::vector<uint64_t> hidden_ids;
  hidden_ids.reserve(matches.size());
  for (const auto [index, state] : matches) {
    if (state / 2 <= hidden_count) hidden_ids.push_back(ids[index]);
  }
  return hidden_ids;
}

bool DeltaSnapshot::IsHidden(uint64_t id) const {
  const uint32_t state = id_states->FindValue(id);
  return state != 0 && state / 2 <= hidden_count;
}

std::string DeltaSnapshot::ApplyUpdates(uint64_t id, std::string_view tuple,
                                        uint64_t after_revision, uint64_t last_revision) const {
  std::string updated_tuple;
  for (const ColumnUpdates& column : updates) {
    const std::string_view key = ConsumeKey(tuple);
    const RecordHandle update = column.IsEmpty() ? 0 : column.latest_updates().FindValue(id);
    CHECK_OK(AppendKey(column.FindKey(update, after_revision, last_revision).value_or(key),
                       updated_tuple));
  }
  return updated_tuple;
}

std::string DeltaSnapshot::EncodeWrittenRow(const Codec& codec, const RowSnapshot& rows,
                                            uint64_t id, uint64_t last_revision) const {
  const WrittenRow* row = rows.FindRow(id, last_revision);
  if (row == nullptr) return {};
  std::vector<float> vector(codec.ToProto().center().begin(), codec.ToProto().center().end());
  vector.resize(codec.dimension());
  for (size_t i = 0; i < vector.size(); ++i) vector[i] += row->scale * row->GetVector()[i];
  return EncodeRowRecord(id, vector, ComponentType::kFloat32,
                         ApplyUpdates(id, row->GetTuple(), row->revision, last_revision));
}

VersionDelta::VersionDelta(Codec codec, uint64_t base_revision, uint32_t shard_count,
                           std::span<const uint32_t> local_shards,
                           std::span<const uint32_t> empty_shards, bool has_only_shard_rows)
    : codec_(std::move(codec)),
      shard_count_(shard_count),
      has_only_shard_rows_(has_only_shard_rows),
      is_shard_empty_(shard_count),
      state_{.revision = base_revision, .has_sharded_rows = std::vector<bool>(shard_count)},
      common_row_room_(shard_count > 1 ? kCommonRowCount : 0),
      updates_(codec_.ToProto().attributes_size()),
      common_rows_(GetPairFunction(codec_.metric()), codec_.dimension(),
                   codec_.ToProto().attributes()) {
  for (const pb::AttributeColumn& column : codec_.ToProto().attributes()) {
    group_counters_.emplace_back(column);
  }
  for (const uint32_t number : empty_shards) is_shard_empty_[number] = true;
  for (const uint32_t number : local_shards) {
    Shard shard{.rows = {GetPairFunction(codec_.metric()), codec_.dimension(),
                         codec_.ToProto().attributes()}};
    shard.history.push_back({.rows = shard.rows.TakeSnapshot()});
    shards_.emplace(number, std::move(shard));
  }
  Publish();
}

void VersionDelta::ApplyWrite(ProjectedWrite write, TimePoint now,
                              TimePoint low_priority_deadline) {
  state_.revision = write.revision;
  for (std::string_view tuples = write.tuples; !tuples.empty() && !has_only_shard_rows_;) {
    for (const uint32_t column : write.columns) {
      group_counters_[column].AddWrittenKey(ConsumeKey(tuples));
    }
  }
  if (write.kind == pb::WRITE_KIND_UPSERT) {
    ApplyUpsert(write, low_priority_deadline);
  } else if (write.kind == pb::WRITE_KIND_UPDATE) {
    ApplyUpdate(write, low_priority_deadline);
  } else {
    RunStepsAtLowPriority(write.ids.size(), low_priority_deadline,
                          [&](size_t row) { HideId(write.ids[row], /*gets_new_row=*/false); });
  }
  for (auto& [number, shard] : shards_) {
    if (!std::exchange(shard.is_changed, false)) continue;
    PastRows past{write.revision, now, shard.rows.TakeSnapshot()};
    const std::lock_guard lock(mutex_);
    shard.history.push_back(std::move(past));
  }
  if (state_.hidden_count == hidden_counts_.rbegin()->second) return;
  const std::lock_guard lock(mutex_);
  hidden_counts_[write.revision] = state_.hidden_count;
}

void VersionDelta::ApplyUpdate(const ProjectedWrite& write, TimePoint low_priority_deadline) {
  for (const uint32_t column : write.columns) {
    if (updates_[column] != nullptr || has_only_shard_rows_) continue;
    updates_[column] =
        std::make_unique<ColumnUpdateWriter>(codec_.ToProto().attributes(static_cast<int>(column)));
  }
  std::string_view tuples = write.tuples;
  RunStepsAtLowPriority(write.ids.size(), low_priority_deadline, [&](size_t row) {
    const uint64_t id = write.ids[row];
    const uint32_t state = id_states_.table().FindValue(id);
    for (const uint32_t column : write.columns) {
      const std::string_view key = ConsumeKey(tuples);
      if (!has_only_shard_rows_) {
        updates_[column]->SetKey(id, key, write.revision, /*is_hidden=*/state != 0);
        if (state % 2 == 0) continue;
        common_rows_.UpdateRow(id, column, key, write.revision);
      }
      if (Shard* shard = FindLocalShard(id)) {
        shard->is_changed |= shard->rows.UpdateRow(id, column, key, write.revision);
      }
    }
  });
}

void VersionDelta::ApplyUpsert(ProjectedWrite& write, TimePoint low_priority_deadline) {
  state_.has_signed_ids |= write.has_signed_ids;
  const std::span<const float> origin = codec_.ToProto().center();
  std::span<float> vectors = write.vectors;
  std::string_view tuples = write.tuples;
  RunStepsAtLowPriority(write.ids.size(), low_priority_deadline, [&](size_t row) {
    const uint64_t id = write.ids[row];
    std::string_view tuple = tuples;
    for (size_t i = 0; i < write.columns.size(); ++i) ConsumeKey(tuples);
    tuple.remove_suffix(tuples.size());
    const std::span<float> vector = vectors.first(codec_.dimension());
    vectors = vectors.subspan(vector.size());

    HideId(id, /*gets_new_row=*/true);
    RowIndex* rows = &common_rows_;
    const uint32_t shard_number = GetWrittenRowShard(id, shard_count_);
    if (common_row_room_ > 0) {
      --common_row_room_;
    } else if (!is_shard_empty_[shard_number]) {
      state_.has_sharded_rows[shard_number] = true;
      Shard* shard = FindLocalShard(id);
      if (shard == nullptr) return;
      shard->is_changed = true;
      rows = &shard->rows;
    }
    if (has_only_shard_rows_ && rows == &common_rows_) return;
    const float& largest =
        *std::ranges::max_element(vector, {}, [](float x) { return std::abs(x); });
    const float original_largest = largest;
    CHECK_OK(CanonicalizeVector(codec_.metric(), vector));
    const float scale = largest == 0 ? 1 : original_largest / largest;
    for (size_t i = 0; i < origin.size(); ++i) vector[i] -= origin[i];
    rows->InsertRow(id, vector, tuple, write.revision, scale);
  });
}

void VersionDelta::HideId(uint64_t id, bool gets_new_row) {
  const auto remove_shard_row = [&] {
    if (Shard* shard = FindLocalShard(id)) {
      shard->is_changed |= shard->rows.RemoveRow(id, state_.revision);
    }
  };
  if (has_only_shard_rows_) return remove_shard_row();
  uint32_t state = id_states_.table().FindValue(id);
  if (state == 0) state = 2 * ++state_.hidden_count;
  if (state % 2 != 0) {
    --state;
    --state_.written_count;
    common_rows_.RemoveRow(id, state_.revision);
    remove_shard_row();
  }
  if (gets_new_row) {
    ++state;
    ++state_.written_count;
  }
  id_states_.SetValue(id, state);
}

VersionDelta::Shard* VersionDelta::FindLocalShard(uint64_t id) {
  const auto shard = shards_.find(GetWrittenRowShard(id, shard_count_));
  return shard != shards_.end() ? &shard->second : nullptr;
}

void VersionDelta::Publish(TimePoint time) {
  auto snapshot = std::make_shared<DeltaSnapshot>(state_);
  snapshot->id_states = id_states_.ShareTable();
  snapshot->common_rows = common_rows_.TakeSnapshot();
  snapshot->memory_bytes = id_states_.GetMemoryBytes() + common_rows_.GetMemoryBytes() +
                           hidden_counts_.size() * sizeof(*hidden_counts_.begin());
  for (const auto& writer : updates_) {
    snapshot->updates.push_back(writer != nullptr ? writer->TakeSnapshot() : ColumnUpdates());
    if (writer != nullptr) snapshot->memory_bytes += writer->GetMemoryBytes();
  }
  for (const GroupCounter& counter : group_counters_) {
    snapshot->max_group_counts.push_back(counter.max_group_count());
  }
  for (auto& [number, shard] : shards_) {
    snapshot->shard_rows[number] = shard.rows.TakeSnapshot();
    snapshot->memory_bytes += shard.rows.GetMemoryBytes();
  }
  {
    const std::lock_guard lock(mutex_);
    publications_.push_back({time, std::move(snapshot)});
    for (Publication& earlier : publications_) earlier.time = std::min(earlier.time, time);
  }
  if (time == TimePoint::min()) RemoveReplacedEntries(time, mutex_, publications_);
}

void VersionDelta::AdoptShards(VersionDelta& source) {
  CHECK_EQ(source.state_.revision, state_.revision);
  // A shard that is already here has the same rows, and its copy is freed without the locks.
  std::map<uint32_t, Shard> shards;
  source.ChangeShards([&] { shards.swap(source.shards_); });
  ChangeShards([&] { shards_.merge(shards); });
}

void VersionDelta::RetainShards(std::span<const uint32_t> shards) {
  std::map<uint32_t, Shard> removed_shards;
  ChangeShards([&] {
    removed_shards.swap(shards_);
    for (const uint32_t number : shards) shards_.insert(removed_shards.extract(number));
  });
}

void VersionDelta::ChangeShards(absl::FunctionRef<void()> change) {
  {
    const std::lock_guard shards_lock(shards_mutex_);
    const std::lock_guard lock(mutex_);
    change();
  }
  Publish();
}

std::shared_ptr<const DeltaSnapshot> VersionDelta::GetSnapshot(TimePoint time,
                                                               uint64_t min_revision) const {
  const std::lock_guard lock(mutex_);
  auto next = std::ranges::upper_bound(publications_.begin() + 1, publications_.end(), time, {},
                                       &Publication::time);
  while (next != publications_.end() && next[-1].snapshot->revision < min_revision) ++next;
  return next[-1].snapshot;
}

std::shared_ptr<const DeltaSnapshot> VersionDelta::FindLookupSnapshot(uint64_t revision) const {
  auto snapshot = std::make_shared<DeltaSnapshot>(*GetSnapshot());
  const std::lock_guard lock(mutex_);
  const auto next = hidden_counts_.upper_bound(revision);
  if (next == hidden_counts_.begin()) return nullptr;
  snapshot->revision = revision;
  snapshot->hidden_count = std::prev(next)->second;
  return snapshot;
}

absl::StatusOr<RowSnapshot> VersionDelta::FindShardRows(uint32_t shard, uint64_t revision) const {
  const std::lock_guard lock(mutex_);
  if (const auto entry = shards_.find(shard); entry != shards_.end()) {
    const std::deque<PastRows>& history = entry->second.history;
    const auto next = std::ranges::upper_bound(history, revision, {}, &PastRows::first_revision);
    if (next != history.begin()) return std::prev(next)->rows;
  }
  return absl::UnavailableError(absl::StrFormat(
      "the node does not hold the written rows of shard %d at revision %d", shard, revision));
}

void VersionDelta::ExpireRevisions(TimePoint now) {
  RemoveReplacedEntries(now - kSnapshotRetention, mutex_, publications_);
  const std::lock_guard shards_lock(shards_mutex_);
  for (auto& [number, shard] : shards_) {
    RemoveReplacedEntries(now - kShardRowRetention, mutex_, shard.history);
  }
}

}  // namespace flashvec
