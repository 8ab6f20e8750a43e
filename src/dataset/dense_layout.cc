#include "dataset/dense_layout.h"

#include <string>
#include <string_view>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "dataset/format_reader.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using Kind = ScalarType::Kind;

constexpr std::string_view kNpyMagic = "\x93NUMPY";
constexpr uint32_t kMaxNpyHeaderBytes = 1 << 16;

template <typename Integer>
absl::StatusOr<Integer> ReadInteger(const ByteSource& source, uint64_t offset) {
  Integer value = 0;
  RETURN_IF_ERROR(source.ReadInto(offset, {reinterpret_cast<char*>(&value), sizeof(value)}));
  return value;
}

absl::StatusOr<DenseLayout> ReadBigAnnLayout(const ByteSource& source, ScalarType type) {
  DenseLayout layout{.scalar_type = type, .data_offset = 2 * sizeof(uint32_t)};
  ASSIGN_OR_RETURN(layout.row_count, ReadInteger<uint32_t>(source, 0));
  ASSIGN_OR_RETURN(layout.column_count, ReadInteger<uint32_t>(source, sizeof(uint32_t)));
  return layout;
}

absl::StatusOr<DenseLayout> ReadTexmexLayout(const ByteSource& source, ScalarType type) {
  DenseLayout layout{.scalar_type = type, .row_prefix_bytes = sizeof(uint32_t)};
  ASSIGN_OR_RETURN(layout.column_count, ReadInteger<uint32_t>(source, 0));
  // Rounding up makes a partial last row fail the size check.
  layout.row_count = (source.size() + layout.GetRowBytes() - 1) / layout.GetRowBytes();
  return layout;
}

// Returns the text after "'key':" in the Python dictionary literal `header`.
absl::StatusOr<std::string_view> FindNpyValue(std::string_view header, std::string_view key) {
  const size_t colon = header.find(':', header.find(key));
  if (colon == std::string_view::npos) {
    return absl::InvalidArgumentError(absl::StrCat("the NumPy header has no '", key, "'"));
  }
  return absl::StripLeadingAsciiWhitespace(header.substr(colon + 1));
}

// `value` starts with, for example, '<f4'.
absl::Status ParseNpyDescriptor(std::string_view value, DenseLayout& layout) {
  constexpr std::string_view kKindCodes = "fiu";  // In the order of ScalarType::Kind.
  const auto is_any_of = [&](size_t index, std::string_view characters) {
    return index < value.size() && characters.find(value[index]) != std::string_view::npos;
  };
  if (!is_any_of(0, "'\"") || !is_any_of(1, "<>|=") || !is_any_of(2, kKindCodes) ||
      !is_any_of(3, "1248") || !is_any_of(4, "'\"")) {
    return absl::InvalidArgumentError(absl::StrCat(
        "unsupported NumPy dtype ",
        absl::CHexEscape(absl::ClippedSubstr(value, 1, value.find(',') - 2)),
        "; save a rectangular numeric array, for example numpy.stack(rows).astype('float32')"));
  }
  layout.is_big_endian = value[1] == '>';
  layout.scalar_type = {static_cast<Kind>(kKindCodes.find(value[2])),
                        static_cast<size_t>(value[3] - '0')};
  return absl::OkStatus();
}

// `value` starts with, for example, (1000, 64).
absl::Status ParseNpyShape(std::string_view value, DenseLayout& layout) {
  absl::ConsumePrefix(&value, "(");
  const std::string_view shape = value.substr(0, value.find(')'));
  const std::vector<std::string_view> extents = absl::StrSplit(shape, ',', absl::SkipWhitespace());
  layout.is_one_dimensional = extents.size() == 1;
  layout.column_count = 1;
  if (extents.empty() || extents.size() > 2 || !absl::SimpleAtoi(extents[0], &layout.row_count) ||
      (extents.size() == 2 && !absl::SimpleAtoi(extents[1], &layout.column_count))) {
    return absl::InvalidArgumentError(absl::StrCat("the array has shape (", absl::CHexEscape(shape),
                                                   "); expected (row count, dimension)"));
  }
  return absl::OkStatus();
}

