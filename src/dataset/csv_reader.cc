#include "dataset/csv_reader.h"

#include <algorithm>
#include <string>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "dataset/id_value.h"
#include "dataset/line_cursor.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint64_t kMaxHeaderBytes = uint64_t{1} << 16;
constexpr size_t kMaxFieldCount = 1024;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// A tab is not indentation if it may follow an empty first field.
bool IsComment(std::string_view line, char delimiter) {
  line.remove_prefix(line.find_first_not_of(delimiter == '\t' ? " " : " \t"));
  return line == "#" || line.starts_with("# ");
}

struct Dialect {
  char delimiter = ',';
  size_t field_count = 1;
  bool starts_with_id = false;
};

Dialect DetectDialect(std::string_view first_line) {
  std::string unquoted_text;
  bool is_quoted = false;
  for (const char character : first_line) {
    if (character == '"') is_quoted = !is_quoted;
    if (!is_quoted) unquoted_text.push_back(character);
  }
  for (const char delimiter : {',', ';', '\t', '|'}) {
    const size_t delimiter_count = std::ranges::count(unquoted_text, delimiter);
    if (delimiter_count > 0) return {delimiter, delimiter_count + 1};
  }
  return {};
}

absl::Status MakeQuoteError() {
  return absl::InvalidArgumentError(
      "a double quote is not closed in its row, so the following rows would be part of one field; "
      "remove the quote, or quote the whole field and double the quotes inside it");
}

// Returns the index of the first quote from `position` on that is not doubled, or npos.
size_t FindClosingQuote(std::string_view text, size_t position) {
  position = text.find('"', position);
  while (position != std::string_view::npos && text.substr(position).starts_with("\"\"")) {
    position = text.find('"', position + 2);
  }
  return position;
}

std::string_view TrimField(std::string_view field) {
  field = absl::StripAsciiWhitespace(field);
  const bool is_quoted = field.size() >= 2 && field.starts_with('"') && field.ends_with('"');
  return is_quoted ? absl::StripAsciiWhitespace(field.substr(1, field.size() - 2)) : field;
}

// Splits `row`, after appending the lines of `cursor` that its quoted fields span. A quote is
// ordinary text unless it starts a field.
absl::Status SplitRow(char delimiter, LineCursor& cursor, std::string& row,
                      std::vector<std::string>& fields) {
  fields.clear();
  for (size_t start = 0; start <= row.size();) {
    size_t quote = start;
    const size_t initial_size = row.size();
    if (row[start] == '"') quote = FindClosingQuote(row, start + 1);
    while (quote == std::string::npos) {
      ASSIGN_OR_RETURN(const std::string_view line, cursor.ReadLine());
      if (line.empty() || row.size() > kMaxLineBytes) return MakeQuoteError();
      absl::StrAppend(&row, "\n", line);
      quote = FindClosingQuote(row, row.size() - line.size());
    }
    const size_t end = std::min(row.find(delimiter, quote), row.size());
    const std::string_view text = row;
    if (row.size() > initial_size &&
        absl::StripAsciiWhitespace(text.substr(quote, end - quote)) != "\"") {
      return MakeQuoteError();
    }
    fields.push_back(
        absl::StrReplaceAll(TrimField(text.substr(start, end - start)), {{"\"\"", "\""}}));
    start = end + 1;
  }
  return absl::OkStatus();
}

// Whether two lines of `row` have all fields and an integer in the same column. A writer that does
// not escape quotes then wrote them as two rows.
bool ContainsSeveralRows(std::string_view row, const Dialect& dialect) {
  if (!absl::StrContains(row, '\n')) return false;
  std::vector<int> integer_counts(dialect.field_count);
  for (const std::string_view line : absl::StrSplit(row, '\n')) {
    const std::vector<std::string_view> fields = absl::StrSplit(line, dialect.delimiter);
    if (fields.size() < dialect.field_count) continue;
    for (size_t column = 0; column < dialect.field_count; ++column) {
      // Surplus delimiters may precede or follow the column.
      const size_t shifted_column = column + fields.size() - dialect.field_count;
      const bool is_integer = ParseId(TrimField(fields[column])).ok() ||
                              ParseId(TrimField(fields[shifted_column])).ok();
      if (is_integer && ++integer_counts[column] > 1) return true;
    }
  }
  return false;
}

// Whether `comment` may be a row whose first field is text that starts with "# ".
bool MayBeRow(std::string_view comment, const Dialect& dialect) {
  const std::vector<std::string_view> fields = absl::StrSplit(comment, dialect.delimiter);
  return dialect.field_count > 1 && !dialect.starts_with_id &&
         fields.size() >= dialect.field_count &&
         std::any_of(fields.begin() + 1, fields.end(),
                     [](std::string_view field) { return ParseId(TrimField(field)).ok(); });
}

absl::Status ConsumeRows(LineCursor& cursor, uint64_t& row_number,
                         absl::FunctionRef<absl::Status(CsvRow)> consume) {
  Dialect dialect;
  std::string row;
  std::vector<std::string> fields;
  while (true) {
    ASSIGN_OR_RETURN(row, cursor.ReadLine());
    if (row.empty()) return absl::OkStatus();
    if (IsComment(row, dialect.delimiter)) {
      if (!MayBeRow(row, dialect)) continue;
      return absl::InvalidArgumentError(
          absl::StrCat("the line \"", absl::CHexEscape(row.substr(0, 64)),
                       "\" may be a comment or a row; delete it, or quote its first field"));
    }
    if (row_number == 1) dialect = DetectDialect(row);
    if (dialect.field_count > kMaxFieldCount) {
      return absl::InvalidArgumentError(absl::StrCat("the first row has ", dialect.field_count,
                                                     " fields; the limit is ", kMaxFieldCount));
    }
    RETURN_IF_ERROR(SplitRow(dialect.delimiter, cursor, row, fields));
    if (row_number == 1) dialect.starts_with_id = absl::EqualsIgnoreCase(fields.front(), "id");
    if (ContainsSeveralRows(row, dialect)) return MakeQuoteError();
    if (fields.size() != dialect.field_count) {
      return absl::InvalidArgumentError(absl::StrCat("Expected ", dialect.field_count,
                                                     " columns, got ", fields.size(), ": ",
                                                     absl::CHexEscape(row.substr(0, 64))));
    }
    if (!std::ranges::all_of(fields, &std::string::empty)) {
      RETURN_IF_ERROR(consume(std::vector<std::string_view>(fields.begin(), fields.end())));
    }
    ++row_number;
  }
}

}  // namespace

absl::Status ReadCsvRows(const ByteSource& source,
                         absl::FunctionRef<absl::Status(CsvRow)> consume) {
  ASSIGN_OR_RETURN(const std::string prefix,
                   source.ReadString(0, std::min(source.size(), kMaxHeaderBytes)));
  if (absl::StrContains(prefix, '\0')) {
    return absl::InvalidArgumentError("the file is binary or UTF-16; expected UTF-8 text");
  }
  LineCursor cursor(source, prefix.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0, "\r\n");
  uint64_t row_number = 1;
  const absl::Status status = ConsumeRows(cursor, row_number, consume);
  return AddContext(status, absl::StrCat("Row #", row_number));
}

}  // namespace flashvec
