#include "writelog/write_validation.h"

#include <algorithm>
#include <numeric>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/attribute_tuple.h"
#include "index/metric.h"
#include "rpc/write_limits.h"
#include "util/hash.h"
#include "util/name.h"
#include "util/random_id.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "util/utf8.h"

namespace flashvec {
namespace {

// Nodes that cannot read it would serve an earlier version without its writes.
constexpr uint32_t kFirstWritableFormat = 5;

template <typename... Arguments>
absl::Status FormatError(const absl::FormatSpec<Arguments...>& format,
                         const Arguments&... arguments) {
  return absl::InvalidArgumentError(absl::StrFormat(format, arguments...));
}

std::string FormatId(const v1::WriteRequest& request, uint64_t id) {
  return request.has_signed_ids() ? std::to_string(static_cast<int64_t>(id)) : std::to_string(id);
}

// An answer has one id type, so an id of the other type would change itself or the existing ones.
absl::Status CheckIdType(const v1::WriteRequest& request, const pb::VersionManifest& manifest) {
  if (request.has_signed_ids() == manifest.has_signed_ids()) return absl::OkStatus();
  const auto id =
      std::ranges::find_if(request.ids(), [](uint64_t value) { return value > INT64_MAX; });
  if (id == request.ids().end()) return absl::OkStatus();
  return FormatError(
      "row %d, ids: id %s is outside the range of the index's %s 64-bit ids, which are signed "
      "only if the input of its build had a negative id",
      id - request.ids().begin(), FormatId(request, *id),
      manifest.has_signed_ids() ? "signed" : "unsigned");
}

absl::Status CheckIds(const v1::WriteRequest& request) {
  if (request.ids().empty() || std::cmp_greater(request.ids_size(), kMaxWriteRowCount)) {
    return FormatError("ids has %d rows; a call takes 1 to %d", request.ids_size(),
                       kMaxWriteRowCount);
  }
  absl::flat_hash_map<uint64_t, int> rows;
  rows.reserve(request.ids_size());
  for (int row = 0; row < request.ids_size(); ++row) {
    const uint64_t id = request.ids(row);
    const auto [entry, is_new] = rows.try_emplace(id, row);
    if (is_new) continue;
    return FormatError("row %d, ids: id %s is repeated from row %d", row, FormatId(request, id),
                       entry->second);
  }
  return absl::OkStatus();
}

absl::Status CheckVectors(const v1::WriteRequest& request, const pb::VersionManifest& manifest) {
  const size_t dimension = manifest.dimension();
  if (request.dimension() != dimension) {
    return FormatError("vectors has dimension %d; the index has dimension %d", request.dimension(),
                       dimension);
  }
  if (std::cmp_not_equal(request.vectors_size(), request.ids_size() * dimension)) {
    return FormatError("vectors has %d values; expected %d rows of dimension %d",
                       request.vectors_size(), request.ids_size(), dimension);
  }
  std::vector<float> vector(dimension);
  for (int row = 0; row < request.ids_size(); ++row) {
    std::copy_n(request.vectors().data() + row * dimension, dimension, vector.begin());
    const absl::Status status = CanonicalizeVector(manifest.metric(), vector);
    if (!status.ok()) return FormatError("row %d, vectors: %s", row, status.message());
  }
  return absl::OkStatus();
}

absl::Status CheckSizes(const v1::AttributeValues& values, int row_count) {
  const int value_count =
      std::max({values.bool_values_size(), values.int_values_size(), values.string_sizes_size()});
  if (values.bool_values_size() + values.int_values_size() + values.string_sizes_size() >
      value_count) {
    return FormatError("attribute '%s' has values of several types", values.name());
  }
  if (!values.is_null().empty() && values.is_null_size() != row_count) {
    return FormatError("is_null of attribute '%s' has %d values for %d ids", values.name(),
                       values.is_null_size(), row_count);
  }
  const bool is_all_null = std::ranges::count(values.is_null(), true) == row_count;
  if (value_count != row_count && (value_count > 0 || !is_all_null)) {
    return FormatError("attribute '%s' has %d values for %d ids", values.name(), value_count,
                       row_count);
  }
  const uint64_t string_bytes =
      std::accumulate(values.string_sizes().begin(), values.string_sizes().end(), uint64_t{0});
  if (string_bytes == values.string_data().size()) return absl::OkStatus();
  return FormatError("string_data of attribute '%s' has %d bytes; string_sizes adds up to %d",
                     values.name(), values.string_data().size(), string_bytes);
}

// Converts the values of one attribute to keys, row by row.
class ColumnEncoder {
 public:
  // `values` has passed CheckSizes, or is null for an omitted attribute.
  ColumnEncoder(const pb::AttributeColumn& column, const v1::AttributeValues* values)
      : column_(column), values_(values) {}

  absl::Status AppendNextKey(int row, std::string& tuples) {
    const std::string key = ReadKey(row);
    RETURN_IF_ERROR(AppendKey(key, tuples));
    if (key.empty()) return absl::OkStatus();
    const std::string& min_key = column_.keys(0);
    if (GetKeyTypeName(key) != GetKeyTypeName(min_key)) {
      return FormatError("the value has type %s; the index has type %s", GetKeyTypeName(key),
                         GetKeyTypeName(min_key));
    }
    if (!values_->string_sizes().empty()) return CheckStringKey(key);
    // A column that spanned all 64-bit integers would have no code for null.
    if (!IsIntegerKey(key)) return absl::OkStatus();
    const int64_t reserved_value = DecodeIntegerKey(min_key) == INT64_MIN ? INT64_MAX : INT64_MIN;
    if (values_->int_values(row) != reserved_value) return absl::OkStatus();
    return FormatError("the value %d is reserved", reserved_value);
  }

