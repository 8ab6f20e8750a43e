// Matches the columns of a file with those from which an index was built. Builds, writes and id
// lists share these rules; see docs/reference/input.md.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "dataset/input_file.h"
#include "flashvec/internal/manifest.pb.h"

namespace flashvec {

struct IndexColumns {
  // Empty unless an option of the build named them.
  std::string id_column;
  std::string embedding_column;
  // The column that the build read without such an option, if the version records it.
  std::string inferred_embedding_column;
  // Whether the input of the build may have had a column "id" with other values than the ids.
  bool may_have_unused_id_column = false;
  // Whether the index has or had another model, whose vectors may be in another column.
  bool has_other_models = false;
  std::vector<std::string> attribute_names;
};

IndexColumns GetIndexColumns(const pb::VersionManifest& manifest);

// Empty for a matrix, and for a file without rows or with an error that its reader will report. In
// JSON Lines, the fields of the first row, and those of `index_columns` that any other row has.
absl::StatusOr<std::vector<std::string>> ReadColumnNames(const InputFile& file,
                                                         std::vector<std::string> index_columns);

// Whether `name` is "id", in any letter case.
bool IsDefaultIdColumn(std::string_view name);

// Returns `index_column` if it is one of `column_names`. Otherwise returns an empty string, with
// which a reader selects its default.
std::string InheritColumn(const std::string& index_column,
                          std::span<const std::string> column_names);

// InheritColumn for a file whose ids must be those of existing rows. Returns INVALID_ARGUMENT if
// the default could select another key.
absl::StatusOr<std::string> InheritIdColumn(const IndexColumns& index,
                                            std::span<const std::string> column_names);

// InheritColumn for a file whose vectors must be of the index's model. Returns INVALID_ARGUMENT if
// the default could select those of another.
absl::StatusOr<std::string> InheritEmbeddingColumn(const IndexColumns& index,
                                                   std::span<const std::string> column_names);

// Applies the rule of InheritEmbeddingColumn to the inferred column of `index`. `name` is the
// column that the reader of a file inferred, and is empty for a matrix.
absl::Status CheckInferredEmbeddingColumn(const IndexColumns& index, const std::string& name);

// Parts may name their embedding column differently, but users or queries are not items. `name` is
// that of the file at `path`, and `first_name` that of the first file.
absl::Status CheckSameKindOfEmbedding(std::string_view path, const std::string& name,
                                      const std::string& first_name);

// For an `attribute` that the command does not name, and that the file at `path` lacks. Returns
// INVALID_ARGUMENT if its partition directory is one of `input_paths` or above one, since that name
// may describe the job instead of the rows.
absl::Status CheckPartitionIsBelowInput(std::string_view path, std::string_view attribute,
                                        std::span<const std::string> input_paths);

}  // namespace flashvec
