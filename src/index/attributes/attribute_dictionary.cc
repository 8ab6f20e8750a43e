// A column without a dictionary has a code for each *ordinal* from that of its first key, in steps
// of `range_step`. The ordinal of a float with a `decimal_scale` is its product with that, so a
// price takes the bits of its cents. Any other is DecodeIntegerKey, whose step is 2^29 for float32
// values and 10^6 for whole seconds.
#include "index/attributes/attribute_dictionary.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numeric>
#include <ranges>

#include <absl/strings/str_format.h>

#include "index/attributes/key_conversion.h"
#include "index/encoding/attribute_layout.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Their product is below 2^50, so rounding recovers the ordinal at every scale.
constexpr uint32_t kMaxDecimalScale = 1'000'000;
constexpr double kMaxDecimalValue = 1e9;

bool IsDecimal(double value, uint32_t scale) {
  return std::abs(value) <= kMaxDecimalValue && std::round(value * scale) / scale == value;
}

uint64_t GetOrdinal(const pb::AttributeColumn& column, std::string_view key) {
  if (column.decimal_scale() == 0) return DecodeIntegerKey(key);
  return std::llround(DecodeFloatKey(key) * column.decimal_scale());
}

uint64_t GetRangeStep(const pb::AttributeColumn& column) {
  return std::max<uint64_t>(column.range_step(), 1);
}

uint64_t EncodeScalarKey(const pb::AttributeColumn& column, std::string_view key) {
  if (key.empty()) return 0;
  if (IsIntegerKey(key) && GetScalarKeyType(column) == KeyType::kFloat) {
    return EncodeScalarKey(column, MakeFloatKey(static_cast<double>(DecodeIntegerKey(key))));
  }
  return CountSmallerValues(column, key) + 1;
}

std::vector<uint64_t> EncodeElements(const pb::AttributeColumn& column, std::string_view key) {
  std::vector<uint64_t> codes;
  VisitScalarKeys(
      key, [&](std::string_view element) { codes.push_back(EncodeScalarKey(column, element)); });
  return codes;
}

void AppendListCodes(const pb::AttributeColumn& column, std::string_view key,
                     std::vector<uint64_t>& codes) {
  const size_t slot_count = column.list_values().slot_count();
  std::vector<uint64_t> elements = EncodeElements(column, key);
  if (elements.size() <= slot_count) {
    codes.push_back(key.empty() ? 0 : kInlineListCode);
  } else {
    const auto is_smaller = [&](int index) {
      return std::ranges::lexicographical_compare(GetLongList(column, kFirstLongListCode + index),
                                                  elements);
    };
    const auto indices = std::views::iota(0, column.list_values().list_ends_size());
    codes.push_back(kFirstLongListCode + *std::ranges::partition_point(indices, is_smaller));
    elements.clear();
  }
  elements.resize(slot_count);
  codes.insert(codes.end(), elements.begin(), elements.end());
}

// Replaces the keys of the long lists with their codes.
void EncodeLongLists(pb::AttributeColumn& column) {
  pb::ListValues& values = *column.mutable_list_values();
  std::vector<std::vector<uint64_t>> lists;
  for (const std::string& key : values.keys()) lists.push_back(EncodeElements(column, key));
  values.clear_keys();
  std::ranges::sort(lists);
  std::vector<uint32_t> list_indices;
  for (const std::vector<uint64_t>& list : lists) {
    list_indices.insert(list_indices.end(), list.size(), values.list_ends_size());
    values.mutable_elements()->Add(list.begin(), list.end());
    values.add_list_ends(values.elements_size());
  }
  std::vector<int> order(list_indices.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](int index) { return values.elements(index); });
  for (const int index : order) {
    values.add_sorted_elements(index);
    values.add_sorted_element_lists(list_indices[index]);
  }
}

