#include "dataset/json_vector_scan.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <regex>
#include <set>
#include <string>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "dataset/line_cursor.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Exceeds the base64 of the largest vector.
constexpr size_t kMaxTextBytes = size_t{64} << 10;

// Whether `text` is base64 of `dimension` components, or so long that it may be another binary
// encoding of them, such as hexadecimal or one with a header.
bool IsBase64Vector(std::string_view text, size_t dimension) {
  // The name of a model and a hash are valid base64 too.
  constexpr size_t kMinTextBytes = 12;
  constexpr size_t kMaxHashBytes = 128;
  std::string bytes;
  if (text.size() < kMinTextBytes || absl::StrContains(text, ' ') ||
      !absl::Base64Unescape(text, &bytes)) {
    return false;
  }
  if (text.size() > kMaxHashBytes) return bytes.size() >= dimension;
  if (std::ranges::all_of(text, absl::ascii_isxdigit)) return false;
  return text.size() % 4 == 0 && bytes.size() % dimension == 0 &&
         std::has_single_bit(bytes.size() / dimension);
}

// Does not track whether it is inside a string: a field name is the text between the last two
// quotes before a colon.
class VectorScanner {
 public:
  VectorScanner(std::string_view embedding_field, size_t dimension)
      : embedding_field_(embedding_field), dimension_(dimension) {}

  bool has_rows() const { return has_rows_; }

  void AddByte(char byte) {
    // Without its zero bytes, UTF-16 and UTF-32 have the syntax of UTF-8.
    if (byte == '\0') return;
    const bool is_escaped = std::exchange(follows_backslash_, byte == '\\');
    const bool is_space = absl::ascii_isspace(byte) || (is_escaped && byte == 'n');
    if (is_space || std::string_view("\\\",;|").find(byte) != std::string_view::npos) {
      EndToken();
    } else if (byte == ':' && follows_quote_) {
      StartField();
    } else if (std::string_view("[](){}:").find(byte) != std::string_view::npos) {
      EndToken();
      EndSequence();
    } else if (token_.size() < kMaxTextBytes) {
      token_ += byte;
    }
    // A string is a value once something other than a colon follows it.
    if (follows_quote_ && !is_space && byte != ':' && IsInEmbeddingField()) {
      has_rows_ |= IsBase64Vector(quoted_text_, dimension_);
    }
    if (byte == '"') {
      quoted_text_.swap(text_);
      text_.clear();
    } else if (byte != '\\' && text_.size() < kMaxTextBytes) {
      text_ += byte;
    }
    if (!is_space) follows_quote_ = byte == '"';
  }

 private:
  bool IsInEmbeddingField() const { return !field_.empty() && field_ == embedding_field_; }

  void EndToken() {
    if (token_.empty()) return;
    double number = 0;
    if (absl::SimpleAtod(token_, &number)) {
      ++number_count_;
      has_fraction_ |= absl::StrContains(token_, '.');
    } else {
      EndSequence();
    }
    token_.clear();
  }

  // A numeric name is an id or a row index, so its value belongs to the enclosing field.
  void StartField() {
    double number = 0;
    const bool is_numeric = absl::SimpleAtod(quoted_text_, &number);
    if (is_numeric && number_count_ > 0) --number_count_;
    EndSequence();
    if (!is_numeric) field_ = quoted_text_;
    has_numeric_name_ = is_numeric;
  }

  void EndSequence() {
    const size_t count = std::exchange(number_count_, 0);
    // Other fields have lists of ids or counts, of any length.
    const bool has_fraction = std::exchange(has_fraction_, false);
    // A single number is a scalar.
    if (count < 2 || count % dimension_ != 0) return;
    if (IsInEmbeddingField()) {
      has_rows_ = true;
    } else if (count == dimension_ && has_fraction) {
      const bool is_repeated = !vector_fields_.insert(field_).second && !IsStatisticName(field_);
      has_rows_ |= has_numeric_name_ || is_repeated || ++vector_count_ > kMaxStatisticsVectorCount;
    }
  }

  const std::string_view embedding_field_;
  const size_t dimension_;
  bool has_rows_ = false;
  bool follows_backslash_ = false;
  bool follows_quote_ = false;
  bool has_numeric_name_ = false;
  std::string text_;         // Since the last quote.
  std::string quoted_text_;  // Between the last two quotes.
  std::string token_;
  std::string field_;
  std::set<std::string> vector_fields_;
  size_t vector_count_ = 0;
  // These describe the current sequence of numbers.
  size_t number_count_ = 0;
  bool has_fraction_ = false;
};

}  // namespace

bool IsStatisticName(const std::string& name) {
  static const std::regex kStatisticName(
      R"((\w{1,64}_)?(mean|avg|median|std(dev)?|var(iance)?|min|max|scale|bias))",
      std::regex::icase);
  return std::regex_match(name, kStatisticName);
}

absl::StatusOr<bool> ScanForVectorRows(const ByteSource& source, std::string_view embedding_field,
                                       size_t dimension) {
  if (dimension == 0) return false;
  VectorScanner scanner(embedding_field, dimension);
  for (uint64_t offset = 0; offset < source.size(); offset += kMaxLineBytes) {
    ASSIGN_OR_RETURN(const std::string bytes,
                     source.ReadString(offset, std::min(kMaxLineBytes, source.size() - offset)));
    for (const char byte : bytes) {
      scanner.AddByte(byte);
      if (scanner.has_rows()) return true;
    }
  }
  return false;
}

}  // namespace flashvec
