#include "client/write_messages.h"

#include <algorithm>

#include <absl/strings/str_format.h>

#include "client/attribute_messages.h"
#include "client/request_size.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<v1::WriteRequest> CreateWriteRequest(const WriteBatch& batch) {
  const size_t row_count = batch.ids.size();
  RETURN_IF_ERROR(ValidateWriteSize(row_count, batch.vectors.size_bytes()));
  const size_t dimension = row_count == 0 ? 0 : batch.vectors.size() / row_count;
  if (batch.vectors.size() != row_count * dimension) {
    return absl::InvalidArgumentError(
        absl::StrFormat("vectors has %d values, which is no multiple of the %d ids",
                        batch.vectors.size(), row_count));
  }
  v1::WriteRequest request;
  request.set_index(batch.index);
  request.set_model_tag(batch.model_tag);
  request.set_request_id(batch.request_id);
  request.set_space_fingerprint(batch.space_fingerprint);
  request.mutable_ids()->Add(batch.ids.begin(), batch.ids.end());
  request.set_has_signed_ids(
      batch.has_signed_ids &&
      std::ranges::any_of(batch.ids, [](uint64_t id) { return static_cast<int64_t>(id) < 0; }));
  request.set_dimension(dimension);
  request.mutable_vectors()->Add(batch.vectors.begin(), batch.vectors.end());
  for (const AttributeArray& attribute : batch.attributes) {
    if (attribute.values.size() != row_count) {
      return absl::InvalidArgumentError(absl::StrFormat("attribute '%s' has %d values for %d ids",
                                                        attribute.name, attribute.values.size(),
                                                        row_count));
    }
    RETURN_IF_ERROR(EncodeAttributeArray(attribute, *request.add_attributes()));
  }
  return request;
}

}  // namespace flashvec
