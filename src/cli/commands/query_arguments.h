// The options that `search` and `bench` share.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "bench/request_shape.h"
#include "cli/cluster_connection.h"
#include "cli/command.h"
#include "client/client.h"
#include "util/matrix.h"

namespace flashvec {

struct QueryArguments {
  std::string index;
  std::string model_tag;
  uint64_t version = 0;
  std::vector<FilterCondition> filter;
  std::vector<std::string> return_attributes;
  RequestShape shape;
  std::string queries_file;
  std::string embedding_column;
  uint64_t max_query_count = std::numeric_limits<uint32_t>::max();
  FrontEnd front_end = FrontEnd::kNative;
};

void AddQueryOptions(CLI::App& command, QueryArguments& arguments);

absl::StatusOr<Matrix> ReadQueries(const QueryArguments& arguments);

// Returns a view of `queries` in which one row holds all vectors of a request.
absl::StatusOr<MatrixView> ConcatenateRequestVectors(MatrixView queries, const RequestShape& shape);

}  // namespace flashvec
