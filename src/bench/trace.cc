#include "bench/trace.h"

#include <algorithm>
#include <array>
#include <optional>

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include "dataset/csv_reader.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr double kMaxTraceSeconds = 7 * 24 * 3600;

enum TraceColumn { kOffsetColumn, kQueryIndexColumn, kKColumn };
constexpr std::array kColumnNames = {"offset_us", "query_index", "k"};
using FieldIndices = std::array<size_t, kColumnNames.size()>;

absl::StatusOr<FieldIndices> FindColumns(CsvRow header) {
  FieldIndices indices{};
  for (size_t column = 0; column < indices.size(); ++column) {
    const auto has_name = [&](std::string_view field) {
      return absl::EqualsIgnoreCase(absl::StrReplaceAll(field, {{" ", "_"}}), kColumnNames[column]);
    };
    if (const auto count = std::ranges::count_if(header, has_name); count != 1) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the header has %d columns named %s; expected 1", count, kColumnNames[column]));
    }
    indices[column] = std::ranges::find_if(header, has_name) - header.begin();
  }
  return indices;
}

// pandas may write 7 as "7.0". "7.000" is refused, since it may mean 7,000.
bool ParseUint32(std::string_view text, uint32_t& value) {
  return absl::SimpleAtoi(absl::StripSuffix(text, ".0"), &value);
}

absl::StatusOr<BenchRequest> ParseRequest(CsvRow fields, const FieldIndices& indices, double speed,
                                          size_t query_count) {
  const auto make_error = [&](TraceColumn column, std::string_view expected) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s is '%s'; expected %s", kColumnNames[column],
                        absl::CHexEscape(fields[indices[column]].substr(0, 64)), expected));
  };
  double offset_us = 0;
  if (!absl::SimpleAtod(fields[indices[kOffsetColumn]], &offset_us) ||
      !(offset_us >= 0 && offset_us / 1e6 / speed <= kMaxTraceSeconds)) {
    return make_error(kOffsetColumn,
                      "a number from 0 to 7 days, with no separator but a decimal point");
  }
  BenchRequest request{.offset = FromSeconds(offset_us / 1e6 / speed)};
  if (!ParseUint32(fields[indices[kQueryIndexColumn]], request.query_index) ||
      request.query_index >= query_count) {
    return make_error(kQueryIndexColumn,
                      absl::StrFormat("an integer below the query count %d", query_count));
  }
  if (!ParseUint32(fields[indices[kKColumn]], request.k)) {
    return make_error(kKColumn, "an unsigned integer");
  }
  return request;
}

absl::Status ReadRequests(const std::filesystem::path& path, double speed, size_t query_count,
                          std::vector<BenchRequest>& schedule) {
  ASSIGN_OR_RETURN(const ByteSource source, ByteSource::Open(MakeLocalFile(path.string())));
  std::optional<FieldIndices> indices;
  RETURN_IF_ERROR(ReadCsvRows(source, [&](CsvRow fields) -> absl::Status {
    if (!indices) {
      ASSIGN_OR_RETURN(indices, FindColumns(fields));
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(schedule.emplace_back(), ParseRequest(fields, *indices, speed, query_count));
    if (schedule.size() <= kMaxRequestCount) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrFormat("more than %d requests", kMaxRequestCount));
  }));
  return schedule.empty() ? absl::InvalidArgumentError("no requests") : absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<BenchRequest>> ReadTrace(const std::filesystem::path& path, double speed,
                                                    size_t query_count) {
  std::vector<BenchRequest> schedule;
  RETURN_IF_ERROR(
      AddContext(ReadRequests(path, speed, query_count, schedule), "trace " + path.string()));
  std::ranges::stable_sort(schedule, {}, &BenchRequest::offset);
  return schedule;
}

}  // namespace flashvec
