#include "client/write_messages.h"

#include <algorithm>

#include <absl/strings/str_format.h>

#include "client/request_size.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

void AppendValue(bool value, v1::AttributeValues& message) { message.add_bool_values(value); }

void AppendValue(int64_t value, v1::AttributeValues& message) { message.add_int_values(value); }

void AppendValue(const std::string& value, v1::AttributeValues& message) {
  message.add_string_sizes(value.size());
  message.mutable_string_data()->append(value);
}

template <typename Value>
absl::Status AppendValues(const AttributeArray& attribute, v1::AttributeValues& message) {
  const Value null_value{};
  for (size_t row = 0; row < attribute.values.size(); ++row) {
    const std::optional<AttributeValue>& element = attribute.values[row];
    const Value* value = element ? std::get_if<Value>(&*element) : &null_value;
    if (value == nullptr) {
      return absl::InvalidArgumentError(
          absl::StrFormat("row %d, attribute '%s': the value has another type than those before it",
                          row, attribute.name));
    }
    AppendValue(*value, message);
  }
  return absl::OkStatus();
}

absl::Status EncodeAttribute(const AttributeArray& attribute, v1::AttributeValues& message) {
  message.set_name(attribute.name);
  const AttributeValue* first_value = nullptr;
  for (const std::optional<AttributeValue>& value : attribute.values) {
    message.add_is_null(!value);
    if (value && first_value == nullptr) first_value = &*value;
  }
  if (std::ranges::count(message.is_null(), true) == 0) message.clear_is_null();
  if (first_value == nullptr) return absl::OkStatus();
  return std::visit(
      [&]<typename Value>(const Value&) { return AppendValues<Value>(attribute, message); },
      *first_value);
}

}  // namespace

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
    RETURN_IF_ERROR(EncodeAttribute(attribute, *request.add_attributes()));
  }
  return request;
}

}  // namespace flashvec
