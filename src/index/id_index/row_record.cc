#include "index/id_index/row_record.h"

#include <algorithm>
#include <cmath>

#include "index/kernels/dense_kernels.h"
#include "util/byte_io.h"
#include "util/float16.h"

namespace flashvec {
namespace {

// Twice the largest relative error of a normal float16, squared.
constexpr double kMaxSquaredRelativeError = 0x1p-20;

}  // namespace

ComponentType ChooseComponentType(std::span<const float> vector, std::span<const float> mean) {
  double squared_error = 0;
  for (const float value : vector) {
    const double error = ConvertHalfToFloat(ConvertFloatToHalf(value)) - value;
    squared_error += error * error;
  }
  const double squared_scale =
      mean.empty() ? 0 : std::min(ComputeSquaredNorm(vector), ComputeSquaredDistance(vector, mean));
  const auto is_in_range = [](float value) { return std::abs(value) <= 65'504; };
  return squared_error <= kMaxSquaredRelativeError * squared_scale &&
                 std::ranges::all_of(vector, is_in_range)
             ? ComponentType::kFloat16
             : ComponentType::kFloat32;
}

std::string EncodeRowRecord(uint64_t id, std::span<const float> vector, ComponentType type,
                            std::string_view tuple) {
  const auto component_bytes = static_cast<uint8_t>(type);
  const size_t size = kRowHeaderBytes + 1 + vector.size() * component_bytes + tuple.size();
  std::string record;
  record.reserve(size);
  AppendValue(id, record);
  AppendValue<uint32_t>(size, record);
  AppendValue(component_bytes, record);
  if (type == ComponentType::kFloat32) {
    AppendArray(vector, record);
  } else {
    std::vector<uint16_t> components(vector.size());
    std::ranges::transform(vector, components.begin(), ConvertFloatToHalf);
    AppendArray(components, record);
  }
  record += tuple;
  return record;
}

absl::StatusOr<DecodedRow> DecodeRowRecord(std::string_view record, size_t dimension) {
  ByteReader reader(record);
  RETURN_IF_ERROR(reader.ReadBytes(kRowHeaderBytes).status());
  ASSIGN_OR_RETURN(const uint8_t component_bytes, reader.ReadValue<uint8_t>());
  DecodedRow row;
  if (ComponentType{component_bytes} == ComponentType::kFloat32) {
    ASSIGN_OR_RETURN(row.vector, reader.ReadArray<float>(dimension));
  } else if (ComponentType{component_bytes} == ComponentType::kFloat16) {
    ASSIGN_OR_RETURN(const auto components, reader.ReadArray<uint16_t>(dimension));
    row.vector.resize(dimension);
    std::ranges::transform(components, row.vector.begin(), ConvertHalfToFloat);
  } else {
    return absl::DataLossError(absl::StrFormat(
        "a row record has components of %d bytes; expected 2 or 4", component_bytes));
  }
  row.tuple = record.substr(kRowHeaderBytes + 1 + dimension * component_bytes);
  return row;
}

}  // namespace flashvec
