#include "dataset/ground_truth.h"

#include <string>
#include <vector>

#include <absl/strings/str_format.h>

#include "dataset/byte_source.h"
#include "dataset/scalar_type.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

struct Header {
  uint32_t query_count = 0;
  uint32_t k = 0;
};

absl::StatusOr<GroundTruth> ReadNeighbors(const InputFile& file) {
  ASSIGN_OR_RETURN(const ByteSource source, ByteSource::Open(file));
  Header header;
  RETURN_IF_ERROR(source.ReadInto(0, {reinterpret_cast<char*>(&header), sizeof(header)}));
  const uint64_t entry_count = uint64_t{header.query_count} * header.k;
  const uint64_t data_bytes = source.size() - sizeof(header);
  const uint64_t entry_bytes = entry_count == 0 ? 0 : data_bytes / entry_count;
  if ((entry_bytes != 8 && entry_bytes != 12) || entry_bytes * entry_count != data_bytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the header declares %d queries with %d neighbors, which does not match %d bytes of ids "
        "and distances",
        header.query_count, header.k, data_bytes));
  }
  const ScalarType id_type{ScalarType::Kind::kUnsigned, entry_bytes - sizeof(float)};
  ASSIGN_OR_RETURN(const std::string data, source.ReadString(sizeof(header), data_bytes));
  const char* distance_bytes = data.data() + entry_count * id_type.byte_count;

  GroundTruth ground_truth(header.query_count, std::vector<ExactNeighbor>(header.k));
  std::vector<uint64_t> ids(header.k);
  std::vector<float> distances(header.k);
  for (size_t query = 0; query < header.query_count; ++query) {
    DecodeIds(id_type, data.data() + query * header.k * id_type.byte_count, ids);
    DecodeComponents(ElementType::kFloat32, distance_bytes + query * header.k * sizeof(float),
                     distances);
    for (size_t i = 0; i < header.k; ++i) ground_truth[query][i] = {distances[i], ids[i]};
  }
  return ground_truth;
}

}  // namespace

absl::StatusOr<GroundTruth> ReadGroundTruth(const InputFile& file) {
  absl::StatusOr<GroundTruth> ground_truth = ReadNeighbors(file);
  if (!ground_truth.ok()) return AddContext(ground_truth.status(), file.path);
  return ground_truth;
}

}  // namespace flashvec
