#include "dataset/json_inspection.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/match.h>
#include <simdjson.h>

#include "dataset/json_values.h"
#include "dataset/json_vector_scan.h"
#include "dataset/line_cursor.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

using simdjson::dom::element;
using FieldPredicate = absl::FunctionRef<bool(std::string_view name, element value)>;

bool IsMatrixShape(element value, size_t dimension) {
  uint64_t column_count = 0;
  return dimension > 2 && GetVectorDimension(value) == 2 && value.at(0).is_uint64() &&
         value.at(1).get(column_count) == simdjson::SUCCESS && column_count == dimension;
}

size_t CountMatchingRows(element document, FieldPredicate matches) {
  size_t count = 0;
  if (simdjson::dom::array rows; document.get(rows) == simdjson::SUCCESS) {
    for (const element row : rows) count += CountMatchingRows(row, matches);
  } else if (simdjson::dom::object row; document.get(row) == simdjson::SUCCESS) {
    for (const auto [name, value] : row) {
      if (matches(name, value)) return 1;
    }
  }
  return count;
}

absl::StatusOr<size_t> CountMatchingRows(const ByteSource& source, size_t max_count,
                                         FieldPredicate matches) {
  simdjson::dom::parser parser;
  element document;
  if (source.size() <= kMaxLineBytes) {
    simdjson::padded_string text(source.size());
    RETURN_IF_ERROR(source.ReadInto(0, {text.data(), text.size()}));
    if (ParseJson(parser, text).get(document) == simdjson::SUCCESS && document.is_array()) {
      return std::min(CountMatchingRows(document, matches), max_count);
    }
  }
  size_t count = 0;
  for (LineCursor cursor(source, 0, "\r\n"); count < max_count;) {
    const absl::StatusOr<std::string_view> line = cursor.ReadLine();
    // No row exceeds kMaxLineBytes.
    if (absl::IsInvalidArgument(line.status())) break;
    RETURN_IF_ERROR(line.status());
    const bool is_binary = absl::StrContains(*line, '\0');
    if (line->empty() || is_binary) break;
    if (ParseJson(parser, *line).get(document) == simdjson::SUCCESS) {
      count += CountMatchingRows(document, matches);
    }
  }
  return std::min(count, max_count);
}

bool ContainsNumberList(element value, size_t dimension) {
  const size_t size = GetVectorDimension(value);
  bool is_found = size > 0 && (dimension == 0 || size == dimension);
  if (simdjson::dom::array array; value.get(array) == simdjson::SUCCESS) {
    for (const element child : array) is_found |= ContainsNumberList(child, dimension);
  } else if (simdjson::dom::object object; value.get(object) == simdjson::SUCCESS) {
    for (const auto field : object) is_found |= ContainsNumberList(field.value, dimension);
  }
  return is_found;
}

}  // namespace

absl::StatusOr<bool> IsJsonMetadata(const ByteSource& source, std::string_view embedding_field,
                                    size_t dimension) {
  simdjson::dom::parser parser;
  element document;
  if (source.size() <= kMaxLineBytes) {
    simdjson::padded_string text(source.size());
    RETURN_IF_ERROR(source.ReadInto(0, {text.data(), text.size()}));
    if (ParseJson(parser, text).get(document) == simdjson::SUCCESS) {
      const auto is_embedding = [&](std::string_view name, element) {
        return name == embedding_field;
      };
      return !ContainsNumberList(document, dimension) &&
             CountMatchingRows(document, is_embedding) <= 1;
    }
  }
  for (LineCursor cursor(source, 0);;) {
    const absl::StatusOr<std::string_view> line = cursor.ReadLine();
    if (absl::IsInvalidArgument(line.status())) return false;
    RETURN_IF_ERROR(line.status());
    if (line->empty()) return true;
    if (ParseJson(parser, *line).get(document) != simdjson::SUCCESS ||
        ContainsNumberList(document, dimension) ||
        document[embedding_field].error() == simdjson::SUCCESS) {
      return false;
    }
  }
}

absl::StatusOr<size_t> CountJsonRowsWithNumberList(const ByteSource& source, size_t max_count) {
  return CountMatchingRows(source, max_count, [](std::string_view, element value) {
    return GetVectorDimension(value) > 0;
  });
}

absl::StatusOr<bool> ContainsJsonVectors(const ByteSource& source, std::string_view embedding_field,
                                         size_t dimension) {
  ASSIGN_OR_RETURN(
      const size_t count, CountMatchingRows(source, 1, [&](std::string_view name, element value) {
        const size_t size = GetVectorDimension(value);
        if (name == embedding_field) {
          return value.is_null() || (size > 0 && !IsMatrixShape(value, dimension));
        }
        return size > 0 &&
               (dimension == 0 || (size == dimension && !IsStatisticName(std::string(name))));
      }));
  if (count > 0) return true;
  // Statistics are one object. Several are rows, as of "embedding_mean" after mean pooling.
  const auto is_vector = [&](std::string_view, element value) {
    return dimension > 0 && GetVectorDimension(value) == dimension;
  };
  ASSIGN_OR_RETURN(const size_t object_count, CountMatchingRows(source, 2, is_vector));
  if (object_count > 1) return true;
  return ScanForVectorRows(source, embedding_field, dimension);
}

}  // namespace flashvec
