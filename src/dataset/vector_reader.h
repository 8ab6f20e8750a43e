// Reads vectors and ids from the files that users supply:
//   .fbin .u8bin .i8bin   big-ann-benchmarks matrices
//   .npy                  two-dimensional arrays of either byte order and either memory order
//   .fvecs .bvecs         TEXMEX records
//   .parquet              an embedding column (a list or Spark ML vector) and an optional id column
//   .jsonl .ndjson .json  one object per line, with an embedding field and an optional id field
//
// Malformed content is INVALID_ARGUMENT, and the message names the file and, where there is one,
// the row (counted from 0). A missing file is NOT_FOUND and a failed read is UNAVAILABLE.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "dataset/id_value.h"
#include "dataset/input_file.h"
#include "index/attributes/attribute_tuple.h"
#include "index/metric.h"
#include "util/matrix.h"

namespace flashvec {

// How a file stores components. Readers convert all of them to float32.
enum class ElementType { kFloat32, kFloat16, kFloat64, kUint8, kInt8 };

struct VectorReaderOptions {
  // Rows are returned in the canonical form for this metric (see CanonicalizeVector); kL2 leaves
  // the values as they are.
  Metric metric = kL2;
  // Parquet and JSON Lines. Empty selects the only list of numbers in a row, unless another column
  // is as likely to hold the embeddings in a form that cannot be read.
  std::string embedding_column;
  // Parquet and JSON Lines. Empty selects "id" if the file has it. Negative ids are stored as
  // their 64-bit two's complement.
  std::string id_column;
  // Takes the place of an empty `embedding_column` if the file has such a list of numbers. For a
  // query log, which is refused if another column has vectors of the same dimension.
  std::string preferred_embedding_column;
  // The caller requires the dimension of the items, so a nested list of another size, such as the
  // results of a query, is no alternative to the embedding column.
  bool is_query_log = false;
  // Neither selects nor validates an id column.
  bool ignores_ids = false;
  // Reads only the ids and attributes of Parquet or JSON Lines, with a dimension of 0. A missing
  // field is then no null: every JSON row must have the fields of the first.
  bool ignores_vectors = false;
  // Parquet and JSON Lines. A field that a JSON row lacks is null.
  std::vector<std::string> attribute_columns;
  // By name: the type that an attribute's values get where ConvertKey allows it. Neither these
  // columns nor `attribute_columns` are taken for the embeddings.
  std::map<std::string, KeyType> attribute_types;
  // The attributes whose partition directories hold strings, even where a value reads as a number.
  std::vector<std::string> string_partition_columns;
  // Those whose directories hold integers, even with leading zeros.
  std::vector<std::string> integer_partition_columns;
  // Returns vectors that CanonicalizeVector refuses, for a caller that reports them one by one.
  bool accepts_invalid_vectors = false;
  // For the input of an existing version, which a release with fewer checks may have built. Refuses
  // neither other possible id or embedding columns, nor `id_column` for a matrix. Like that
  // release, selects neither a Spark ML vector nor a pandas range index.
  bool accepts_ambiguous_columns = false;
  // If set, a file of another size is UNAVAILABLE.
  std::optional<uint64_t> expected_file_bytes;
  // Parquet. A file whose pages need more memory to decode a column is RESOURCE_EXHAUSTED.
  int64_t max_decoder_bytes = std::numeric_limits<int64_t>::max();
};

struct VectorSchema {
  ElementType element_type = ElementType::kFloat32;
  // 1 to kMaxDimension; 0 only for a file without rows whose format does not state it.
  size_t dimension = 0;
  // Empty in a format without columns, and in a file without rows.
  std::string embedding_column;
  bool has_ids = false;
  // The columns besides the embeddings and the ids. In JSON Lines, those of the first row.
  std::vector<std::string> other_columns;
  // If no id column was found: the first value of an unnamed pandas index that counts the rows.
  uint64_t row_counter_start = 0;
  // Parquet, by name: the type of each attribute column, which may be kNull.
  std::map<std::string, KeyType> attribute_types;
};

// Consecutive rows of one file, which another process can read without the rows before them.
struct RowRange {
  uint64_t first_row = 0;
  uint64_t row_count = 0;
  // Where `first_row` starts in a JSON Lines file; 0 in the other formats.
  uint64_t byte_offset = 0;
  // Whether `first_row` is inside a Parquet row group. A reader that has not just read the range
  // before must then decode the group from its start.
  bool continues_row_group = false;
  // Bit i is set if the file has the field of attribute i, or its column beside a partition
  // directory. A row without a value is then null. A caller may set the bit for a file that lacks
  // it.
  uint32_t stored_attribute_mask = 0;

  bool operator==(const RowRange&) const = default;
};

struct VectorBatch {
  Matrix vectors;             // [row_count, dimension]
  std::vector<uint64_t> ids;  // [row_count] if the schema has ids, otherwise empty
  // [row_count] if there are attribute columns; see index/attributes/attribute_tuple.h.
  std::vector<std::string> attribute_tuples;
  IdRange id_range;
};

// Not thread-safe; open one reader per thread.
class VectorReader {
 public:
  // Reads and validates only the header, footer or first row, and checks the file size against it.
  static absl::StatusOr<std::unique_ptr<VectorReader>> Open(const InputFile& file,
                                                            const VectorReaderOptions& options);
  virtual ~VectorReader() = default;

  virtual const VectorSchema& schema() const = 0;

  // Calls `visit` with the columns besides the embeddings and the ids: once, or in JSON Lines for
  // each row.
  using ColumnVisitor = absl::FunctionRef<void(std::span<const std::string> column_names)>;
  virtual absl::Status VisitOtherColumns(ColumnVisitor visit) {
    visit(schema().other_columns);
    return absl::OkStatus();
  }

  // Returns non-empty ranges of at most `max_row_count` rows that cover the file in order. Parquet
  // ranges end at row group boundaries where possible. Scans the whole of a JSON Lines file.
  virtual absl::StatusOr<std::vector<RowRange>> SplitRows(uint64_t max_row_count) = 0;

  // Reads a range that SplitRows returned for this file, or a prefix of one. In every format but
  // JSON Lines, any other range within the file is also valid.
  virtual absl::StatusOr<VectorBatch> ReadRows(const RowRange& range) = 0;
};

// Reads the first `max_row_count` rows of the files that `pattern` names (see ExpandInputPattern),
// concatenated. They must agree in dimension and in whether they have ids.
absl::StatusOr<VectorBatch> ReadVectors(
    const InputFile& pattern, const VectorReaderOptions& options = {},
    uint64_t max_row_count = std::numeric_limits<uint64_t>::max());
absl::StatusOr<VectorBatch> ReadVectorFiles(std::span<const InputFile> files,
                                            const VectorReaderOptions& options,
                                            uint64_t max_row_count);

}  // namespace flashvec
