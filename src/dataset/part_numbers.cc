#include "dataset/part_numbers.h"

#include <algorithm>
#include <cstdint>
#include <map>
#include <regex>
#include <set>
#include <vector>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "dataset/input_listing.h"

namespace flashvec {
namespace {

// Numbers that are all further apart are row offsets or keys.
constexpr uint64_t kMaxPartNumberStep = 9;
// The task numbers of partitions are no series if they are this far apart on average.
constexpr uint64_t kSparseMeanStep = 8;
// Hadoop, Spark, Hive and Beam pad a file counter to at least this many digits.
constexpr size_t kMinCounterDigitCount = 5;
// A larger number is a date, a timestamp or a hash.
constexpr uint32_t kMaxPartNumber = 9'999'999;

struct Part {
  const PartFile* file = nullptr;
  uint64_t number = 0;
  // The N of "-of-N", or 0.
  uint64_t declared_count = 0;
  size_t digit_count = 0;
  // The rest of the name.
  std::string suffix;
  bool is_hexadecimal = false;
};

// Polars names its files with 8 hexadecimal digits. Returns an empty string for any other name.
std::string_view GetHexadecimalStem(std::string_view name) {
  const std::string_view stem = name.substr(0, name.find('.'));
  // Unlike a hash or a date, a counter has leading zeros.
  const bool is_counter = stem.size() == 8 && stem.starts_with("000") &&
                          std::ranges::all_of(stem, absl::ascii_isxdigit);
  return is_counter ? stem : "";
}

bool IsHadoopPart(const Part& part) {
  return part.declared_count == 0 && part.digit_count >= kMinCounterDigitCount &&
         IsPartName(part.file->name);
}

// Any number in a name may be the part number, so a file joins one series for each. The key of a
// series is the text before the number.
std::map<std::string, std::vector<Part>> GroupByPrefix(std::span<const PartFile> files) {
  static const std::regex kNumber(R"((\d+)(?:[-_.]?of[-_.]?(\d+))?(?![[:alnum:]]))");
  std::set<std::string_view> hexadecimal_directories;
  for (const PartFile& file : files) {
    if (std::ranges::any_of(GetHexadecimalStem(file.name), absl::ascii_isalpha)) {
      hexadecimal_directories.insert(file.directory);
    }
  }
  std::map<std::string, std::vector<Part>> series;
  for (const PartFile& file : files) {
    const std::string& name = file.name;
    const std::string_view stem = GetHexadecimalStem(name);
    if (uint32_t number = 0;
        hexadecimal_directories.contains(file.directory) && absl::SimpleHexAtoi(stem, &number)) {
      series[""].push_back({.file = &file,
                            .number = number,
                            .digit_count = stem.size(),
                            .suffix = name.substr(stem.size()),
                            .is_hexadecimal = true});
      continue;
    }
    for (std::sregex_iterator match(name.begin(), name.end(), kNumber), end; match != end;
         ++match) {
      uint32_t number = 0;
      uint32_t declared_count = 0;
      if (!absl::SimpleAtoi(match->str(1), &number) || number > kMaxPartNumber) continue;
      if ((*match)[2].matched && !absl::SimpleAtoi(match->str(2), &declared_count)) continue;
      if (file.is_directory && declared_count == 0) continue;
      series[name.substr(0, match->position())].push_back(
          {&file, number, declared_count, match->str(1).size(), match->suffix()});
    }
  }
  return series;
}

// Spark, Hive, Dask and Ray number their tasks, and may append a file counter. pyarrow, DuckDB and
// Polars number each partition's files.
bool IsTaskNumber(const std::string& prefix, const Part& part) {
  static const std::regex kTaskPrefix(
      R"(^part\.$|(task|rank|worker|host|node|gpu|process|thread)[-_.]?$)", std::regex::icase);
  static const std::regex kFileCounter(R"([-_]\d{1,6}(\.|$))");
  return IsHadoopPart(part) ||
         (part.declared_count == 0 &&
          (std::regex_search(prefix, kTaskPrefix) || std::regex_search(part.suffix, kFileCounter)));
}

// Directories hold separate exports if they repeat a number. Otherwise, or if they are the
// partitions of a job whose tasks each write to some of them, they share one.
std::map<std::string, std::vector<Part>> GroupByExport(const std::string& prefix,
                                                       std::span<const Part> series) {
  std::map<uint64_t, std::string_view> directory_by_number;
  const bool repeats_number = std::ranges::any_of(series, [&](const Part& part) {
    const std::string& directory = part.file->directory;
    return directory_by_number.emplace(part.number, directory).first->second != directory;
  });
  std::map<std::string, std::vector<Part>> exports;
  for (const Part& part : series) {
    const std::string& directory = part.file->directory;
    const bool is_shared =
        !repeats_number || (IsPartitionDirectory(directory) && IsTaskNumber(prefix, part));
    exports[is_shared ? "" : directory].push_back(part);
  }
  return exports;
}

// Spark's job id follows the number. Returns an empty string for the name of another writer.
std::string GetJobId(const Part& part) {
  static const std::regex kJobId("^-(tid-)?[0-9a-f]{8,}");
  std::smatch id;
  return IsHadoopPart(part) && std::regex_search(part.suffix, id, kJobId) ? id.str() : "";
}

// Returns the parts of each job if several have appended to one export, and nothing if the ids are
// those of single files.
std::map<std::string, std::vector<Part>> GroupByJob(std::span<const Part> parts) {
  std::map<std::string, std::vector<Part>> jobs;
  std::map<uint64_t, std::string> job_by_number;
  bool repeats_id = false;
  bool repeats_number = false;
  for (const Part& part : parts) {
    const std::string id = GetJobId(part);
    if (id.empty()) continue;
    std::vector<Part>& job = jobs[id];
    job.push_back(part);
    repeats_id |= part.number != job[0].number;
    repeats_number |= job_by_number.emplace(part.number, id).first->second != id;
  }
  if (!repeats_id || !repeats_number) jobs.clear();
  return jobs;
}

// Whether `numbers`, which follow `prefix`, count files from 0 or 1. `part` has one of them.
// `spans_partitions` is true if their files are in several partition directories.
bool ArePartNumbers(const std::string& prefix, const Part& part, const std::set<uint64_t>& numbers,
                    bool spans_partitions) {
  static const std::regex kPartPrefix(R"((part(-[mr])?|shard|chunk|batch|rank)[-_. ]?$)",
                                      std::regex::icase);
  // The number after such a word is a value of that column.
  static const std::regex kKeyPrefix(
      "(^|[^a-z])(account|brand|campaign|cat|category|channel|city|class|cluster|country|customer|"
      "department|genre|group|id|key|label|language|market|merchant|region|segment|seller|shop|"
      "site|store|tenant|topic|type|vendor|zone)[-_. ]?$|=$",
      std::regex::icase);
  // 2048 is a dimension more often than a year.
  static const std::regex kDatePrefix(R"((^|\D)(?!2048)(19|20)\d\d[-_.](\d\d[-_.])?$)");
  uint64_t min_step = UINT64_MAX;
  for (auto next = std::next(numbers.begin()); next != numbers.end(); ++next) {
    min_step = std::min(min_step, *next - *std::prev(next));
  }
  const uint64_t first_number = *numbers.begin();
  // A date, a time or a job number has fewer leading zeros.
  const bool is_padded = part.digit_count >= kMinCounterDigitCount && first_number < 1000;
  const uint64_t last_number = *numbers.rbegin();
  // A job that is shuffled by the partition column has rows in only a few of its tasks.
  if (spans_partitions && last_number >= kSparseMeanStep * (numbers.size() - 1)) return false;
  if (std::regex_search(prefix, kPartPrefix)) {
    return min_step <= kMaxPartNumberStep &&
           (is_padded || first_number < kMaxPartNumberStep * numbers.size());
  }
  if (part.digit_count == 2 && first_number > 0 && std::regex_search(prefix, kDatePrefix)) {
    return false;
  }
  if (min_step == 1 && !std::regex_search(prefix, kKeyPrefix)) {
    return first_number <= 1 || is_padded;
  }
  return first_number <= 1 && last_number < 2 * numbers.size();
}

// The names of Hadoop, Spark, Hive and Polars count from 0. Others may count from 0 or 1.
uint64_t GetFirstRequiredNumber(const std::string& prefix, const Part& part) {
  static const std::regex kHadoopPrefix("(part-([mr]-)?)?");
  if (part.is_hexadecimal) return 0;
  return IsHadoopPart(part) && std::regex_match(prefix, kHadoopPrefix) ? 0 : 1;
}

// `is_appended_job` is true for a result of GroupByJob.
std::optional<std::string> FindGap(const std::string& prefix, std::span<const Part> parts,
                                   bool is_appended_job, bool may_lack_task_zero) {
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

  const uint64_t declared_count = selected->declared_count;
  std::set<uint64_t> numbers;
  for (const Part& part : parts) {
    if (part.declared_count == declared_count) numbers.insert(part.number);
  }
  const std::string& directory = selected->file->directory;
  const bool is_partition = IsPartitionDirectory(directory);
  const bool spans_partitions = is_partition && std::ranges::any_of(parts, [&](const Part& part) {
                                  return part.file->directory != directory;
                                });
  const bool is_series = declared_count != 0 || (is_appended_job && !is_partition) ||
                         ArePartNumbers(prefix, *selected, numbers, spans_partitions);
  if (!is_series || (declared_count == 0 && is_committed)) return std::nullopt;

  // In a partitioned export, Spark writes no file for task 0 if that task has no rows.
  const bool is_task_zero_optional = spans_partitions && !GetJobId(*selected).empty();
  uint64_t missing_number =
      is_task_zero_optional && may_lack_task_zero ? 1 : GetFirstRequiredNumber(prefix, *selected);
  while (numbers.contains(missing_number)) ++missing_number;
  const std::string series =
      absl::StrFormat("%s/%s*%s", directory, prefix, is_appended_job ? selected->suffix : "");
  const bool has_gap = missing_number < *numbers.rbegin();
  if (numbers.size() < declared_count) {
    return absl::StrFormat("%s has %d of %d parts, and part %s%d is missing", series,
                           numbers.size(), declared_count,
                           has_gap || numbers.contains(0) ? "" : "0 or ", missing_number);
  }
  if (!has_gap) return std::nullopt;
  if (selected->is_hexadecimal) {
    return absl::StrFormat("part %08x of %s is missing", missing_number, series);
  }
  const std::string_view evidence =
      is_task_zero_optional && missing_number == 0 ? "_SUCCESS or --expected-rows" : "_SUCCESS";
  return absl::StrFormat("part %d of %s is missing%s", missing_number, series,
                         IsHadoopPart(*selected) ? absl::StrCat(", and no ", evidence,
                                                                " shows that its task had no rows")
                                                 : "");
}

}  // namespace

std::optional<std::string> FindMissingPart(std::span<const PartFile> files,
                                           bool may_lack_task_zero) {
  for (const auto& [prefix, series] : GroupByPrefix(files)) {
    for (const auto& [directory, parts] : GroupByExport(prefix, series)) {
      if (auto gap = FindGap(prefix, parts, /*is_appended_job=*/false, may_lack_task_zero)) {
        return gap;
      }
      for (const auto& [id, job_parts] : GroupByJob(parts)) {
        if (auto gap = FindGap(prefix, job_parts, /*is_appended_job=*/true, may_lack_task_zero)) {
          return gap;
        }
      }
    }
  }
  return std::nullopt;
}

}  // namespace flashvec
