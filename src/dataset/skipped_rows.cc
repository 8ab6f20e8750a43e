#include "dataset/skipped_rows.h"

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <regex>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include "dataset/arrow_status.h"
#include "dataset/compressed_file.h"
#include "dataset/input_listing.h"
#include "dataset/json_vector_scan.h"
#include "dataset/text_vector_scan.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using std::filesystem::path;

// A scan ends after this many bytes without any vector. Unlike the lines of a table, the fields of
// JSON and the members of an archive differ from each other.
constexpr uint64_t kMaxTableProbeBytes = uint64_t{4} << 20;
constexpr uint64_t kMaxContainerProbeBytes = uint64_t{256} << 20;
// Bound the search for one file's sample to seconds, plus a few times the cost of parsing the file.
constexpr uint64_t kMinSearchedValueCount = uint64_t{1} << 28;
constexpr uint64_t kSearchedRowsPerSkippedRow = 64;
constexpr size_t kBatchValueCount = size_t{1} << 20;
// For components of unit vectors. Covers a quantization to int8.
constexpr double kComponentTolerance = 0.01;

// Finds .npy and Parquet files of vectors in a byte stream by their signatures.
class EmbeddedFileScanner {
 public:
  // A tar file ends with at least as much padding, so no signature is among its last bytes.
  static constexpr size_t kPrefixBytes = 1024;

  explicit EmbeddedFileScanner(const VectorSchema& schema)
      : shape_pattern_(absl::StrCat(R"('shape': \((\d{1,18}), )", schema.dimension, "\\)")) {
    // The Thrift encoding of a name in the schema of a Parquet footer.
    const std::string& name = schema.embedding_column;
    if (!name.empty()) column_marker_ = std::string{'\x18', static_cast<char>(name.size())} + name;
  }

  void ScanBlock(std::string_view block) {
    constexpr size_t kMaxPrefixCount = 4096;
    std::string_view rest = buffer_.append(block);
    for (; rest.size() >= kPrefixBytes; rest.remove_prefix(1)) {
      const std::string_view prefix = rest.substr(0, kPrefixBytes);
      if (prefix.starts_with("\x93NUMPY")) {
        const std::string header(prefix.substr(0, prefix.find('}')));
        if (std::smatch shape; std::regex_search(header, shape, shape_pattern_) &&
                               std::stoull(shape.str(1)) > kMaxStatisticsVectorCount) {
          prefixes_.emplace_back(prefix);
        }
      } else if (!column_marker_.empty() && prefix.starts_with("PAR1\x15")) {
        parquet_prefix_ = prefix;
      } else if (!parquet_prefix_.empty() && prefix.starts_with(column_marker_)) {
        prefixes_.push_back(std::exchange(parquet_prefix_, {}));
      }
      if (prefixes_.size() > kMaxPrefixCount) prefixes_.erase(prefixes_.end() - 2);
    }
    buffer_.erase(0, buffer_.size() - rest.size());
  }

  // The kPrefixBytes from the start of each file, even if it is shorter.
  const std::vector<std::string>& prefixes() const { return prefixes_; }

 private:
  const std::regex shape_pattern_;
  std::string column_marker_;
  std::string buffer_;
  std::string parquet_prefix_;
  std::vector<std::string> prefixes_;
};

absl::StatusOr<bool> ContainsAllPrefixes(const InputFile& skipped_file,
                                         std::span<const std::string> selected_paths,
                                         std::vector<std::string> prefixes) {
  for (size_t i = 0; i < selected_paths.size() && !prefixes.empty(); ++i) {
    ASSIGN_OR_RETURN(const auto source,
                     ByteSource::Open({skipped_file.filesystem, selected_paths[i]}));
    if (source.size() == 0) continue;
    ASSIGN_OR_RETURN(
        const std::string head,
        source.ReadString(0, std::min(source.size(), EmbeddedFileScanner::kPrefixBytes)));
    std::erase_if(prefixes, [&](const std::string& prefix) { return prefix.starts_with(head); });
  }
  return prefixes.empty();
}

// Returns the largest error of `values` if they have at most two decimal places, and otherwise 0.
double EstimateRoundingError(std::span<const float> values) {
  for (const double step : {1.0, 0.1, 0.01}) {
    const auto is_multiple = [&](float value) {
      return value == static_cast<float>(std::round(value / step) * step);
    };
    if (std::ranges::all_of(values, is_multiple)) return step / 2;
  }
  return 0;
}

// A conversion to another format may round and normalize a vector.
class VectorDirection {
 public:
  explicit VectorDirection(std::span<const float> values, double rounding_error = 0)
      : values_(values) {
    double squared_norm = 0;
    for (const double value : values) squared_norm += value * value;
    if (squared_norm > 0) scale_ = 1 / std::sqrt(squared_norm);
    tolerance_ += rounding_error * scale_;
  }

  bool IsCloseTo(const VectorDirection& other) const {
    return std::ranges::equal(values_, other.values_, [&](double value, double other_value) {
      return std::abs(value * scale_ - other_value * other.scale_) <= tolerance_;
    });
  }

 private:
  std::span<const float> values_;
  double scale_ = 0;
  double tolerance_ = kComponentTolerance;
};

