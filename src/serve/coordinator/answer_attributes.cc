#include "serve/coordinator/answer_attributes.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/str_format.h>

#include "index/attributes/attribute_tuple.h"
#include "index/attributes/attribute_values.h"
#include "rpc/retryable.h"
#include "serve/shard/row_lookup.h"

namespace flashvec {
namespace {

// Leaves room in a message for the fields that are set later.
constexpr size_t kMaxAnswerBytes = ConnectionLimits().max_message_bytes - 1024;
// A key has at least this share of the bytes of its value in a message.
constexpr size_t kMaxBytesPerKeyByte = 10;

class AttributeWriter {
 public:
  explicit AttributeWriter(Query& query) : query_(query) {
    const pb::Codec& codec = query.pinned.data().codec().ToProto();
    for (const uint32_t index : query.returned_columns) {
      *query.response.add_attributes() =
          CreateAttributeValues(codec.attributes(static_cast<int>(index)));
    }
  }

  // `get_key` takes a position in `returned_columns`.
  absl::Status AppendRow(const auto& get_key) {
    v1::SearchResponse& response = query_.response;
    for (int i = 0; i < response.attributes_size(); ++i) {
      const std::string_view key = get_key(i);
      key_bytes_ += 1 + key.size();
      AppendAttributeValue(key, *response.mutable_attributes(i));
    }
    ++row_count_;
    if (kMaxBytesPerKeyByte * key_bytes_ < kMaxAnswerBytes / 2 ||
        response.ByteSizeLong() <= kMaxAnswerBytes) {
      return absl::OkStatus();
    }
    return MarkNotRetryable(absl::ResourceExhaustedError(absl::StrFormat(
        "the answer exceeds the limit of 16 MiB after the return_attributes of %d of its %d rows; "
        "lower k, return fewer attributes, or read them with get",
        row_count_, response.ids_size())));
  }

 private:
  Query& query_;
  size_t row_count_ = 0;
  size_t key_bytes_ = 0;
};

}  // namespace

Task<absl::Status> CopyAnswerAttributes(ShardSearcher& searcher, const RequestPlan& plan,
                                        Query& query) {
  const size_t first_position = query.attribute_columns.size() - query.returned_columns.size();
  absl::Status status;
  const auto copy_attributes = [&] {
    AttributeWriter writer(query);
    for (const uint64_t id : query.response.ids()) {
      const std::vector<std::string>* keys = query.full_groups.FindKeys(id);
      status = writer.AppendRow([&](size_t position) -> std::string_view {
        position += first_position;
        return keys != nullptr ? (*keys)[position] : plan.attributes().GetKey(id, position);
      });
      if (!status.ok()) return;
    }
  };
  CO_RETURN_IF_ERROR(co_await searcher.offloader().RunComputation(
      copy_attributes, query.priority, query.deadline,
      EstimateAttributeTime(query.pinned.data().codec(), query.returned_columns,
                            query.response.ids_size())));
  co_return status;
}

Task<absl::Status> LookUpAnswerAttributes(ShardSearcher& searcher, Query& query) {
  AttributeWriter writer(query);
  absl::Status status;
  const auto append_row = [&](const std::optional<DecodedRow>& row) {
    if (!row) {
      status = absl::DataLossError("the id index lacks a row of the answer");
      return false;
    }
    absl::InlinedVector<std::string_view, kMaxAttributeColumnCount> keys;
    for (std::string_view tuple = row->tuple; !tuple.empty();) keys.push_back(ConsumeKey(tuple));
    status =
        writer.AppendRow([&](size_t position) { return keys[query.returned_columns[position]]; });
    return status.ok();
  };
  CO_RETURN_IF_ERROR(
      co_await VisitRows(searcher, query.CreateScope(0), query.response.ids(), append_row));
  co_return status;
}

}  // namespace flashvec
