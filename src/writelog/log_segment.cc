#include "writelog/log_segment.h"

#include <cstring>

#include <absl/strings/str_cat.h>

#include "util/hash.h"
#include "util/status_macros.h"
#include "writelog/write_record.h"

namespace flashvec {
namespace {

constexpr uint32_t kMagic = 0x4c575646;  // "FVWL"
constexpr uint32_t kSegmentFormatVersion = 5;

struct StoredHeader {
  uint64_t ComputeChecksum() const {
    return HashBytes({reinterpret_cast<const char*>(this), offsetof(StoredHeader, checksum)});
  }

  uint32_t magic;
  uint32_t format_version;
  uint64_t previous_revision;
  uint64_t last_revision;
  uint64_t body_checksum;
  uint64_t checksum;
};
static_assert(sizeof(StoredHeader) == kSegmentHeaderBytes);

}  // namespace

EncodedSegment EncodeSegment(const pb::LogSegment& message) {
  std::string bytes(kSegmentHeaderBytes, '\0');
  message.AppendToString(&bytes);
  const LogPosition end = {message.records().empty() ? message.previous_revision()
                                                     : message.records().rbegin()->revision(),
                           HashBytes(std::string_view(bytes).substr(kSegmentHeaderBytes))};
  StoredHeader header = {kMagic, kSegmentFormatVersion, message.previous_revision(), end.revision,
                         end.checksum};
  header.checksum = header.ComputeChecksum();
  std::memcpy(bytes.data(), &header, sizeof(header));
  return {std::move(bytes), end};
}

absl::StatusOr<SegmentHeader> DecodeSegmentHeader(std::string_view bytes) {
  StoredHeader header{};
  if (bytes.copy(reinterpret_cast<char*>(&header), sizeof(header)) != sizeof(header) ||
      header.magic != kMagic || header.checksum != header.ComputeChecksum() ||
      header.last_revision < header.previous_revision) {
    return absl::DataLossError("the segment header is damaged");
  }
  if (header.format_version != kSegmentFormatVersion) {
    return absl::DataLossError(absl::StrCat("the segment has format ", header.format_version,
                                            ", which this release cannot read"));
  }
  return SegmentHeader{header.previous_revision, {header.last_revision, header.body_checksum}};
}

absl::StatusOr<Segment> DecodeSegment(std::string_view bytes) {
  ASSIGN_OR_RETURN(const SegmentHeader header, DecodeSegmentHeader(bytes));
  bytes.remove_prefix(kSegmentHeaderBytes);
  Segment segment = {.end = header.end};
  if (HashBytes(bytes) != header.end.checksum || !segment.message.ParseFromString(bytes)) {
    return absl::DataLossError("the segment does not match its checksum");
  }
  uint64_t revision = header.previous_revision;
  bool is_ascending = true;
  for (const pb::WriteRecord& record : segment.message.records()) {
    RETURN_IF_ERROR(CheckRecord(record));
    is_ascending &= std::exchange(revision, record.revision()) < record.revision();
  }
  const pb::RequestEntries& requests = segment.message.requests();
  if (!is_ascending || revision != header.end.revision ||
      segment.message.previous_revision() != header.previous_revision ||
      segment.message.requests_after_revision() > header.previous_revision ||
      requests.id_hashes_size() != requests.revisions_size() ||
      requests.content_hashes_size() != requests.revisions_size()) {
    return absl::DataLossError("the segment has inconsistent revisions");
  }
  return segment;
}

}  // namespace flashvec
