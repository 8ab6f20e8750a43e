#include "dataset/part_numbers.h"

#include <algorithm>
#include <cstdint>
#include <map>
#include <regex>
#include <set>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include "dataset/input_listing.h"

namespace flashvec {
namespace {

// A larger number is a date, a timestamp or a hash.
constexpr uint32_t kMaxPartNumber = 9'999'999;

struct Part {
  const PartFile* file = nullptr;
  uint32_t number = 0;
  // The N of "-of-N", or 0.
  uint32_t declared_count = 0;
};

// Any number in a name may be the part number, so a file joins one series for each. The key of a
// series is the text before the number.
std::map<std::string, std::vector<Part>> GroupByPrefix(std::span<const PartFile> files) {
  static const std::regex kNumber(R"((\d+)(?:[-_.]?of[-_.]?(\d+))?(?![[:alnum:]]))");
  std::map<std::string, std::vector<Part>> series;
  for (const PartFile& file : files) {
    const std::string& name = file.name;
    for (std::sregex_iterator match(name.begin(), name.end(), kNumber), end; match != end;
         ++match) {
      Part part{&file};
      if (!absl::SimpleAtoi(match->str(1), &part.number) || part.number > kMaxPartNumber) continue;
      if ((*match)[2].matched && !absl::SimpleAtoi(match->str(2), &part.declared_count)) continue;
      if (file.is_directory && part.declared_count == 0) continue;
      series[name.substr(0, match->position())].push_back(part);
    }
  }
  return series;
}

// Directories hold separate exports if they repeat a number. The exception is partitions without
// a part count, because a job numbers its tasks, and each task writes to only some of them.
std::map<std::string, std::vector<Part>> GroupByExport(std::span<const Part> series) {
  std::map<uint32_t, std::string_view> directory_by_number;
  const bool repeats_number = std::ranges::any_of(series, [&](const Part& part) {
    const std::string& directory = part.file->directory;
    return directory_by_number.emplace(part.number, directory).first->second != directory;
  });
  std::map<std::string, std::vector<Part>> exports;
  for (const Part& part : series) {
    const std::string& directory = part.file->directory;
    const bool is_shared =
        !repeats_number || (IsPartitionDirectory(directory) && part.declared_count == 0);
    exports[is_shared ? "" : directory].push_back(part);
  }
  return exports;
}

std::optional<std::string> FindGap(const std::string& prefix, std::span<const Part> parts) {
  // Hadoop, Spark and Hive count from 0. Other writers may count from 1.
  static const std::regex kZeroBasedName(R"(^(part-([mr]-)?\d{5}|\d{6}_))");
  static const std::regex kPartPrefix("(part|shard|chunk|batch)[-_.]?$");
  const Part* selected = nullptr;
  bool is_committed = true;
  for (const Part& part : parts) {
    if (!part.file->is_selected) continue;
    if (selected == nullptr) selected = &part;
    is_committed &= part.file->is_committed;
    if (part.declared_count != selected->declared_count) {
      return absl::StrFormat("%s/%s and %s state different part counts", part.file->directory,
                             part.file->name, selected->file->name);
    }
  }
  if (selected == nullptr) return std::nullopt;

  const PartFile& file = *selected->file;
  const uint32_t declared_count = selected->declared_count;
  std::set<uint32_t> numbers;
  bool is_task_number =
      declared_count == 0 &&
      (std::regex_search(prefix, kPartPrefix) ||
       (IsPartName(file.name) && std::ranges::none_of(prefix, absl::ascii_isdigit)));
  for (const Part& part : parts) {
    if (part.declared_count == declared_count) numbers.insert(part.number);
    is_task_number &= part.file->directory == file.directory;
  }
  uint32_t missing_number = is_task_number && std::regex_search(file.name, kZeroBasedName) ? 0 : 1;
  while (numbers.contains(missing_number)) ++missing_number;
  const bool has_gap = missing_number < *numbers.rbegin();
  const std::string series = absl::StrFormat("%s/%s*", file.directory, prefix);
  if (numbers.size() < declared_count) {
    return absl::StrFormat("%s has %d of %d parts, and part %s%d is missing", series,
                           numbers.size(), declared_count,
                           has_gap || numbers.contains(0) ? "" : "0 or ", missing_number);
  }
  // Dates, keys and row offsets do not start like this.
  const bool is_counter = is_task_number
                              ? numbers.size() > 1 && *std::next(numbers.begin()) < 10
                              : numbers.contains(0) && (numbers.contains(1) || numbers.contains(2));
  if (!has_gap || (declared_count == 0 && (is_committed || !is_counter))) return std::nullopt;
  return absl::StrFormat("part %d of %s is missing%s", missing_number, series,
                         is_task_number ? ", and no _SUCCESS shows that its task had no rows" : "");
}

}  // namespace

std::optional<std::string> FindMissingPart(std::span<const PartFile> files) {
  for (const auto& [prefix, series] : GroupByPrefix(files)) {
    for (const auto& [directory, parts] : GroupByExport(series)) {
      if (auto gap = FindGap(prefix, parts)) return gap;
    }
  }
  return std::nullopt;
}

}  // namespace flashvec