// Omits the dictionary if it is incomplete or saves no bit. Returns false if no range has a code
// for each value.
bool ChooseRange(pb::AttributeColumn& column) {
  if (column.decimal_scale() > 0) column.clear_range_step();
  const uint64_t span =
      (GetOrdinal(column, *column.keys().rbegin()) - GetOrdinal(column, column.keys(0))) /
      GetRangeStep(column);
  if (span < UINT64_MAX &&
      (column.is_integer_range() || GetIdWidth(span + 1) == GetIdWidth(column.keys_size()))) {
    column.set_is_integer_range(true);
    column.set_max_code(span + 1);
    column.mutable_keys()->DeleteSubrange(1, column.keys_size() - 1);
    return true;
  }
  column.clear_range_step();
  column.clear_decimal_scale();
  return !column.is_integer_range();
}

}  // namespace

KeyType GetScalarKeyType(const pb::AttributeColumn& column) {
  return column.keys().empty() ? KeyType::kNull : GetKeyType(column.keys(0));
}

KeyType GetColumnType(const pb::AttributeColumn& column) {
  const KeyType type = GetScalarKeyType(column);
  if (!IsListColumn(column)) return type;
  if (type == KeyType::kNull) return KeyType::kEmptyList;
  return type == KeyType::kString ? KeyType::kStringList : KeyType::kIntegerList;
}

std::string MakeTypeKey(const pb::AttributeColumn& column) {
  return IsListColumn(column) ? MakeListKey({&column.keys(0), 1}).value_or("") : column.keys(0);
}

absl::Status DictionaryBuilder::AddKey(std::string_view key) {
  has_nulls_ |= key.empty();
  RETURN_IF_ERROR(AddType(GetKeyType(key)));
  absl::Status status;
  size_t element_count = 0;
  VisitScalarKeys(key, [&](std::string_view scalar_key) {
    if (status.ok()) status = AddScalarKey(scalar_key);
    ++element_count;
  });
  if (IsListKey(key)) AddLongList(key, element_count);
  return status;
}

absl::Status DictionaryBuilder::AddTypeKey(std::string_view key) {
  return IsSubtype(GetKeyType(key), type_) ? absl::OkStatus() : AddKey(key);
}

absl::Status DictionaryBuilder::AddType(KeyType type) {
  if (IsSubtype(type, type_)) return absl::OkStatus();
  if (!IsSubtype(type_, type)) {
    return CreateError(absl::StrFormat("has both %s and %s values",
                                       GetTypeName(std::min(type, type_)),
                                       GetTypeName(std::max(type, type_))));
  }
  type_ = type;
  return type == KeyType::kFloat ? ConvertToFloats() : absl::OkStatus();
}

absl::Status DictionaryBuilder::ConvertToFloats() {
  const pb::AttributeColumn integers = ExportKeys();
  keys_.clear();
  range_step_ = 0;
  return ImportKeys(integers);
}

absl::Status DictionaryBuilder::AddScalarKey(std::string_view key) {
  if (type_ == KeyType::kFloat && IsIntegerKey(key)) {
    const auto value = static_cast<double>(DecodeIntegerKey(key));
    if (std::abs(value) >= 0x1p53) {
      return CreateError(absl::StrFormat("has both float values and the integer %d, beyond 2^53",
                                         DecodeIntegerKey(key)));
    }
    // The integers within a range are unknown.
    range_step_ = 1;
    return AddScalarKey(MakeFloatKey(value));
  }
  if (keys_.contains(key)) return absl::OkStatus();
  const bool is_numeric = IsNumericType(GetKeyType(key));
  if (is_numeric) AddToRange(key);
  keys_.emplace(key);
  if (GetKeyType(key) == KeyType::kString) string_bytes_ += key.size();
  if (keys_.size() > kMaxDictionarySize && (limits_strings_ || is_numeric)) {
    if (!is_numeric) {
      return CreateError(absl::StrFormat("has more than %d distinct strings; map them to integers",
                                         kMaxDictionarySize));
    }
    is_integer_range_ = true;
  }
  if (is_integer_range_ && keys_.size() > 2) {
    keys_.erase(std::next(keys_.begin()), std::prev(keys_.end()));
  }
  return absl::OkStatus();
}

