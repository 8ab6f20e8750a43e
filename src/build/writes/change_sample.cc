#include "build/writes/change_sample.h"

#include <algorithm>

#include "build/planning/build_layout.h"
#include "build/task/float_matrix.h"
#include "build/writes/written_ids.h"

namespace flashvec {
namespace {

constexpr size_t kMaxSampleSize = 16'384;
constexpr size_t kMaxSampleValueCount = 2 << 20;

}  // namespace

size_t GetChangeSampleSize(size_t dimension) {
  return std::min(kMaxSampleSize, kMaxSampleValueCount / dimension);
}

ChangeSampler::ChangeSampler(TaskContext& context, std::span<const uint64_t> base_written_ids)
    : context_(context),
      base_written_ids_(base_written_ids),
      max_row_count_(DivideRoundingUp(
          GetChangeSampleSize(context.layout().dimension()) * context.input().key_count(),
          context.layout().merge_bucket_count())) {}

void ChangeSampler::AddInputRows(const VectorBatch& rows, const WriteOverlay& overlay) {
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    const uint64_t id = rows.ids[row];
    const bool is_removed = overlay.IsHidden(id);
    AddRow(id, rows.vectors.row(row), is_removed ? removed_ : live_);
    if (!is_removed && std::ranges::binary_search(base_written_ids_, id)) {
      AddRow(id, rows.vectors.row(row), written_);
    }
  }
}

void ChangeSampler::AddUpsertedRows(const VectorBatch& rows) {
  for (size_t row = 0; row < rows.ids.size(); ++row) {
    AddRow(rows.ids[row], rows.vectors.row(row), live_);
    AddRow(rows.ids[row], rows.vectors.row(row), written_);
  }
}

void ChangeSampler::AddRow(uint64_t id, std::span<const float> vector, Rows& rows) const {
  ++rows.row_count;
  auto& sample = rows.vector_by_hash;
  const uint64_t hash = HashWrittenId(id);
  if (sample.size() == max_row_count_) {
    if (hash > sample.rbegin()->first) return;
    sample.erase(std::prev(sample.end()));
  }
  sample[hash].assign(vector.begin(), vector.end());
}

pb::ChangeSample::Rows ChangeSampler::ToProto(const Rows& rows) const {
  Matrix sample(0, context_.layout().dimension());
  for (auto [hash, vector] : rows.vector_by_hash) {
    // The scan of the merged rows reports an invalid one.
    if (CanonicalizeVector(context_.spec().metric(), vector).ok()) sample.AppendRow(vector);
  }
  pb::ChangeSample::Rows message;
  *message.mutable_sample() = ToFloatMatrix(sample);
  message.set_row_count(rows.row_count);
  return message;
}

absl::Status ChangeSampler::WriteSample() {
  pb::ChangeSample sample;
  *sample.mutable_live() = ToProto(live_);
  *sample.mutable_written() = ToProto(written_);
  *sample.mutable_removed() = ToProto(removed_);
  return context_.WriteMessage(pb::BLOB_CHANGE_SAMPLE, context_.input().first_key(), sample);
}

}  // namespace flashvec
