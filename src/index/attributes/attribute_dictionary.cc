#include "index/attributes/attribute_dictionary.h"

#include <algorithm>
#include <iterator>

#include <absl/strings/str_format.h>

#include "index/attributes/attribute_tuple.h"
#include "index/encoding/packed_ids.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

uint64_t SubtractIntegerKeys(std::string_view upper_key, std::string_view lower_key) {
  return static_cast<uint64_t>(DecodeIntegerKey(upper_key)) -
         static_cast<uint64_t>(DecodeIntegerKey(lower_key));
}

}  // namespace

absl::Status DictionaryBuilder::AddKey(std::string_view key) {
  if (key.empty() || keys_.contains(key)) return absl::OkStatus();
  keys_.emplace(key);
  if (GetKeyTypeName(*keys_.begin()) != GetKeyTypeName(*keys_.rbegin())) {
    return absl::InvalidArgumentError(absl::StrFormat("attribute '%s' has both %s and %s values",
                                                      name_, GetKeyTypeName(*keys_.begin()),
                                                      GetKeyTypeName(*keys_.rbegin())));
  }
  if (keys_.size() > kMaxDictionarySize && (limits_strings_ || IsIntegerKey(key))) {
    if (!IsIntegerKey(key)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("attribute '%s' has more than %d distinct strings; map them to integers",
                          name_, kMaxDictionarySize));
    }
    is_integer_range_ = true;
  }
  if (is_integer_range_ && keys_.size() > 2) {
    keys_.erase(std::next(keys_.begin()), std::prev(keys_.end()));
  }
  return absl::OkStatus();
}

pb::AttributeColumn DictionaryBuilder::ExportKeys() const {
  pb::AttributeColumn column;
  column.set_name(name_);
  column.set_is_integer_range(is_integer_range_);
  column.mutable_keys()->Add(keys_.begin(), keys_.end());
  return column;
}

absl::Status DictionaryBuilder::ImportKeys(const pb::AttributeColumn& exported) {
  is_integer_range_ |= exported.is_integer_range();
  for (const std::string& key : exported.keys()) RETURN_IF_ERROR(AddKey(key));
  return absl::OkStatus();
}

absl::StatusOr<pb::AttributeColumn> DictionaryBuilder::BuildColumn() const {
  if (keys_.empty()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "attribute '%s' is null or missing in every row; check --attribute-columns", name_));
  }
  pb::AttributeColumn column = ExportKeys();
  column.set_max_code(keys_.size());
  if (!IsIntegerKey(*keys_.begin())) return column;
  const uint64_t span = SubtractIntegerKeys(*keys_.rbegin(), *keys_.begin());
  if (is_integer_range_ && span == UINT64_MAX) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "attribute '%s' spans all 64-bit integers, which leaves no code for null", name_));
  }
  if (is_integer_range_ ||
      (span < UINT64_MAX && GetIdWidth(span + 1) == GetIdWidth(keys_.size()))) {
    column.set_is_integer_range(true);
    column.set_max_code(span + 1);
    column.mutable_keys()->DeleteSubrange(1, column.keys_size() - 1);
  }
  return column;
}

uint64_t CountSmallerValues(const pb::AttributeColumn& column, std::string_view key) {
  const auto& keys = column.keys();
  if (!column.is_integer_range()) {
    return std::lower_bound(keys.begin(), keys.end(), key) - keys.begin();
  }
  const std::string_view min_key = keys[0];
  if (key <= min_key) return 0;
  // A key with a suffix follows the integer that it starts with.
  const uint64_t offset = SubtractIntegerKeys(key.substr(0, min_key.size()), min_key);
  if (offset >= column.max_code()) return column.max_code();
  return offset + (key.size() > min_key.size() ? 1 : 0);
}

void AppendAttributeCodes(const AttributeColumns& columns, std::string_view tuple,
                          std::vector<uint64_t>& codes) {
  for (const pb::AttributeColumn& column : columns) {
    const std::string_view key = ConsumeKey(tuple);
    codes.push_back(key.empty() ? 0 : CountSmallerValues(column, key) + 1);
  }
}

}  // namespace flashvec
