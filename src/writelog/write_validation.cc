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
#include "index/attributes/attribute_values.h"
#include "index/attributes/key_conversion.h"
#include "index/metric.h"
#include "index/types.h"
#include "rpc/write_limits.h"
#include "util/check_range.h"
#include "util/hash.h"
#include "util/name.h"
#include "util/random_id.h"
#include "util/status.h"
#include "util/status_macros.h"
#include "util/utf8.h"
#include "writelog/request_identity.h"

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

absl::Status CheckVectors(const v1::WriteRequest& request, const WriteSchema& schema) {
  const size_t dimension = request.dimension();
  if (schema.dimension == 0) {
    RETURN_IF_ERROR(CheckRange("the dimension of vectors", dimension, 1, kMaxDimension));
  } else if (dimension != schema.dimension) {
    return FormatError("vectors has dimension %d; the index has dimension %d", dimension,
                       schema.dimension);
  }
  if (std::cmp_not_equal(request.vectors_size(), request.ids_size() * dimension)) {
    return FormatError("vectors has %d values; expected %d rows of dimension %d",
                       request.vectors_size(), request.ids_size(), dimension);
  }
  std::vector<float> vector(dimension);
  for (int row = 0; row < request.ids_size(); ++row) {
    std::copy_n(request.vectors().data() + row * dimension, dimension, vector.begin());
    const absl::Status status = CanonicalizeVector(schema.metric, vector);
    if (!status.ok()) return FormatError("row %d, vectors: %s", row, status.message());
  }
  return absl::OkStatus();
}

// Converts the values of one attribute to keys, row by row.
class ColumnEncoder {
 public:
  // `values` has passed CheckAttributeSizes, or is null for an omitted attribute. The `column` of a
  // pending attribute is empty, and its `type` may be kNull for any.
  ColumnEncoder(const pb::AttributeColumn& column, KeyType type, const v1::AttributeValues* values)
      : column_(column),
        type_(type),
        reader_(values != nullptr ? *values : v1::AttributeValues::default_instance()) {}

  absl::Status AppendNextKey(std::string& tuples) {
    ASSIGN_OR_RETURN(std::string key, reader_.ReadNextKey());
    if (type_ != KeyType::kNull && !HasType(key, type_)) {
      ASSIGN_OR_RETURN(key, ConvertKey(key, type_));
    }
    absl::Status status = AppendKey(key, tuples);
    VisitScalarKeys(key, [&](std::string_view each) { status.Update(CheckScalarKey(each)); });
    return status;
  }

 private:
  absl::Status CheckScalarKey(std::string_view key) {
    if (GetKeyType(key) == KeyType::kString) return CheckStringKey(key);
    if (!IsNumericType(GetKeyType(key))) return absl::OkStatus();
    // A column that spanned all 64-bit integers would have no code for null.
    const int64_t reserved_value =
        !column_.keys().empty() && DecodeIntegerKey(column_.keys(0)) == INT64_MIN ? INT64_MAX
                                                                                  : INT64_MIN;
    if (DecodeIntegerKey(key) != reserved_value) return absl::OkStatus();
    return FormatError("the value %d is reserved", reserved_value);
  }

  absl::Status CheckStringKey(std::string_view key) {
    if (std::binary_search(column_.keys().begin(), column_.keys().end(), key)) {
      return absl::OkStatus();
    }
    if (!IsValidUtf8(key)) return FormatError("the string is not valid UTF-8");
    new_strings_.emplace(key);
    if (column_.keys_size() + new_strings_.size() <= kMaxDictionarySize) return absl::OkStatus();
    return FormatError(
        "the attribute would have more than %d distinct strings; map them to integers",
        kMaxDictionarySize);
  }

  const pb::AttributeColumn& column_;
  const KeyType type_;
  AttributeValueReader reader_;
  absl::flat_hash_set<std::string> new_strings_;
};

