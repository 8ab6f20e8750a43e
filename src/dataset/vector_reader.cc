#include "dataset/vector_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include <absl/strings/str_format.h>

#include "dataset/format_reader.h"
#include "dataset/input_selection.h"
#include "index/attributes/key_conversion.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Most files are one batch and need no copy. The limit bounds what a corrupt row count allocates.
constexpr uint64_t kMaxBatchValueCount = uint64_t{1} << 27;

template <typename T>
absl::StatusOr<T> AddPathToError(absl::StatusOr<T> result, std::string_view path) {
  if (!result.ok()) return AddContext(result.status(), path);
  return result;
}

absl::StatusOr<std::unique_ptr<VectorReader>> OpenFormatReader(const InputFile& file,
                                                               const VectorReaderOptions& options) {
  ASSIGN_OR_RETURN(const ByteSource source, ByteSource::Open(file));
  if (options.expected_file_bytes && source.size() != *options.expected_file_bytes) {
    return absl::UnavailableError(absl::StrFormat("the size changed from %d to %d bytes",
                                                  *options.expected_file_bytes, source.size()));
  }
  ASSIGN_OR_RETURN(const FileFormat format, DetectFileFormat(file.path, source));
  if (format == FileFormat::kParquet) return OpenParquetReader(file.path, source, options);
  if (format == FileFormat::kJsonLines) return OpenJsonLinesReader(file.path, source, options);
  if (options.ignores_vectors) {
    return absl::InvalidArgumentError("only Parquet and JSON Lines files have attributes");
  }
  if (!options.attribute_columns.empty()) {
    return absl::InvalidArgumentError("--attribute-columns needs Parquet or JSON Lines input");
  }
  if (!options.id_column.empty() && !options.accepts_ambiguous_columns) {
    return absl::InvalidArgumentError("--id-column needs Parquet or JSON Lines input; pass --ids");
  }
  return OpenDenseReader(source, format);
}

// Adds what is common to all formats: canonical vectors, attribute types, and the file's path in
// every error.
class CanonicalizingReader final : public VectorReader {
 public:
  CanonicalizingReader(std::unique_ptr<VectorReader> reader, std::string path,
                       const VectorReaderOptions& options)
      : reader_(std::move(reader)),
        path_(std::move(path)),
        metric_(options.metric),
        accepts_invalid_vectors_(options.accepts_invalid_vectors) {
    if (options.attribute_types.empty()) return;
    for (const std::string& name : options.attribute_columns) {
      const auto entry = options.attribute_types.find(name);
      attribute_types_.push_back(entry != options.attribute_types.end() ? entry->second
                                                                        : KeyType::kNull);
    }
  }

  const VectorSchema& schema() const override { return reader_->schema(); }

  absl::Status VisitOtherColumns(ColumnVisitor visit) override {
    return AddContext(reader_->VisitOtherColumns(visit), path_);
  }

  absl::StatusOr<std::vector<RowRange>> SplitRows(uint64_t max_row_count) override {
    return AddPathToError(reader_->SplitRows(max_row_count), path_);
  }

  absl::StatusOr<VectorBatch> ReadRows(const RowRange& range) override {
    return AddPathToError(ReadCanonicalRows(range), path_);
  }

 private:
  absl::StatusOr<VectorBatch> ReadCanonicalRows(const RowRange& range) {
    ASSIGN_OR_RETURN(VectorBatch batch, reader_->ReadRows(range));
    for (size_t row = 0; row < batch.vectors.row_count(); ++row) {
      const absl::Status status = CanonicalizeVector(metric_, batch.vectors.row(row));
      if (status.ok() || accepts_invalid_vectors_) continue;
      const bool was_narrowed = schema().element_type == ElementType::kFloat64;
      return MakeRowError(
          range.first_row + row,
          absl::StrFormat("%s%s", was_narrowed ? "converted to float32, " : "", status.message()));
    }
    if (attribute_types_.empty()) return batch;
    for (std::string& tuple : batch.attribute_tuples) tuple = ConvertTuple(tuple);
    return batch;
  }

  std::string ConvertTuple(std::string_view tuple) const {
    std::string result;
    for (const KeyType type : attribute_types_) {
      const std::string_view key = ConsumeKey(tuple);
      if (type == KeyType::kNull || HasType(key, type)) {
        AppendKey(key, result).IgnoreError();
      } else {
        AppendKey(ConvertKey(key, type).value_or(std::string(key)), result).IgnoreError();
      }
    }
    return result;
  }

  const std::unique_ptr<VectorReader> reader_;
  const std::string path_;
  const Metric metric_;
  const bool accepts_invalid_vectors_;
  // By attribute, or empty. kNull keeps the types of the file.
  std::vector<KeyType> attribute_types_;
};

absl::Status AppendBatch(VectorBatch batch, VectorBatch& result) {
  if (result.vectors.row_count() == 0) {
    result = std::move(batch);
    return absl::OkStatus();
  }
  if (batch.vectors.dimension() != result.vectors.dimension()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the dimension is %d, but that of the preceding files is %d",
                        batch.vectors.dimension(), result.vectors.dimension()));
  }
  if (batch.ids.empty() != result.ids.empty()) {
    return absl::InvalidArgumentError("only some of the files have an id column");
  }
  result.vectors.AppendRows(batch.vectors);
  result.ids.insert(result.ids.end(), batch.ids.begin(), batch.ids.end());
  result.id_range.AddRange(batch.id_range);
  std::ranges::move(batch.attribute_tuples, std::back_inserter(result.attribute_tuples));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::unique_ptr<VectorReader>> VectorReader::Open(
    const InputFile& file, const VectorReaderOptions& options) {
  ASSIGN_OR_RETURN(auto reader, AddPathToError(OpenFormatReader(file, options), file.path));
  return std::make_unique<CanonicalizingReader>(std::move(reader), file.path, options);
}

absl::StatusOr<VectorBatch> ReadVectors(const InputFile& pattern,
                                        const VectorReaderOptions& options,
                                        uint64_t max_row_count) {
  ASSIGN_OR_RETURN(const std::vector<InputFile> files, ExpandInputPattern(pattern));
  return ReadVectorFiles(files, options, max_row_count);
}

absl::StatusOr<VectorBatch> ReadVectorFiles(std::span<const InputFile> files,
                                            const VectorReaderOptions& options,
                                            uint64_t max_row_count) {
  VectorBatch result;
  for (const InputFile& file : files) {
    ASSIGN_OR_RETURN(const auto reader, VectorReader::Open(file, options));
    ASSIGN_OR_RETURN(
        const auto ranges,
        reader->SplitRows(kMaxBatchValueCount / std::max<size_t>(reader->schema().dimension, 1)));
    for (RowRange range : ranges) {
      range.row_count = std::min(range.row_count, max_row_count - result.vectors.row_count());
      ASSIGN_OR_RETURN(VectorBatch batch, reader->ReadRows(range));
      RETURN_IF_ERROR(AddContext(AppendBatch(std::move(batch), result), file.path));
      if (result.vectors.row_count() == max_row_count) return result;
    }
  }
  return result;
}

}  // namespace flashvec
