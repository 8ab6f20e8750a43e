#include "bench/trace.h"

#include <algorithm>
#include <memory>

#include <absl/strings/str_format.h>
#include <arrow/array.h>
#include <arrow/csv/reader.h>
#include <arrow/io/file.h>

#include "dataset/arrow_status.h"
#include "util/status.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

constexpr double kMaxTraceSeconds = 7 * 24 * 3600;

absl::StatusOr<std::shared_ptr<arrow::csv::StreamingReader>> OpenReader(
    const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const auto file, FromArrow(arrow::io::ReadableFile::Open(path.string())));
  auto read_options = arrow::csv::ReadOptions::Defaults();
  // Only a serial read knows the row of an error.
  read_options.use_threads = false;
  auto convert_options = arrow::csv::ConvertOptions::Defaults();
  convert_options.include_columns = {"offset_us", "query_index", "k"};
  convert_options.column_types = {
      {"offset_us", arrow::float64()}, {"query_index", arrow::uint32()}, {"k", arrow::uint32()}};
  convert_options.null_values.clear();
  return FromArrow(arrow::csv::StreamingReader::Make(arrow::io::default_io_context(), file,
                                                     read_options, {}, convert_options));
}

absl::Status AppendRequests(const arrow::RecordBatch& batch, double speed, size_t query_count,
                            std::vector<BenchRequest>& schedule) {
  const arrow::DoubleArray offsets_us(batch.column_data(0));
  const arrow::UInt32Array query_indices(batch.column_data(1));
  const arrow::UInt32Array k_values(batch.column_data(2));
  for (int64_t index = 0; index < batch.num_rows(); ++index) {
    const size_t row = schedule.size() + 2;
    const double seconds = offsets_us.Value(index) / 1e6 / speed;
    if (!(seconds >= 0 && seconds <= kMaxTraceSeconds)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "Row #%d: offset_us is %g; expected 0 to 7 days", row, offsets_us.Value(index)));
    }
    if (query_indices.Value(index) >= query_count) {
      return absl::InvalidArgumentError(
          absl::StrFormat("Row #%d: query_index %d is not below the query count %d", row,
                          query_indices.Value(index), query_count));
    }
    schedule.push_back({.offset = FromSeconds(seconds),
                        .query_index = query_indices.Value(index),
                        .k = k_values.Value(index)});
  }
  if (schedule.size() <= kMaxRequestCount) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat("more than %d requests", kMaxRequestCount));
}

absl::Status ReadRequests(const std::filesystem::path& path, double speed, size_t query_count,
                          std::vector<BenchRequest>& schedule) {
  ASSIGN_OR_RETURN(const auto reader, OpenReader(path));
  while (true) {
    ASSIGN_OR_RETURN(const auto batch, FromArrow(reader->Next()));
    if (batch == nullptr) break;
    RETURN_IF_ERROR(AppendRequests(*batch, speed, query_count, schedule));
  }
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
