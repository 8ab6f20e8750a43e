// Reads the sizes and checksums that zip and xz files state, since Arrow cannot decompress them.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/byte_source.h"

namespace flashvec {

// Describes consecutive uncompressed bytes.
struct ChecksummedBlock {
  uint64_t size = 0;
  uint64_t crc = 0;
  bool is_crc64 = false;  // Otherwise CRC-32.
};

struct ZipMember {
  std::string name;
  ChecksummedBlock content;
};

// Both return DATA_LOSS if `source` is malformed. An xz file must be one stream with CRC checks.
absl::StatusOr<std::vector<ZipMember>> ListZipMembers(const ByteSource& source);
absl::StatusOr<std::vector<ChecksummedBlock>> ListXzBlocks(const ByteSource& source);

// Whether the concatenation of `blocks` is a prefix of `source`.
absl::StatusOr<bool> StartsWithBlocks(const ByteSource& source,
                                      std::span<const ChecksummedBlock> blocks);

}  // namespace flashvec