absl::Status EncodeAttributes(const v1::WriteRequest& request, const pb::VersionManifest& manifest,
                              PendingTarget pending, pb::WriteRecord& record) {
  using Attribute = WriteSchema::Attribute;
  const AttributeColumns& columns = manifest.codec().attributes();
  // Those of `columns`, and then the pending ones.
  std::vector<Attribute> attributes = GetWriteSchema(manifest).attributes;
  if (pending.schema != nullptr) {
    for (const Attribute& attribute : pending.schema->attributes) {
      const auto served = std::ranges::find(attributes, attribute.name, &Attribute::name);
      if (served == attributes.end()) {
        attributes.push_back(attribute);
      } else if (pending.receives_vectors && !attribute.type_name.empty()) {
        served->type_name = attribute.type_name;
      }
    }
  }
  std::vector<const v1::AttributeValues*> values_by_column(attributes.size());
  for (const v1::AttributeValues& values : request.attributes()) {
    const auto attribute = std::ranges::find(attributes, values.name(), &Attribute::name);
    if (attribute == attributes.end()) {
      const auto append_name = [](std::string* text, const auto& other) { *text += other.name; };
      return FormatError("the index has no attribute '%.100s'; it has [%s]", values.name(),
                         absl::StrJoin(attributes, ", ", append_name));
    }
    if (std::exchange(values_by_column[attribute - attributes.begin()], &values) != nullptr) {
      return FormatError("attribute '%s' is repeated", values.name());
    }
    RETURN_IF_ERROR(CheckAttributeSizes(values, request.ids_size()));
  }
  std::vector<ColumnEncoder> encoders;
  for (int i = 0; std::cmp_less(i, attributes.size()); ++i) {
    const bool is_pending = i >= columns.size();
    if (values_by_column[i] == nullptr) {
      if (record.kind() != pb::WRITE_KIND_UPSERT || is_pending) continue;
      record.set_omitted_attribute_mask(record.omitted_attribute_mask() | 1U << i);
    }
    record.add_attribute_names(attributes[i].name);
    const KeyType type = ParseTypeName(attributes[i].type_name);
    const bool has_column = !is_pending && GetColumnType(columns[i]) == type;
    encoders.emplace_back(has_column ? columns[i] : pb::AttributeColumn::default_instance(), type,
                          values_by_column[i]);
  }
  for (int row = 0; row < request.ids_size(); ++row) {
    for (int i = 0; i < record.attribute_names_size(); ++i) {
      const absl::Status status = encoders[i].AppendNextKey(*record.mutable_attribute_tuples());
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

// Covers the values that the call sets. It is independent of how a client encoded and ordered the
// attributes, and of the attributes that only the served version names.
uint64_t HashContents(const pb::WriteRecord& record, const v1::WriteRequest& request) {
  std::vector<uint64_t> column_hashes;
  for (const std::string& name : record.attribute_names()) column_hashes.push_back(HashBytes(name));
  for (std::string_view tuples = record.attribute_tuples(); !tuples.empty();) {
    for (uint64_t& hash : column_hashes) hash = HashBytes(ConsumeKey(tuples), hash);
  }
  uint64_t hash = HashBytes(request.model_tag(), record.kind());
  for (const v1::AttributeValues& values : request.attributes()) {
    const auto& names = record.attribute_names();
    hash += column_hashes[std::ranges::find(names, values.name()) - names.begin()];
  }
  return HashArray(record.vectors(), HashArray(request.ids(), hash));
}

uint64_t HashSpace(std::string_view model_tag, uint64_t space_id) {
  return HashBytes(model_tag, space_id) | 1;
}

// A finished build may have joined its provisional space to a stored one.
bool ContainsSpace(const WriteSchema& schema, uint64_t fingerprint) {
  const auto has_fingerprint = [&](uint64_t space_id) {
    return HashSpace(schema.model_tag, space_id) == fingerprint;
  };
  return has_fingerprint(schema.space_id) ||
         std::ranges::any_of(schema.joined_space_ids, has_fingerprint);
}

}  // namespace

uint64_t GetSpaceFingerprint(const WriteSchema& schema) {
  return HashSpace(schema.model_tag, schema.space_id);
}

absl::StatusOr<pb::AppendRequest> CreateAppendRequest(pb::WriteKind kind, v1::WriteRequest request,
                                                      const pb::VersionManifest& manifest,
                                                      PendingTarget pending) {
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
    const WriteSchema schema =
        pending.receives_vectors ? *pending.schema : GetWriteSchema(manifest);
    if (request.space_fingerprint() != 0 && !ContainsSpace(schema, request.space_fingerprint())) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "since the command started, upserts reach another model tag or embedding space, that of "
          "version %d; check that the input has the vectors of its model",
          manifest.version()));
    }
    RETURN_IF_ERROR(CheckVectors(request, schema));
    record.set_model_tag(schema.model_tag);
    record.set_space_id(schema.space_id);
    record.set_dimension(request.dimension());
    record.set_has_signed_ids(request.has_signed_ids() && manifest.has_signed_ids());
    record.mutable_vectors()->Swap(request.mutable_vectors());
  }
  RETURN_IF_ERROR(EncodeAttributes(request, manifest, pending, record));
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
