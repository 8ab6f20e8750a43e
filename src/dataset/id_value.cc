#include "dataset/id_value.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<absl::int128> ParseIdValue(std::string_view text, IdSyntax syntax) {
  const auto make_error = [&](std::string_view problem) {
    return absl::InvalidArgumentError(
        absl::StrCat("id '", absl::CHexEscape(text.substr(0, 64)), "' ", problem));
  };
  const auto check_syntax = [&](auto id) -> absl::StatusOr<absl::int128> {
    if (syntax == IdSyntax::kAny || absl::AlphaNum(id).Piece() == text) return absl::int128(id);
    return make_error(absl::StrCat("would be returned as ", id,
                                   ", since ids are integers; convert the id column to integers"));
  };
  if (uint64_t id = 0; absl::SimpleAtoi(text, &id)) return check_syntax(id);
  if (int64_t id = 0; absl::SimpleAtoi(text, &id)) return check_syntax(id);
  return make_error("is not a 64-bit integer");
}

absl::StatusOr<uint64_t> ParseId(std::string_view text) {
  ASSIGN_OR_RETURN(const absl::int128 value, ParseIdValue(text, IdSyntax::kAny));
  return static_cast<uint64_t>(value);
}

void IdRange::AddValue(absl::int128 value) {
  if (value < 0) {
    min_id = std::min(min_id, static_cast<int64_t>(value));
  } else {
    max_id = std::max(max_id, static_cast<uint64_t>(value));
  }
}

void IdRange::AddRange(const IdRange& other) {
  AddValue(other.min_id);
  AddValue(other.max_id);
}

void IdRange::AddIds(std::span<const uint64_t> ids, bool are_signed) {
  for (const uint64_t id : ids) {
    AddValue(are_signed ? absl::int128(static_cast<int64_t>(id)) : absl::int128(id));
  }
}

absl::Status IdRange::CheckFitsOneType() const {
  if (min_id >= 0 || max_id <= INT64_MAX) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat("the input has the ids ", min_id, " and ", max_id,
                                                 ", but all ids must fit either int64 or uint64"));
}

}  // namespace flashvec