 private:
  std::string ReadKey(int row) {
    if (values_ == nullptr) return "";
    std::string_view text;
    if (!values_->string_sizes().empty()) {
      text = std::string_view(values_->string_data()).substr(offset_, values_->string_sizes(row));
      offset_ += text.size();
    }
    if (!values_->is_null().empty() && values_->is_null(row)) return "";
    if (!values_->bool_values().empty()) return MakeBooleanKey(values_->bool_values(row));
    if (!values_->int_values().empty()) return MakeIntegerKey(values_->int_values(row));
    return MakeStringKey(text);
  }

  absl::Status CheckStringKey(const std::string& key) {
    if (std::ranges::binary_search(column_.keys(), key)) return absl::OkStatus();
    if (!IsValidUtf8(key)) return FormatError("the string is not valid UTF-8");
    new_strings_.insert(key);
    if (column_.keys_size() + new_strings_.size() <= kMaxDictionarySize) return absl::OkStatus();
    return FormatError(
        "the attribute would have more than %d distinct strings; map them to integers",
        kMaxDictionarySize);
  }

  const pb::AttributeColumn& column_;
  const v1::AttributeValues* const values_;
  // In `values_->string_data()`.
  size_t offset_ = 0;
  absl::flat_hash_set<std::string> new_strings_;
};

absl::Status EncodeAttributes(const v1::WriteRequest& request, const AttributeColumns& columns,
                              pb::WriteRecord& record) {
  std::vector<const v1::AttributeValues*> values_by_column(columns.size());
  for (const v1::AttributeValues& values : request.attributes()) {
    const auto column = std::ranges::find(columns, values.name(), &pb::AttributeColumn::name);
    if (column == columns.end()) {
      const auto append_name = [](std::string* text, const auto& other) { *text += other.name(); };
      return FormatError("the index has no attribute '%.100s'; it has [%s]", values.name(),
                         absl::StrJoin(columns, ", ", append_name));
    }
    if (std::exchange(values_by_column[column - columns.begin()], &values) != nullptr) {
      return FormatError("attribute '%s' is repeated", values.name());
    }
    RETURN_IF_ERROR(CheckSizes(values, request.ids_size()));
  }
  std::vector<ColumnEncoder> encoders;
  for (int i = 0; i < columns.size(); ++i) {
    if (values_by_column[i] == nullptr && record.kind() != pb::WRITE_KIND_UPSERT) continue;
    record.add_attribute_names(columns[i].name());
    encoders.emplace_back(columns[i], values_by_column[i]);
  }
  for (int row = 0; row < request.ids_size(); ++row) {
    for (int i = 0; i < record.attribute_names_size(); ++i) {
      const absl::Status status =
          encoders[i].AppendNextKey(row, *record.mutable_attribute_tuples());
      if (status.ok()) continue;
      return FormatError("row %d, attribute '%s': %s", row, record.attribute_names(i),
                         status.message());
    }
  }
  return absl::OkStatus();
}

absl::Status CheckFieldsOfKind(pb::WriteKind kind, const v1::WriteRequest& request) {
  if (kind != pb::WRITE_KIND_UPSERT && (request.dimension() != 0 || !request.vectors().empty())) {
    return FormatError("only an upsert takes vectors");
  }
  if (kind == pb::WRITE_KIND_DELETE && !request.attributes().empty()) {
    return FormatError("a delete takes no attributes");
  }
  if (kind == pb::WRITE_KIND_UPDATE && request.attributes().empty()) {
    return FormatError("an update needs at least one attribute");
  }
  return absl::OkStatus();
}

// It omits the timeout, which differs between the attempts of a call.
uint64_t HashContents(const pb::WriteRecord& record, v1::WriteRequest& request_without_vectors) {
  request_without_vectors.clear_timeout_us();
  const std::string_view vector_bytes(reinterpret_cast<const char*>(record.vectors().data()),
                                      record.vectors_size() * sizeof(float));
  return HashBytes(vector_bytes,
                   HashBytes(request_without_vectors.SerializeAsString(), record.kind()));
}

}  // namespace

absl::StatusOr<pb::AppendRequest> CreateAppendRequest(pb::WriteKind kind, v1::WriteRequest request,
                                                      const pb::VersionManifest& manifest) {
  if (manifest.format_version() < kFirstWritableFormat) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "version %d of index \"%s\" was built by a release without writes; build or rebuild it",
        manifest.version(), request.index()));
  }
  RETURN_IF_ERROR(ValidateRequestId(request.request_id()));
  RETURN_IF_ERROR(CheckFieldsOfKind(kind, request));
  RETURN_IF_ERROR(CheckIds(request));
  pb::AppendRequest result;
  pb::WriteRecord& record = *result.mutable_record();
  record.set_kind(kind);
  if (kind == pb::WRITE_KIND_UPSERT) {
    RETURN_IF_ERROR(CheckIdType(request, manifest));
    RETURN_IF_ERROR(CheckVectors(request, manifest));
    record.set_model_tag(manifest.model_tag());
    record.set_dimension(request.dimension());
    record.set_has_signed_ids(request.has_signed_ids());
    record.mutable_vectors()->Swap(request.mutable_vectors());
  }
  RETURN_IF_ERROR(EncodeAttributes(request, manifest.codec().attributes(), record));
  result.set_index(request.index());
  result.set_version(manifest.version());
  // The node and the leader may themselves repeat a call, so each needs an id.
  result.set_id_hash(request.request_id().empty() ? GenerateRandomId()
                                                  : HashBytes(request.request_id()));
  result.set_content_hash(HashContents(record, request));
  record.mutable_ids()->Swap(request.mutable_ids());
  return result;
}

}  // namespace flashvec