// False only if all selected rows have been searched.
absl::StatusOr<bool> MayContainAllRows(const InputFile& skipped_file,
                                       std::span<const std::string> selected_paths,
                                       VectorReaderOptions options, size_t dimension,
                                       const TextRowSample& sample) {
  // For each sampled row, the vectors that start at its possible offsets.
  std::vector<std::vector<VectorDirection>> missing_rows;
  for (const std::span<const float> row : sample.rows()) {
    auto& candidates = missing_rows.emplace_back();
    for (size_t offset = 0; offset + dimension <= row.size(); ++offset) {
      candidates.emplace_back(row.subspan(offset, dimension),
                              EstimateRoundingError(row.subspan(offset, dimension)));
    }
  }
  options.accepts_invalid_vectors = true;
  const uint64_t max_row_count =
      kMinSearchedValueCount / dimension + kSearchedRowsPerSkippedRow * sample.row_count();
  uint64_t searched_row_count = 0;
  for (const std::string& selected_path : selected_paths) {
    ASSIGN_OR_RETURN(const auto reader,
                     VectorReader::Open({skipped_file.filesystem, selected_path}, options));
    if (reader->schema().dimension != dimension) continue;
    ASSIGN_OR_RETURN(const auto ranges, reader->SplitRows(kBatchValueCount / dimension));
    for (const RowRange& range : ranges) {
      ASSIGN_OR_RETURN(const VectorBatch batch, reader->ReadRows(range));
      for (size_t row = 0; row < batch.vectors.row_count(); ++row) {
        const VectorDirection direction(batch.vectors.row(row));
        std::erase_if(missing_rows, [&](const std::vector<VectorDirection>& candidates) {
          return std::ranges::any_of(candidates, [&](const VectorDirection& candidate) {
            return candidate.IsCloseTo(direction);
          });
        });
      }
      if (missing_rows.empty()) return true;
      searched_row_count += range.row_count;
      if (searched_row_count > max_row_count) return true;
    }
  }
  return false;
}

// Whether `original` is the source or a conversion of a selected file, as a.csv is of a.npy.
bool HasSelectedStem(path original, std::span<const std::string> selected_paths) {
  original.replace_extension();
  return std::ranges::any_of(selected_paths, [&](const std::string& selected_path) {
    return selected_path.starts_with(original.native()) &&
           path(selected_path).replace_extension() == original;
  });
}

}  // namespace

absl::StatusOr<bool> HasUnselectedRows(const InputFile& skipped_file, const VectorSchema& schema,
                                       std::span<const std::string> selected_paths,
                                       const VectorReaderOptions& options) {
  static const std::regex kTableExtension(R"((\.(csv|tsv|psv|tab|txt|dat|vec|emb))?)",
                                          std::regex::icase);
  static const std::regex kTarExtension(R"(\.(tar|tgz|tbz2|tzst))", std::regex::icase);
  static const std::regex kRotationSuffix(R"(\.\d[-_.\d]*$)");
  const path original = StripCompressionExtension(skipped_file.path);
  const std::string extension =
      path(std::regex_replace(original.filename().string(), kRotationSuffix, "")).extension();
  const bool is_table = std::regex_match(extension, kTableExtension);
  const bool is_tar = std::regex_match(extension, kTarExtension);
  const bool is_json = extension.empty() || absl::EqualsIgnoreCase(extension, ".json");
  // A single number is a scalar.
  if (schema.dimension < 2 || !(is_table || is_tar || is_json)) return false;
  if (!is_tar && HasSelectedStem(original, selected_paths)) return false;
  ASSIGN_OR_RETURN(const auto info,
                   FromArrow(skipped_file.filesystem->GetFileInfo(skipped_file.path)));
  // Opening a named pipe would block.
  if (!info.IsFile()) return false;
  const absl::StatusOr<ByteSource> source = ByteSource::Open(skipped_file);
  if (IsAccessDenied(source.status())) return false;
  RETURN_IF_ERROR(source.status());

  TextRowSample sample;
  DelimitedTextScanner table_scanner(schema.dimension, sample);
  JsonComponentScanner json_scanner(schema.dimension, sample);
  EmbeddedFileScanner file_scanner(schema);
  uint64_t byte_count = 0;
  RETURN_IF_ERROR(ReadDecompressedBlocks(skipped_file.path, *source, [&](std::string_view block) {
    if (is_table || is_tar) table_scanner.ScanBlock(block);
    if (is_json || is_tar) json_scanner.ScanBlock(block);
    if (is_tar) file_scanner.ScanBlock(block);
    byte_count += block.size();
    return sample.row_count() > 0 || !file_scanner.prefixes().empty() ||
           byte_count < (is_table ? kMaxTableProbeBytes : kMaxContainerProbeBytes);
  }));
  table_scanner.ScanBlock("\n");

  ASSIGN_OR_RETURN(const bool is_extracted,
                   ContainsAllPrefixes(skipped_file, selected_paths, file_scanner.prefixes()));
  if (!is_extracted) return true;
  if (!sample.has_ids() && sample.row_count() <= kMaxStatisticsVectorCount) return false;
  ASSIGN_OR_RETURN(const bool is_copy, MayContainAllRows(skipped_file, selected_paths, options,
                                                         schema.dimension, sample));
  return !is_copy;
}

}  // namespace flashvec
