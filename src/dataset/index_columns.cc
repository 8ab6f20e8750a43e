#include "dataset/index_columns.h"

#include <algorithm>
#include <regex>

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "dataset/format_reader.h"
#include "dataset/vector_reader.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Returns the letters and digits of `name`, in lowercase.
std::string NormalizeColumnName(std::string name) {
  std::erase_if(name, [](char c) { return absl::ascii_ispunct(c) || absl::ascii_isspace(c); });
  return absl::AsciiStrToLower(name);
}

absl::Status MakeAbsentEmbeddingError(std::string_view column) {
  return absl::InvalidArgumentError(absl::StrFormat(
      "the model has the vectors of the column '%s', which the file lacks, and another column may "
      "hold those of another model of the index; pass --embedding-column",
      column));
}

}  // namespace

IndexColumns GetIndexColumns(const pb::VersionManifest& manifest) {
  const pb::InputSource& source = manifest.source();
  IndexColumns columns{source.id_column(), source.embedding_column(),
                       source.inferred_embedding_column()};
  columns.may_have_unused_id_column =
      source.has_has_unused_id_column()
          ? source.has_unused_id_column()
          : !source.id_column().empty() && !IsDefaultIdColumn(source.id_column());
  for (const pb::AttributeColumn& column : manifest.codec().attributes()) {
    columns.attribute_names.push_back(column.name());
  }
  return columns;
}

absl::StatusOr<std::vector<std::string>> ReadColumnNames(const InputFile& file,
                                                         std::vector<std::string> index_columns) {
  const auto reader = VectorReader::Open(file, {.ignores_ids = true, .ignores_vectors = true});
  if (absl::IsInvalidArgument(reader.status())) return std::vector<std::string>();
  RETURN_IF_ERROR(reader.status());
  std::vector<std::string> names = (*reader)->schema().other_columns;
  std::erase_if(index_columns, [&](const std::string& name) {
    return name.empty() || absl::c_contains(names, name);
  });
  if (index_columns.empty()) return names;
  // Writers such as Spark omit a field that is null.
  RETURN_IF_ERROR((*reader)->VisitOtherColumns([&](std::span<const std::string> row_names) {
    for (const std::string& name : index_columns) {
      if (absl::c_contains(row_names, name) && !absl::c_contains(names, name))
        names.push_back(name);
    }
  }));
  return names;
}

bool IsDefaultIdColumn(std::string_view name) { return absl::EqualsIgnoreCase(name, "id"); }

std::string InheritColumn(const std::string& index_column,
                          std::span<const std::string> column_names) {
  return absl::c_contains(column_names, index_column) ? index_column : "";
}

absl::StatusOr<std::string> InheritIdColumn(const IndexColumns& index,
                                            std::span<const std::string> column_names) {
  std::string id_column = InheritColumn(index.id_column, column_names);
  const auto default_column = std::ranges::find_if(column_names, IsDefaultIdColumn);
  if (!id_column.empty() || default_column == column_names.end()) return id_column;
  for (const std::string& name : column_names) {
    if (index.id_column.empty() || name == *default_column ||
        NormalizeColumnName(name) != NormalizeColumnName(index.id_column)) {
      continue;
    }
    return absl::InvalidArgumentError(absl::StrFormat(
        "the index has the ids of the column '%s', and the file has both '%s' and '%s'; pass "
        "--id-column",
        index.id_column, name, *default_column));
  }
  if (!index.may_have_unused_id_column) return id_column;
  return absl::InvalidArgumentError(absl::StrFormat(
      "the index has the ids of %1$s, so the column '%2$s' may hold another key; pass --id-column "
      "%2$s if it holds the ids",
      index.id_column.empty() ? "--ids or --row-index-ids"
                              : "the column '" + index.id_column + "', which the file lacks",
      *default_column));
}

absl::StatusOr<std::string> InheritEmbeddingColumn(const IndexColumns& index,
                                                   std::span<const std::string> column_names) {
  std::string column = InheritColumn(index.embedding_column, column_names);
  if (column == index.embedding_column || column_names.empty() || !index.has_other_models) {
    return column;
  }
  return MakeAbsentEmbeddingError(index.embedding_column);
}

absl::Status CheckInferredEmbeddingColumn(const IndexColumns& index, const std::string& name) {
  const std::string& expected_name = index.inferred_embedding_column;
  if (!index.has_other_models || expected_name.empty() || name.empty() || name == expected_name) {
    return absl::OkStatus();
  }
  return MakeAbsentEmbeddingError(expected_name);
}

absl::Status CheckSameKindOfEmbedding(std::string_view path, const std::string& name,
                                      const std::string& first_name) {
  static const std::regex kQueryName("user|quer(y|ies)", std::regex::icase);
  if (name.empty() ||
      std::regex_search(name, kQueryName) == std::regex_search(first_name, kQueryName)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrCat(path, " has its vectors in '", name, "', but an earlier file in '", first_name,
                   "'; omit the files of one kind with --exclude, or give the columns one name"));
}

absl::Status CheckPartitionIsBelowInput(std::string_view path, std::string_view attribute,
                                        std::span<const std::string> input_paths) {
  const std::string_view directory = FindPartitionDirectory(path, attribute);
  const std::string prefix = absl::StrCat(directory, "/");
  const auto is_in_directory = [&](const std::string& input_path) {
    return input_path == directory || input_path.starts_with(prefix);
  };
  if (directory.empty() || std::ranges::none_of(input_paths, is_in_directory)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "%1$s has no column '%2$s', and the directory %3$s is not below --input; name the attributes "
      "with --attribute-columns, including '%2$s' only if that directory has its value",
      path, attribute, directory));
}

}  // namespace flashvec