void DictionaryBuilder::AddToRange(std::string_view key) {
  if (!keys_.empty() && range_step_ != 1) {
    const auto [lower, upper] =
        std::minmax({DecodeIntegerKey(key), DecodeIntegerKey(*keys_.begin())});
    const uint64_t difference = static_cast<uint64_t>(upper) - static_cast<uint64_t>(lower);
    range_step_ = std::gcd(range_step_, range_step_ == 0 ? difference : difference % range_step_);
  }
  while (type_ == KeyType::kFloat && decimal_scale_ > 0 &&
         !IsDecimal(DecodeFloatKey(key), decimal_scale_)) {
    decimal_scale_ = decimal_scale_ < kMaxDecimalScale ? 10 * decimal_scale_ : 0;
  }
}

void DictionaryBuilder::AddLongList(std::string_view key, size_t element_count) {
  if (element_count <= slot_count_ || !long_lists_[element_count].emplace(key).second) return;
  long_element_count_ += element_count;
  ++long_list_count_;
  while (long_element_count_ > kMaxLongListElementCount && long_list_count_ > kMaxLongListCount) {
    RaiseSlotCount(long_lists_.begin()->first);
  }
}

// Every query reads the slots, but a larger dictionary takes RAM and slows filters on the column.
size_t DictionaryBuilder::ChooseSlotCount(uint64_t row_count) const {
  size_t slot_count = slot_count_;
  size_t element_count = long_element_count_;
  for (const auto& [list_size, keys] : long_lists_) {
    if (element_count <= kMaxLongListElementCount) break;
    slot_count = list_size;
    element_count -= list_size * keys.size();
  }
  const uint64_t stored_code_count = row_count * slot_count_ + long_element_count_;
  return row_count * slot_count < 2 * stored_code_count ? slot_count : slot_count_;
}

void DictionaryBuilder::RaiseSlotCount(size_t slot_count) {
  slot_count_ = std::max(slot_count_, slot_count);
  while (!long_lists_.empty() && long_lists_.begin()->first <= slot_count_) {
    const auto lists = long_lists_.extract(long_lists_.begin());
    long_element_count_ -= lists.key() * lists.mapped().size();
    long_list_count_ -= lists.mapped().size();
  }
}

absl::Status DictionaryBuilder::CreateError(std::string_view problem) const {
  return absl::InvalidArgumentError(absl::StrFormat("attribute '%s' %s", name_, problem));
}

pb::AttributeColumn DictionaryBuilder::ExportKeys(size_t slot_count) const {
  pb::AttributeColumn column;
  column.set_name(name_);
  column.set_has_nulls(has_nulls_);
  column.set_is_integer_range(is_integer_range_);
  column.set_range_step(range_step_);
  column.mutable_keys()->Add(keys_.begin(), keys_.end());
  if (GetScalarKeyType(column) == KeyType::kFloat) column.set_decimal_scale(decimal_scale_);
  if (IsListType(type_)) column.mutable_list_values()->set_slot_count(slot_count);
  for (const auto& [element_count, keys] : long_lists_) {
    if (element_count <= slot_count) continue;
    column.mutable_list_values()->mutable_keys()->Add(keys.begin(), keys.end());
  }
  return column;
}

absl::Status DictionaryBuilder::ImportKeys(const pb::AttributeColumn& exported) {
  const KeyType scalar_type = GetScalarKeyType(exported);
  const auto is_scalar_key = [&](std::string_view key) {
    return !key.empty() && !IsListKey(key) && GetKeyType(key) == scalar_type &&
           IsWellFormedKey(key);
  };
  if (!std::ranges::all_of(exported.keys(), is_scalar_key) ||
      !std::ranges::all_of(exported.list_values().keys(), IsWellFormedKey)) {
    return CreateError("has a malformed key");
  }
  RETURN_IF_ERROR(AddType(GetColumnType(exported)));
  has_nulls_ |= exported.has_nulls();
  is_integer_range_ |= exported.is_integer_range();
  range_step_ = std::gcd(range_step_, exported.range_step());
  if (scalar_type == KeyType::kFloat && decimal_scale_ > 0) {
    decimal_scale_ =
        exported.decimal_scale() == 0 ? 0 : std::max(decimal_scale_, exported.decimal_scale());
  }
  for (const std::string& key : exported.keys()) RETURN_IF_ERROR(AddScalarKey(key));
  RaiseSlotCount(exported.list_values().slot_count());
  for (const std::string& key : exported.list_values().keys()) RETURN_IF_ERROR(AddKey(key));
  return absl::OkStatus();
}

