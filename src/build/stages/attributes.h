// The attributes' part of the scan, train and pack stages, and of exact searches. Without attribute
// columns, no function writes or changes anything.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "build/stages/snapshot.h"
#include "build/task/task_context.h"
#include "index/attributes/code_filter.h"
#include "index/encoding/codec.h"

namespace flashvec {

// The limits of attributes do not apply to such a build, because an acknowledged write cannot be
// refused. Any export of an index with writes may have them.
inline bool MayHaveWrittenValues(const pb::BuildSpec& spec) {
  return spec.has_base_manifest() || spec.has_rebuilt_manifest() || spec.base_revision() > 0;
}

// The distinct values of each attribute of a build.
class AttributeCollector {
 public:
  explicit AttributeCollector(const pb::BuildSpec& spec);

  // For a scan task.
  absl::Status AddBatch(const InputBatch& batch);
  absl::Status WriteKeys(TaskContext& context) const;

  // Merges what the scan tasks wrote. The quantiles are those of `sample`.
  absl::StatusOr<AttributeColumns> BuildColumns(const TaskContext& context,
                                                const VectorRecords& sample);

 private:
  std::vector<DictionaryBuilder> builders_;
};

// Both return the codes of AppendAttributeCodes for each row.
std::vector<uint64_t> EncodeAttributes(const AttributeColumns& columns, const InputBatch& batch);
std::vector<uint64_t> EncodeAttributes(const AttributeColumns& columns, const VectorFormat& format,
                                       const VectorRecords& records);

// Adds its attribute summary to each serialized group block of the partition with `lists`.
absl::Status AddAttributeSummaries(const Codec& codec, std::string_view lists,
                                   std::span<std::string> group_blocks);

// Returns the ids and canonical vectors of the rows that match `filter` and are not denied. `codes`
// are those of `batch`.
VectorBatch SelectEligibleRows(const InputBatch& batch, std::span<const uint64_t> codes,
                               const CodeFilter& filter,
                               absl::FunctionRef<bool(uint64_t)> is_denied);

}  // namespace flashvec
