// Sends the rows of a WriteInput through the C++ client.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "client/client.h"
#include "dataset/vector_reader.h"
#include "flashvec/v1/write_service.pb.h"

namespace flashvec {

// Returns the request that SendRows would send for `rows`.
absl::StatusOr<v1::WriteRequest> ConvertRowsToRequest(std::span<const std::string> attribute_names,
                                                      const VectorBatch& rows);

// Calls Client::WriteAsync with `rows` in place of those of `batch`. `attribute_names` are the
// columns of their tuples.
void SendRows(Client& client, WriteOperation operation, WriteBatch batch,
              std::span<const std::string> attribute_names, const VectorBatch& rows,
              std::function<void(WriteResult)> on_result);

}  // namespace flashvec
