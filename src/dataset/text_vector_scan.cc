#include "dataset/text_vector_scan.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <optional>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

namespace flashvec {
namespace {

constexpr size_t kMaxSampleRowCount = 64;
constexpr size_t kMaxTokenBytes = 128;
constexpr size_t kMaxSequenceLength = size_t{1} << 16;
constexpr size_t kMaxObjectDepth = 8;
// Columns of fractions, such as a price, may be adjacent to the components.
constexpr size_t kMaxAdjacentColumnCount = 4;
// Tables of metrics or labels have fewer columns.
constexpr size_t kMinDistinctiveDimension = 32;

bool IsFraction(float value) { return value != std::trunc(value); }

std::optional<float> ParseFiniteNumber(std::string_view token) {
  float value = 0;
  if (!absl::SimpleAtof(token, &value) || !std::isfinite(value)) return std::nullopt;
  return value;
}

bool IsIdFieldName(std::string_view name) {
  return absl::EqualsIgnoreCase(name, "id") || absl::EqualsIgnoreCase(name, "item_id");
}

// Whether the integers `values` may be uint8 or int8 components, unlike ids and binary labels.
bool IsByteVector(std::span<const float> values) {
  // The first value may be a row index.
  const auto [min, max] = std::ranges::minmax(values.subspan(1));
  return values.size() >= kMinDistinctiveDimension && min >= INT8_MIN && max <= UINT8_MAX &&
         max > 1;
}

// Distances, scores and quantiles are sorted. A vector of over 4 components rarely is.
bool IsRanking(std::span<const float> values) {
  return values.size() > 4 &&
         (std::ranges::is_sorted(values) || std::ranges::is_sorted(values, std::greater()));
}

bool MayBeVector(std::span<const float> values) {
  return !values.empty() && !IsRanking(values) &&
         (std::ranges::any_of(values, IsFraction) || IsByteVector(values));
}

}  // namespace

void TextRowSample::AddRow(std::span<const float> values, bool has_id) {
  // The preceding row was kept as the last one.
  if (row_count_ > 0 && (row_count_ - 1) % stride_ != 0) rows_.pop_back();
  if (rows_.size() == kMaxSampleRowCount) {
    for (size_t i = 1; 2 * i < rows_.size(); ++i) rows_[i] = std::move(rows_[2 * i]);
    rows_.resize(kMaxSampleRowCount / 2);
    stride_ *= 2;
  }
  rows_.emplace_back(values.begin(), values.end());
  ++row_count_;
  has_ids_ |= has_id;
}

bool ComponentNames::AddName(std::string_view name) {
  constexpr std::string_view kDigits = "0123456789";
  uint32_t index = 0;
  std::string mask;
  if (name.size() == 1 && absl::ascii_isalpha(name[0])) {
    index = static_cast<unsigned char>(name[0]);
  } else {
    const size_t end = name.find_last_of(kDigits) + 1;
    const size_t start = name.substr(0, end).find_last_not_of(kDigits) + 1;
    if (!absl::SimpleAtoi(name.substr(start, end - start), &index)) return false;
    mask = absl::StrCat(name.substr(0, start), "#", name.substr(end));
  }
  if (name_count_ > 0 && mask != mask_) return false;
  mask_ = std::move(mask);
  ++name_count_;
  min_index_ = std::min(min_index_, index);
  max_index_ = std::max(max_index_, index);
  return true;
}

bool ComponentNames::HasDimension(size_t dimension) const {
  return name_count_ == dimension && max_index_ - min_index_ == dimension - 1;
}

void DelimitedTextScanner::ScanBlock(std::string_view block) {
  for (const char byte : block) {
    const bool follows_zero_byte = std::exchange(follows_zero_byte_, byte == '\0');
    if (byte != '\0') {
      AddByte(byte);
    } else if (follows_zero_byte) {
      // A single zero byte is part of UTF-16. Several are padding, which another table may follow.
      EndToken();
      EndLine();
      header_ = {};
      has_seen_fraction_ = false;
    }
  }
}

void DelimitedTextScanner::AddByte(char byte) {
  if (byte == ',' && has_decimal_comma_ && !is_bracketed_) byte = '.';
  switch (byte) {
    case '\n':
    case '\r':
      EndToken();
      // NumPy wraps the text of an array.
      if (!is_bracketed_ && !current_line_.is_blank) EndLine();
      break;
    case ';':
    case '\t':
      ++delimiter_count_;
      [[fallthrough]];
    case ',':
    case ' ':
    case '|':
    case '"':
      EndToken();
      break;
    case '[':
    case ']':
    case '(':
    case ')':
    case '{':
    case '}':
      EndToken();
      EndSequence();
      is_bracketed_ = byte == '[';
      break;
    default:
      // A byte order mark is not part of the first token.
      if (token_.empty() ? absl::ascii_isascii(byte) : token_.size() < kMaxTokenBytes) {
        token_ += byte;
      }
  }
}

void DelimitedTextScanner::EndToken() {
  if (token_.empty()) return;
  if (const std::optional<float> number = ParseFiniteNumber(token_)) {
    if (numbers_.size() < kMaxSequenceLength) numbers_.push_back(*number);
    has_seen_fraction_ |= IsFraction(*number);
  } else {
    EndSequence();
    ++current_line_.word_count;
  }
  current_line_.is_blank = false;
  if (ComponentNames& names = current_line_.component_names;
      !has_seen_fraction_ && !names.AddName(token_)) {
    current_line_.has_components |= names.HasDimension(dimension_);
    current_line_.has_id |= IsIdFieldName(token_);
    names = {};
    names.AddName(token_);
  }
  token_.clear();
}

void DelimitedTextScanner::EndSequence() {
  if (const auto values = FindVector(); MayBeVector(values)) {
    // If `values` includes an adjacent column, the whole numbers at its other end are components.
    const size_t offset = values.data() - numbers_.data();
    const size_t start = offset - std::min(offset, kMaxAdjacentColumnCount);
    const size_t end = std::min(offset + values.size() + kMaxAdjacentColumnCount, numbers_.size());
    sample_.AddRow(std::span(numbers_).subspan(start, end - start), header_.has_id);
  }
  numbers_.clear();
  is_bracketed_ = false;
}

void DelimitedTextScanner::EndLine() {
  EndSequence();
  const ComponentNames& names = current_line_.component_names;
  // Default column names, such as Spark's "_c0", also number the id.
  current_line_.has_components |=
      names.HasDimension(dimension_) || names.HasDimension(dimension_ + 1);
  if (!has_seen_fraction_ && !header_.has_components &&
      (current_line_.has_components || current_line_.word_count > header_.word_count)) {
    header_ = current_line_;
  }
  current_line_ = {};
  has_decimal_comma_ = std::exchange(delimiter_count_, 0) + 1 >= dimension_;
}

std::span<const float> DelimitedTextScanner::FindVector() const {
  std::span<const float> values = numbers_;
  if (values.size() < dimension_) return {};
  if (is_bracketed_) return values.size() == dimension_ ? values : values.first(0);
  if (!header_.has_components && header_.word_count >= dimension_) return {};
  if (std::ranges::none_of(values, IsFraction)) {
    // An id may precede the components.
    return values.last(values.size() <= dimension_ + 1 ? dimension_ : 0);
  }
  while (!IsFraction(values.front())) values = values.subspan(1);
  while (!IsFraction(values.back())) values = values.first(values.size() - 1);
  const bool is_distinctive = header_.has_components || dimension_ >= kMinDistinctiveDimension;
  const size_t max_size = dimension_ + (is_distinctive ? kMaxAdjacentColumnCount : 0);
  if (values.size() < dimension_ || values.size() > max_size) return {};
  return values;
}

void JsonComponentScanner::ScanBlock(std::string_view block) {
  for (const char byte : block) {
    switch (byte) {
      case '{':
        if (objects_.size() == kMaxObjectDepth) objects_.erase(objects_.begin());
        objects_.emplace_back();
        token_.clear();
        break;
      case '}':
        EndValue();
        if (objects_.empty()) break;
        EndComponents(objects_.back());
        objects_.pop_back();
        break;
      case ':':
        if (!objects_.empty()) StartField();
        token_.clear();
        break;
      case ',':
      case '[':
      case ']':
        EndValue();
        break;
      default:
        if (absl::ascii_isgraph(byte) && byte != '"' && token_.size() < kMaxTokenBytes) {
          token_ += byte;
        }
    }
  }
}

void JsonComponentScanner::StartField() {
  Object& object = objects_.back();
  object.has_id |= IsIdFieldName(token_);
  if (!object.component_names.AddName(token_)) {
    EndComponents(object);
    if (!object.component_names.AddName(token_)) return;
  }
  if (object.columns.size() < dimension_) object.columns.emplace_back();
}

// A value also belongs to the field of the enclosing object, as in {"e0": {"17": 0.5}}.
void JsonComponentScanner::EndValue() {
  const std::optional<float> number = ParseFiniteNumber(token_);
  token_.clear();
  if (!number) return;
  for (Object& object : std::span(objects_).last(std::min<size_t>(objects_.size(), 2))) {
    // The inner name must be a row index, unlike that of {"class_0": {"recall": 0.5}}.
    if (object.columns.empty() || objects_.back().columns.empty()) continue;
    std::vector<float>& column = object.columns.back();
    if (column.size() == kMaxSampleRowCount) column.pop_back();
    column.push_back(*number);
  }
}

void JsonComponentScanner::EndComponents(Object& object) {
  if (object.component_names.HasDimension(dimension_)) {
    for (size_t row = 0; row < object.columns.front().size(); ++row) {
      std::vector<float> values;
      for (const std::vector<float>& column : object.columns) {
        if (row < column.size()) values.push_back(column[row]);
      }
      if (values.size() == dimension_ && MayBeVector(values)) sample_.AddRow(values, object.has_id);
    }
  }
  object.component_names = {};
  object.columns.clear();
}

}  // namespace flashvec
