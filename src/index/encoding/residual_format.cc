#include "index/encoding/residual_format.h"

#include <absl/strings/str_format.h>

#include "index/encoding/transform.h"

namespace flashvec {

absl::Status CheckResidualList(const Codec& codec, const ResidualHeader& header, const char* list) {
  if (header.transform_index >= codec.transforms().size()) {
    return absl::DataLossError(absl::StrFormat("transform_index is %d; the codec has %d transforms",
                                               header.transform_index, codec.transforms().size()));
  }
  const pb::Codec& proto = codec.ToProto();
  if (header.first_layer_size == 0 || header.first_layer_size > header.field_count ||
      header.field_count > GetMaxFieldCount(proto)) {
    return absl::DataLossError(
        absl::StrFormat("first_layer_size is %d and field_count is %d; the table has %d fields",
                        header.first_layer_size, header.field_count, GetMaxFieldCount(proto)));
  }
  const char* field_table = list + codec.layout().fields_offset;
  const size_t quad_count = GetQuadCount(proto.dimension());
  for (size_t i = 0; i < header.field_count; ++i) {
    const Field field = LoadField(field_table, i);
    if (field.quad() >= quad_count || field.word() >= proto.code_words()) {
      return absl::DataLossError(absl::StrFormat("field %d has quad %d of %d and word %d of %d", i,
                                                 field.quad(), quad_count, field.word(),
                                                 proto.code_words()));
    }
  }
  return absl::OkStatus();
}

}  // namespace flashvec
