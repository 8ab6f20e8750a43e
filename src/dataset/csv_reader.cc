#include "dataset/csv_reader.h"

#include <algorithm>
#include <string>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/array.h>
#include <arrow/csv/reader.h>
#include <arrow/io/interfaces.h>

#include "dataset/arrow_status.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr uint64_t kMaxHeaderBytes = uint64_t{1} << 16;
constexpr size_t kMaxFieldCount = 1024;

bool IsComment(std::string_view line) { return line == "#" || line.starts_with("# "); }

bool IsBlankOrComment(std::string_view line) {
  line = absl::StripAsciiWhitespace(line);
  return line.empty() || IsComment(line);
}

struct Dialect {
  char delimiter = ',';
  size_t field_count = 1;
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

absl::StatusOr<std::shared_ptr<arrow::csv::StreamingReader>> OpenReader(const ByteSource& source,
                                                                        const Dialect& dialect) {
  if (dialect.field_count > kMaxFieldCount) {
    return absl::InvalidArgumentError(absl::StrCat("the first row has ", dialect.field_count,
                                                   " fields; the limit is ", kMaxFieldCount));
  }
  auto read_options = arrow::csv::ReadOptions::Defaults();
  // Only a serial read knows the row of an error.
  read_options.use_threads = false;
  auto parse_options = arrow::csv::ParseOptions::Defaults();
  parse_options.delimiter = dialect.delimiter;
  parse_options.newlines_in_values = true;
  parse_options.invalid_row_handler = [](const arrow::csv::InvalidRow& row) {
    return IsBlankOrComment(row.text) ? arrow::csv::InvalidRowResult::Skip
                                      : arrow::csv::InvalidRowResult::Error;
  };
  auto convert_options = arrow::csv::ConvertOptions::Defaults();
  for (size_t column = 0; column < dialect.field_count; ++column) {
    read_options.column_names.push_back(absl::StrCat(column));
    convert_options.column_types[absl::StrCat(column)] = arrow::binary();
  }
  ASSIGN_OR_RETURN(const auto stream, FromArrow(arrow::io::RandomAccessFile::GetStream(
                                          source.arrow_file(), 0, source.size())));
  return FromArrow(arrow::csv::StreamingReader::Make(arrow::io::default_io_context(), stream,
                                                     read_options, parse_options, convert_options));
}

// Arrow keeps quotes that follow a space.
std::string_view TrimField(std::string_view field) {
  field = absl::StripAsciiWhitespace(field);
  const bool is_quoted = field.size() >= 2 && field.starts_with('"') && field.ends_with('"');
  return is_quoted ? field.substr(1, field.size() - 2) : field;
}

absl::Status ConsumeRows(arrow::csv::StreamingReader& reader,
                         absl::FunctionRef<absl::Status(CsvRow)> consume) {
  std::vector<std::string_view> fields;
  uint64_t row_number = 1;
  while (true) {
    ASSIGN_OR_RETURN(const auto batch, FromArrow(reader.Next()));
    if (batch == nullptr) return absl::OkStatus();
    const arrow::ArrayVector& columns = batch->columns();
    for (int64_t index = 0; index < batch->num_rows(); ++index, ++row_number) {
      fields.clear();
      for (const auto& column : columns) {
        fields.push_back(TrimField(static_cast<const arrow::BinaryArray&>(*column).GetView(index)));
      }
      if (std::ranges::all_of(fields, IsBlankOrComment)) continue;
      const absl::Status status = consume(fields);
      if (!status.ok()) return AddContext(status, absl::StrCat("Row #", row_number));
    }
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
  for (const std::string_view line :
       absl::StrSplit(absl::StripPrefix(prefix, "\xef\xbb\xbf"), absl::ByAnyChar("\r\n"))) {
    if (IsBlankOrComment(line)) continue;
    ASSIGN_OR_RETURN(const auto reader, OpenReader(source, DetectDialect(line)));
    return ConsumeRows(*reader, consume);
  }
  if (prefix.size() == source.size()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat("no row in the first ", prefix.size(), " bytes"));
}

}  // namespace flashvec
