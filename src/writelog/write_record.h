// What a record of the write log means for one version. Nodes and builds share this definition.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>

#include "flashvec/internal/manifest.pb.h"
#include "flashvec/internal/write_log.pb.h"
#include "index/attributes/attribute_tuple.h"
#include "index/metric.h"

namespace flashvec {

struct WriteSchema {
  struct Attribute {
    std::string name;
    // A result of GetKeyTypeName. Empty accepts every type.
    std::string type_name;
  };

  std::string model_tag;
  Metric metric = kL2;
  uint32_t dimension = 0;
  std::vector<Attribute> attributes;
  // A negative id then does not make the ids signed, which could change existing ones.
  bool has_wide_ids = false;
  // See pb::VersionManifest.
  uint64_t space_id = 0;
  std::vector<uint64_t> joined_space_ids;

  bool ContainsSpace(uint64_t id) const {
    return id == space_id || std::ranges::count(joined_space_ids, id) != 0;
  }
};

WriteSchema GetWriteSchema(const pb::VersionManifest& manifest);

struct ProjectedWrite {
  uint64_t revision = 0;
  // WRITE_KIND_NONE, without ids, if the record does not affect the version.
  pb::WriteKind kind = pb::WRITE_KIND_NONE;
  // Distinct.
  std::vector<uint64_t> ids;
  // Whether the write makes the ids of the version signed.
  bool has_signed_ids = false;
  // For an upsert: [ids.size(), dimension], as written. CanonicalizeVector accepts each row.
  std::vector<float> vectors;
  // Ascending indices into WriteSchema::attributes: all for an upsert, and those set by an update.
  std::vector<uint32_t> columns;
  // For each id, one key for each of `columns`; see ConsumeKey.
  std::string tuples;
};

// `record` has passed CheckRecord, as has every record of a decoded segment.
//
// An upsert of another model tag, space or dimension only updates attributes: for another tag,
// only those that the call gave. An attribute that `schema` lacks is ignored, and a value of
// another type is null. A zero vector is omitted under cosine.
ProjectedWrite ProjectRecord(const pb::WriteRecord& record, const WriteSchema& schema);

// The value that a written `key` has in an attribute of `type`, or nothing if it has none. kNull
// accepts every type.
std::optional<std::string> ProjectKey(std::string_view key, KeyType type);

// Returns DATA_LOSS unless the fields of `record` have consistent sizes and well-formed keys.
absl::Status CheckRecord(const pb::WriteRecord& record);

}  // namespace flashvec
