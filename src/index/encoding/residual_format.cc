#include "index/encoding/residual_format.h"

#include <absl/strings/str_format.h>

#include "index/encoding/transform.h"

namespace flashvec {

absl::Status CheckResidualList(const Codec& codec, const ResidualHeader& header, const char* list) {
  if (header.transform_index >= codec.transforms().size()) {
    return absl::DataLossError(absl::StrFormat("transform_index is %d; the codec has %d transforms",
                                               header.transform_index, codec.transforms().size()));
  }
  const char* quads = list + codec.layout().quads_offset;
  const size_t quad_count = GetQuadCount(codec.dimension());
  size_t total_width = 0;
  size_t max_width = 0;
  for (size_t quad = 0; quad < quad_count; ++quad) {
    const size_t width = LoadQuadDescriptor(quads, quad).width();
    total_width += width;
    max_width = std::max(max_width, width);
  }
  const size_t chain_bits = size_t{8} * codec.ToProto().code_words();
  if (max_width == 0 || max_width > kMaxQuadWidth || total_width > chain_bits) {
    return absl::DataLossError(
        absl::StrFormat("quad widths reach %d and sum to %d; expected 1 to %d and at most %d",
                        max_width, total_width, kMaxQuadWidth, chain_bits));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
