// Reads vectors and ids from the formats of dense_layout.h.
#include <algorithm>
#include <cstring>
#include <utility>

#include <absl/strings/str_format.h>

#include "dataset/dense_layout.h"
#include "dataset/format_reader.h"
#include "dataset/id_reader.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Large enough to amortize a request to an object store.
constexpr size_t kChunkBytes = size_t{8} << 20;

// Fills `bytes` from `offset` with values of the layout's type, converted to little-endian.
absl::Status ReadScalars(const ByteSource& source, const DenseLayout& layout, uint64_t offset,
                         std::span<char> bytes) {
  RETURN_IF_ERROR(source.ReadInto(layout.data_offset + offset, bytes));
  if (!layout.is_big_endian) return absl::OkStatus();
  const size_t width = layout.scalar_type.byte_count;
  for (char* value = bytes.data(); value != bytes.data() + bytes.size(); value += width) {
    std::reverse(value, value + width);
  }
  return absl::OkStatus();
}

class DenseReader final : public VectorReader {
 public:
  DenseReader(ByteSource source, const DenseLayout& layout, ElementType element_type)
      : source_(std::move(source)), layout_(layout), schema_{element_type, layout.column_count} {}

  const VectorSchema& schema() const override { return schema_; }

  absl::StatusOr<std::vector<RowRange>> SplitRows(uint64_t max_row_count) override {
    std::vector<RowRange> ranges;
    AppendEvenRanges({0, layout_.row_count}, max_row_count, ranges);
    return ranges;
  }

  absl::StatusOr<VectorBatch> ReadRows(const RowRange& range) override {
    RETURN_IF_ERROR(ValidateRowRange(range, layout_.row_count));
    Matrix vectors(range.row_count, schema_.dimension);
    const size_t chunk_row_count = kChunkBytes / layout_.GetRowBytes();
    for (size_t row = 0; row < range.row_count; row += chunk_row_count) {
      const RowRange chunk{range.first_row + row, std::min(chunk_row_count, range.row_count - row)};
      float* output = vectors.row(row).data();
      RETURN_IF_ERROR(layout_.is_column_major ? ReadColumnMajorChunk(chunk, output)
                                              : ReadRowMajorChunk(chunk, output));
    }
    return VectorBatch{std::move(vectors)};
  }

 private:
  absl::Status ReadRowMajorChunk(const RowRange& chunk, float* output) {
    const size_t row_bytes = layout_.GetRowBytes();
    buffer_.resize(chunk.row_count * row_bytes);
    RETURN_IF_ERROR(ReadScalars(source_, layout_, chunk.first_row * row_bytes, buffer_));
    for (size_t row = 0; row < chunk.row_count; ++row) {
      const char* bytes = &buffer_[row * row_bytes];
      if (layout_.row_prefix_bytes > 0) {
        uint32_t dimension = 0;
        std::memcpy(&dimension, bytes, sizeof(dimension));
        if (dimension != schema_.dimension) {
          return MakeRowDimensionError(chunk.first_row + row, dimension, schema_.dimension);
        }
      }
      DecodeComponents(schema_.element_type, bytes + layout_.row_prefix_bytes,
                       {output + row * schema_.dimension, schema_.dimension});
    }
    return absl::OkStatus();
  }

  absl::Status ReadColumnMajorChunk(const RowRange& chunk, float* output) {
    const size_t width = layout_.scalar_type.byte_count;
    buffer_.resize(chunk.row_count * width);
    std::vector<float> values(chunk.row_count);
    for (size_t column = 0; column < schema_.dimension; ++column) {
      const uint64_t offset = (column * layout_.row_count + chunk.first_row) * width;
      RETURN_IF_ERROR(ReadScalars(source_, layout_, offset, buffer_));
      DecodeComponents(schema_.element_type, buffer_.data(), values);
      for (size_t row = 0; row < chunk.row_count; ++row) {
        output[row * schema_.dimension + column] = values[row];
      }
    }
    return absl::OkStatus();
  }

  const ByteSource source_;
  const DenseLayout layout_;
  const VectorSchema schema_;
  std::vector<char> buffer_;
};

struct IdFile {
  ByteSource source;
  DenseLayout layout;
};

absl::StatusOr<IdFile> OpenIdFile(const InputFile& file) {
  const absl::StatusOr<FileFormat> format = GetFileFormat(file.path);
  if (!format.ok() || (*format != FileFormat::kU64bin && *format != FileFormat::kNpy)) {
    return absl::InvalidArgumentError("an id file must end in .u64bin or .npy");
  }
  ASSIGN_OR_RETURN(ByteSource source, ByteSource::Open(file));
  ASSIGN_OR_RETURN(const DenseLayout layout, ReadDenseLayout(source, *format));
  RETURN_IF_ERROR(ValidateIdType(layout.scalar_type));
  if (layout.column_count != 1) {
    return absl::InvalidArgumentError(
        absl::StrFormat("an id file must have 1 column, not %d", layout.column_count));
  }
  return IdFile{std::move(source), layout};
}

absl::StatusOr<std::vector<uint64_t>> ReadIdRange(const InputFile& file, const RowRange& range,
                                                  IdRange* id_range) {
  ASSIGN_OR_RETURN(const IdFile id_file, OpenIdFile(file));
  RETURN_IF_ERROR(ValidateRowRange(range, id_file.layout.row_count));
  const size_t width = id_file.layout.scalar_type.byte_count;
  std::vector<char> bytes(range.row_count * width);
  RETURN_IF_ERROR(ReadScalars(id_file.source, id_file.layout, range.first_row * width, bytes));
  std::vector<uint64_t> ids(range.row_count);
  for (size_t row = 0; row < ids.size(); ++row) {
    const absl::int128 value = DecodeIdValue(id_file.layout.scalar_type, &bytes[row * width]);
    ids[row] = static_cast<uint64_t>(value);
    if (id_range != nullptr) id_range->AddValue(value);
  }
  return ids;
}

}  // namespace

absl::StatusOr<std::unique_ptr<VectorReader>> OpenDenseReader(const ByteSource& source,
                                                              FileFormat format) {
  ASSIGN_OR_RETURN(const DenseLayout layout, ReadDenseLayout(source, format));
  if (layout.is_one_dimensional) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the array has shape (%d,); expected (row count, dimension)", layout.row_count));
  }
  ASSIGN_OR_RETURN(const ElementType element_type, GetElementType(layout.scalar_type));
  return std::make_unique<DenseReader>(source, layout, element_type);
}

absl::StatusOr<uint64_t> CountIds(const InputFile& file) {
  const absl::StatusOr<IdFile> id_file = OpenIdFile(file);
  if (!id_file.ok()) return AddContext(id_file.status(), file.path);
  return id_file->layout.row_count;
}

absl::StatusOr<std::vector<uint64_t>> ReadIds(const InputFile& file, uint64_t first_row,
                                              uint64_t row_count, IdRange* id_range) {
  absl::StatusOr<std::vector<uint64_t>> ids = ReadIdRange(file, {first_row, row_count}, id_range);
  if (!ids.ok()) return AddContext(ids.status(), file.path);
  return ids;
}

}  // namespace flashvec