absl::StatusOr<pb::AttributeColumn> DictionaryBuilder::BuildColumn(uint64_t row_count) const {
  if (keys_.empty()) {
    return CreateError(
        absl::StrFormat("is null or %s in every row; check --attribute-columns, or pass its type "
                        "with --attribute-types",
                        IsListType(type_) ? "an empty list" : "missing"));
  }
  pb::AttributeColumn column = ExportKeys(ChooseSlotCount(row_count));
  column.set_max_code(keys_.size());
  if (IsNumericType(GetScalarKeyType(column)) && !ChooseRange(column)) {
    return CreateError("spans all 64-bit integers, which leaves no code for null");
  }
  if (IsListColumn(column)) EncodeLongLists(column);
  return column;
}

uint64_t CountSmallerValues(const pb::AttributeColumn& column, std::string_view key) {
  const auto& keys = column.keys();
  if (!column.is_integer_range()) {
    return std::lower_bound(keys.begin(), keys.end(), key) - keys.begin();
  }
  const std::string_view min_key = keys[0];
  if (key <= min_key) return 0;
  if (column.decimal_scale() > 0 && key > DecodeKey(column, column.max_code())) {
    return column.max_code();
  }
  const uint64_t offset =
      GetOrdinal(column, key.substr(0, min_key.size())) - GetOrdinal(column, min_key);
  const uint64_t count = offset / GetRangeStep(column);
  if (count >= column.max_code()) return column.max_code();
  // A key with a suffix follows the value that it starts with.
  const bool follows_next_code =
      column.decimal_scale() > 0 ? key > DecodeKey(column, count + 1)
                                 : key.size() > min_key.size() || offset % GetRangeStep(column) > 0;
  return count + (follows_next_code ? 1 : 0);
}

std::string DecodeKey(const pb::AttributeColumn& column, uint64_t code) {
  if (code == 0 || code > column.max_code()) return "";
  if (!column.is_integer_range()) return column.keys(static_cast<int>(code - 1));
  const auto ordinal =
      static_cast<int64_t>(GetOrdinal(column, column.keys(0)) + (code - 1) * GetRangeStep(column));
  if (column.decimal_scale() == 0) return MakeIntegerKey(ordinal, GetScalarKeyType(column));
  return MakeFloatKey(static_cast<double>(ordinal) / column.decimal_scale());
}

std::span<const uint64_t> GetLongList(const pb::AttributeColumn& column, uint64_t code) {
  const std::span<const uint32_t> ends = column.list_values().list_ends();
  const uint64_t index = code - kFirstLongListCode;
  if (index >= ends.size()) return {};
  return std::span<const uint64_t>(column.list_values().elements())
      .first(ends[index])
      .subspan(index == 0 ? 0 : ends[index - 1]);
}

std::span<const uint64_t> GetScalarCodes(const pb::AttributeColumn& column,
                                         std::span<const uint64_t> codes) {
  if (!IsListColumn(column)) return codes.first(codes[0] > 0 ? 1 : 0);
  if (codes[0] != kInlineListCode) return GetLongList(column, codes[0]);
  const std::span<const uint64_t> slots = codes.subspan(1, column.list_values().slot_count());
  return {slots.begin(), std::ranges::find(slots, 0)};
}

void AppendAttributeCodes(const AttributeColumns& columns, std::string_view tuple,
                          std::vector<uint64_t>& codes) {
  for (const pb::AttributeColumn& column : columns) {
    if (IsListColumn(column)) {
      AppendListCodes(column, ConsumeKey(tuple), codes);
    } else {
      codes.push_back(EncodeScalarKey(column, ConsumeKey(tuple)));
    }
  }
}

}  // namespace flashvec
