// Inspects the compressed files beside an input. Their rows are never built.
#pragma once

#include <optional>
#include <string_view>

#include <absl/status/statusor.h>

#include "dataset/byte_source.h"

namespace flashvec {

// Returns nothing if `source` is not valid gzip, or too large to be metadata.
absl::StatusOr<std::optional<ByteSource>> DecompressMetadata(const ByteSource& source);

// Whether `compressed`, whose format `extension` names, is valid and decompresses to a prefix of
// `original`. For a format without a codec, such as .xz, only the sizes are compared.
absl::StatusOr<bool> IsCompressedCopy(const ByteSource& compressed, std::string_view extension,
                                      const ByteSource& original);

}  // namespace flashvec