absl::StatusOr<DenseLayout> ReadNpyLayout(const ByteSource& source) {
  ASSIGN_OR_RETURN(const std::string preamble, source.ReadString(0, kNpyMagic.size() + 2));
  const int major_version = static_cast<uint8_t>(preamble[kNpyMagic.size()]);
  if (!preamble.starts_with(kNpyMagic) || major_version < 1 || major_version > 3) {
    return absl::InvalidArgumentError("not a NumPy .npy file of format version 1 to 3");
  }
  ASSIGN_OR_RETURN(uint32_t header_bytes, ReadInteger<uint32_t>(source, preamble.size()));
  if (major_version == 1) header_bytes &= 0xffff;
  if (header_bytes > kMaxNpyHeaderBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the NumPy header has %d bytes; the limit is %d", header_bytes, kMaxNpyHeaderBytes));
  }
  const size_t header_offset = preamble.size() + (major_version == 1 ? 2 : 4);
  ASSIGN_OR_RETURN(const std::string header, source.ReadString(header_offset, header_bytes));

  DenseLayout layout{.data_offset = header_offset + header_bytes};
  ASSIGN_OR_RETURN(const std::string_view descriptor, FindNpyValue(header, "descr"));
  RETURN_IF_ERROR(ParseNpyDescriptor(descriptor, layout));
  ASSIGN_OR_RETURN(const std::string_view shape, FindNpyValue(header, "shape"));
  RETURN_IF_ERROR(ParseNpyShape(shape, layout));
  ASSIGN_OR_RETURN(const std::string_view fortran_order, FindNpyValue(header, "fortran_order"));
  layout.is_column_major = fortran_order.starts_with("True");
  return layout;
}

absl::StatusOr<DenseLayout> ReadHeader(const ByteSource& source, FileFormat format) {
  switch (format) {
    case FileFormat::kFbin:
      return ReadBigAnnLayout(source, {Kind::kFloat, 4});
    case FileFormat::kU8bin:
      return ReadBigAnnLayout(source, {Kind::kUnsigned, 1});
    case FileFormat::kI8bin:
      return ReadBigAnnLayout(source, {Kind::kSigned, 1});
    case FileFormat::kU64bin:
      return ReadBigAnnLayout(source, {Kind::kUnsigned, 8});
    case FileFormat::kFvecs:
      return ReadTexmexLayout(source, {Kind::kFloat, 4});
    case FileFormat::kBvecs:
      return ReadTexmexLayout(source, {Kind::kUnsigned, 1});
    case FileFormat::kNpy:
      return ReadNpyLayout(source);
    default:
      return absl::InvalidArgumentError("expected a binary matrix, such as .npy or .u64bin");
  }
}

absl::Status ValidateFileSize(const DenseLayout& layout, uint64_t file_bytes) {
  const uint64_t data_bytes = file_bytes - layout.data_offset;
  const uint64_t complete_row_count = data_bytes / layout.GetRowBytes();
  const std::string expected =
      absl::StrFormat("%d rows of %d %s values", layout.row_count, layout.column_count,
                      GetScalarTypeName(layout.scalar_type));
  if (complete_row_count < layout.row_count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "truncated file: expected %s, but it ends at row %d", expected, complete_row_count));
  }
  const uint64_t excess_bytes = data_bytes - layout.row_count * layout.GetRowBytes();
  if (excess_bytes == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("%d bytes follow the %s that the header declares", excess_bytes, expected));
}

}  // namespace

absl::StatusOr<DenseLayout> ReadDenseLayout(const ByteSource& source, FileFormat format) {
  ASSIGN_OR_RETURN(const DenseLayout layout, ReadHeader(source, format));
  RETURN_IF_ERROR(ValidateDimension(layout.column_count));
  RETURN_IF_ERROR(ValidateFileSize(layout, source.size()));
  return layout;
}

}  // namespace flashvec
