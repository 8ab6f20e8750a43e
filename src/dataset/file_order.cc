#include "dataset/file_order.h"

#include <algorithm>
#include <map>

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "dataset/input_file.h"

namespace flashvec {
namespace {

constexpr char kDigits[] = "0123456789";
constexpr size_t kPaddedDigitCount = 20;

// Polars names its parts 00000009.parquet, 0000000a.parquet and so on. Returns the digits of such a
// file name, which may also be decimal, and an empty string for another name.
std::string_view GetHexadecimalStem(std::string_view name) {
  const std::string_view stem = name.substr(0, name.find('.'));
  // Unlike a hash or a date, a counter has leading zeros.
  const bool is_counter = stem.size() == 8 && stem.starts_with("000") &&
                          std::ranges::all_of(stem, absl::ascii_isxdigit);
  return is_counter ? stem : "";
}

// Most locales, and so the globs of most shells, ignore punctuation and letter case.
std::string MakeCollationKey(std::string_view path) {
  std::string key = absl::AsciiStrToLower(path);
  std::erase_if(key, absl::ascii_ispunct);
  return key;
}

// Whether the first difference between the paths is a number that is smaller in `next_path`.
bool HasDecreasingNumber(std::string_view path, std::string_view next_path) {
  const std::string key = MakeNumericSortKey(path);
  const std::string next_key = MakeNumericSortKey(next_path);
  const size_t index = std::ranges::mismatch(key, next_key).in1 - key.begin();
  return absl::ascii_isdigit(key[index]) && absl::ascii_isdigit(next_key[index]) &&
         next_key[index] < key[index];
}

}  // namespace

std::string MakeNumericSortKey(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  // Padded digits sort by value in any base.
  const size_t stem_size = GetHexadecimalStem(name).size();
  std::string key;
  while (!path.empty()) {
    const size_t digit_count = stem_size > 0 && path.size() == name.size()
                                   ? stem_size
                                   : std::min(path.find_first_not_of(kDigits), path.size());
    if (digit_count > 0 && digit_count < kPaddedDigitCount) {
      key.append(kPaddedDigitCount - digit_count, '0');
    }
    const std::string_view segment = path.substr(0, path.find_first_of(kDigits, digit_count));
    key.append(segment);
    path.remove_prefix(segment.size());
  }
  return key;
}

absl::Status CheckFileOrderIsUnambiguous(std::span<const std::string> paths) {
  for (size_t i = 0; i + 1 < paths.size(); ++i) {
    const std::string& path = paths[i];
    const std::string& next_path = paths[i + 1];
    const bool is_text_order =
        path < next_path || MakeCollationKey(path) < MakeCollationKey(next_path);
    if (!is_text_order || !HasDecreasingNumber(path, next_path)) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "the row indices depend on the order of the files, which is ambiguous: %s precedes %s as "
        "text, but follows it by number; pass --file-order numeric (2 before 10) or --file-order "
        "listed (10 before 2)",
        path, next_path));
  }
  return absl::OkStatus();
}

absl::Status CheckRowPositions(std::span<const std::string> paths, bool has_file_order) {
  std::map<std::string, std::string> path_by_identity;
  for (const std::string& path : paths) {
    const auto [entry, is_new] = path_by_identity.emplace(GetFileIdentity(path), path);
    if (is_new) continue;
    return absl::InvalidArgumentError(
        absl::StrCat("--input selects ", path, " twice",
                     entry->second == path ? "" : ", also as " + entry->second));
  }
  return has_file_order ? absl::OkStatus() : CheckFileOrderIsUnambiguous(paths);
}

}  // namespace flashvec
