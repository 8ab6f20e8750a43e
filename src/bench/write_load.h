// Sends writes at a fixed rate beside the queries of a run, and measures when nodes apply them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "bench/search_transport.h"
#include "dataset/write_input.h"

namespace flashvec {

struct DelaySummary {
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double max_ms = 0;
};

struct WriteSummary {
  uint64_t written_row_count = 0;
  // Rows by status code name.
  std::map<std::string, uint64_t> failed_row_counts;
  std::string first_error;
  // From the first call to the end of the run or the last acknowledgement, whichever is later.
  double rows_per_second = 0;
  uint64_t last_revision = 0;
  // Of each acknowledged call, from its scheduled send time.
  DelaySummary acknowledgement;
  // From each acknowledgement until no node answers without the call, rounded up to the interval of
  // the probes.
  DelaySummary visibility;
};

struct WriteLoad {
  // Sends calls, however many are outstanding, while `send_queries` runs. They continue where the
  // previous call has stopped in `input`, and start again at its end.
  absl::StatusOr<WriteSummary> RunBesideQueries(absl::FunctionRef<void()> send_queries);

  std::string index;
  std::string model_tag;
  WriteOperation operation = WriteOperation::kUpsert;
  double rows_per_second = 0;
  size_t rows_per_call = 0;
  // Has at least one row.
  WriteInput input;
  // Not that of the queries, which would then wait for every acknowledged write.
  std::unique_ptr<Client> client;
  // Each reaches one node, whose revision it reads with `probe_vector` and `skip_search`.
  std::vector<std::unique_ptr<SearchTransport>> node_transports;
  std::vector<float> probe_vector;
};

}  // namespace flashvec
