// Inspects the compressed files beside an input. Their rows are never built.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "dataset/byte_source.h"
#include "dataset/input_file.h"

namespace flashvec {

// Passes the content of `source` to `consume_block` until that returns false or the rest is
// malformed. Passes nothing if `path` has the extension of a compression format without a codec.
absl::Status ReadDecompressedBlocks(std::string_view path, const ByteSource& source,
                                    absl::FunctionRef<bool(std::string_view)> consume_block);

// Returns nothing if `source` is malformed or too large to be metadata, or if there is no codec for
// the extension of `path`.
absl::StatusOr<std::optional<ByteSource>> DecompressMetadata(std::string_view path,
                                                             const ByteSource& source);

// Whether the content of `file`, which is open as `source`, is a prefix of a file beside it: a.npy
// for a.npy.gz or a.gz. In a zip file, that must hold for each member whose name allows vectors,
// and its copy may also be one of `selected_paths`. False if the format cannot be verified.
absl::StatusOr<bool> HasDecompressedCopy(const InputFile& file, const ByteSource& source,
                                         std::span<const std::string> selected_paths);

}  // namespace flashvec
