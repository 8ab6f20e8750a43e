#include "dataset/json_inspection.h"

#include <algorithm>
#include <bit>
#include <string>

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <simdjson.h>

#include "dataset/json_text.h"
#include "dataset/json_values.h"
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

// Whether `value` is a string of `dimension` delimited numbers, or a list of as many in strings.
bool IsNumberText(element value, size_t dimension) {
  size_t count = 0;
  const auto count_numbers = [&](element string) {
    std::string_view text;
    if (string.get(text) != simdjson::SUCCESS) return false;
    for (const std::string_view token :
         absl::StrSplit(text, absl::ByAnyChar("[](){},;| \t\r\n"), absl::SkipEmpty())) {
      if (double number = 0; !absl::SimpleAtod(token, &number)) return false;
      ++count;
    }
    return true;
  };
  if (simdjson::dom::array strings; value.get(strings) == simdjson::SUCCESS) {
    for (const element string : strings) {
      if (!count_numbers(string)) return false;
    }
  } else if (!count_numbers(value)) {
    return false;
  }
  return count > 1 && count == dimension;
}

// Whether `value` is base64 of `dimension` components, or so long that it may be another binary
// encoding of them, such as hexadecimal or one with a header.
bool IsBinaryText(element value, size_t dimension) {
  // The name of a model and a hash are valid base64 too.
  constexpr size_t kMinTextBytes = 12;
  constexpr size_t kMaxHashBytes = 128;
  std::string_view text;
  std::string bytes;
  if (value.get(text) != simdjson::SUCCESS || text.size() < kMinTextBytes ||
      absl::StrContains(text, ' ') || !absl::Base64Unescape(text, &bytes)) {
    return false;
  }
  if (text.size() > kMaxHashBytes) return bytes.size() >= dimension;
  if (std::ranges::all_of(text, absl::ascii_isxdigit)) return false;
  return text.size() % 4 == 0 && dimension > 0 && bytes.size() % dimension == 0 &&
         std::has_single_bit(bytes.size() / dimension);
}

// Parses the first object of an array whose end is not in `text`, as an array of that object.
bool ParseFirstArrayRow(simdjson::dom::parser& parser, std::string_view text, element& document) {
  // Each closing brace may end the object, so this bounds the time.
  constexpr int kMaxAttemptCount = 64;
  if (!StripJsonPreamble(text).starts_with('[')) return false;
  size_t end = text.find('}');
  for (int attempt = 0; attempt < kMaxAttemptCount && end != std::string_view::npos; ++attempt) {
    const simdjson::padded_string array(std::string(text.substr(0, end + 1)) + "]");
    if (ParseJson(parser, array).get(document) == simdjson::SUCCESS) return true;
    end = text.find('}', end + 1);
  }
  return false;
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
  simdjson::padded_string text(std::min<uint64_t>(source.size(), kMaxLineBytes));
  RETURN_IF_ERROR(source.ReadInto(0, {text.data(), text.size()}));
  if (text.size() == source.size() && ParseJson(parser, text).get(document) == simdjson::SUCCESS &&
      document.is_array()) {
    return std::min(CountMatchingRows(document, matches), max_count);
  }
  if (ParseFirstArrayRow(parser, text, document) && CountMatchingRows(document, matches) > 0) {
    return 1;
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

// Whether `value` has a vector in any encoding, or several rows with `embedding_field`, at any
// depth. `is_embedding` is true inside that field.
bool ContainsVector(element value, std::string_view embedding_field, size_t dimension,
                    bool is_embedding = false) {
  const size_t size = GetVectorDimension(value);
  bool is_found = (size > 0 && (dimension == 0 || size == dimension)) ||
                  IsNumberText(value, dimension) ||
                  (is_embedding && IsBinaryText(value, dimension));
  size_t row_count = 0;
  if (simdjson::dom::array array; value.get(array) == simdjson::SUCCESS) {
    for (const element child : array) {
      is_found |= ContainsVector(child, embedding_field, dimension, is_embedding);
      if (child[embedding_field].error() == simdjson::SUCCESS) ++row_count;
    }
  } else if (simdjson::dom::object object; value.get(object) == simdjson::SUCCESS) {
    for (const auto [name, child] : object) {
      is_found |= ContainsVector(child, embedding_field, dimension,
                                 is_embedding || name == embedding_field);
    }
  }
  return is_found || row_count > 1;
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
      return !ContainsVector(document, embedding_field, dimension);
    }
  }
  for (LineCursor cursor(source, 0);;) {
    const absl::StatusOr<std::string_view> line = cursor.ReadLine();
    if (absl::IsInvalidArgument(line.status())) return false;
    RETURN_IF_ERROR(line.status());
    if (line->empty()) return true;
    if (ParseJson(parser, *line).get(document) != simdjson::SUCCESS ||
        ContainsVector(document, embedding_field, dimension) ||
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
  ASSIGN_OR_RETURN(const size_t count,
                   CountMatchingRows(source, 1, [&](std::string_view name, element value) {
                     const size_t size = GetVectorDimension(value);
                     if (name == embedding_field) {
                       return value.is_null() || (size > 0 && !IsMatrixShape(value, dimension)) ||
                              IsNumberText(value, dimension) || IsBinaryText(value, dimension);
                     }
                     return size > 0 && (dimension == 0 || size == dimension);
                   }));
  return count > 0;
}

}  // namespace flashvec
