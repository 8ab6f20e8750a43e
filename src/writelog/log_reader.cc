#include "writelog/log_reader.h"

#include "util/status_macros.h"
#include "writelog/log_cursor.h"

namespace flashvec {

absl::StatusOr<LogRange> ReadLogRange(ObjectStore& store, std::string_view index) {
  ASSIGN_OR_RETURN(const LogHead head, StoredLog(store, index).ReadHead());
  return LogRange{head.start_revision, head.end.revision};
}

absl::Status ReadLogRecords(ObjectStore& store, std::string_view index, uint64_t after_revision,
                            uint64_t last_revision,
                            absl::FunctionRef<absl::Status(const pb::WriteRecord&)> consume) {
  const StoredLog log(store, index);
  for (LogCursor cursor(after_revision); cursor.revision() < last_revision;) {
    ASSIGN_OR_RETURN(const auto segments, cursor.ReadNextSegments(log, last_revision));
    for (const Segment& segment : segments) {
      const auto records = cursor.Advance(segment);
      if (!records.ok()) return absl::DataLossError(records.status().message());
      for (const pb::WriteRecord* record : *records) {
        if (record->revision() <= last_revision) RETURN_IF_ERROR(consume(*record));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace flashvec
