#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "flashvec/internal/manifest.pb.h"
#include "storage/objects/object_store.h"
#include "util/matrix.h"
#include "writelog/stored_log.h"

namespace flashvec {

// Appends one segment for each record to the log of an index, which it creates if necessary.
// Errors are fatal.
class LogAppender {
 public:
  LogAppender(ObjectStore& store, std::string_view index);

  // Sets the revision of `record`.
  void AppendRecord(pb::WriteRecord record);
  uint64_t revision() const { return end_.revision; }

 private:
  StoredLog log_;
  LogPosition end_;
};

// `vectors` are only for an upsert. `keys` has the same attributes for every id.
pb::WriteRecord MakeWriteRecord(pb::WriteKind kind, std::span<const uint64_t> ids,
                                MatrixView vectors = {},
                                const std::map<std::string, std::string>& keys = {});

// The vector and the attribute tuple of each id.
using RowsById = std::map<uint64_t, std::pair<std::vector<float>, std::string>>;

RowsById ReadStoredRowsById(ObjectStore& store, const pb::VersionManifest& manifest);

}  // namespace flashvec
