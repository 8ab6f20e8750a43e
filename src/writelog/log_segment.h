// The bytes of one object of a write log; see docs/internals/format.md. Errors are DATA_LOSS.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "flashvec/internal/write_log.pb.h"

namespace flashvec {

inline constexpr size_t kSegmentHeaderBytes = 40;

// The end of a segment. Its checksum covers that of its predecessor, and so the whole log.
struct LogPosition {
  uint64_t revision = 0;
  uint64_t checksum = 0;

  bool operator==(const LogPosition&) const = default;
};

struct SegmentHeader {
  uint64_t previous_revision = 0;
  LogPosition end;
};

struct Segment {
  LogPosition GetBegin() const {
    return {message.previous_revision(), message.previous_checksum()};
  }

  pb::LogSegment message;
  LogPosition end;
};

struct EncodedSegment {
  std::string bytes;
  LogPosition end;
};

EncodedSegment EncodeSegment(const pb::LogSegment& message);

// `bytes` starts with a segment.
absl::StatusOr<SegmentHeader> DecodeSegmentHeader(std::string_view bytes);

// The revisions of the result ascend, and each record has passed CheckRecord.
absl::StatusOr<Segment> DecodeSegment(std::string_view bytes);

}  // namespace flashvec
