#include "serve/coordinator/filter_cost.h"

#include <algorithm>

#include <absl/strings/str_format.h>

namespace flashvec {
namespace {

constexpr std::string_view kRemedies =
    "lower k, widen the filter, or build an index of only these rows";

}  // namespace

absl::Status CheckFilterCost(const QueryPlan& plan, size_t list_bytes,
                             const AdmissionQueue& admission, Duration remaining_time) {
  size_t list_count = 0;
  size_t max_task_list_count = 0;
  for (const ShardTask* task : plan.tasks()) {
    list_count += task->lists.size();
    max_task_list_count = std::max(max_task_list_count, task->lists.size());
  }
  // The shards read in parallel.
  const Duration time =
      admission.EstimateServiceTime(static_cast<double>(max_task_list_count * list_bytes));
  if (list_count == 0 || time <= remaining_time) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the filter needs at least %d more lists, or about %.1f ms, but %.1f ms of the timeout "
      "remain; raise the timeout, %s",
      list_count, 1e3 * ToSeconds(time), 1e3 * std::max(0.0, ToSeconds(remaining_time)),
      kRemedies));
}

}  // namespace flashvec
