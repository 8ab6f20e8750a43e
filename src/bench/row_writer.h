// Sends the rows of a WriteInput through the C++ client.
#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string>

#include "client/client.h"
#include "dataset/vector_reader.h"

namespace flashvec {

// The most rows that fit in one call, whatever the values of their attributes.
// `value_count` is a result of WriteInput::CountMaxValuesPerRow.
size_t GetMaxRowsPerWrite(size_t dimension, size_t value_count);

// Calls Client::WriteAsync with `rows` in place of those of `batch`. `attribute_names` are the
// columns of their tuples.
void SendRows(Client& client, WriteOperation operation, WriteBatch batch,
              std::span<const std::string> attribute_names, const VectorBatch& rows,
              std::function<void(WriteResult)> on_result);

}  // namespace flashvec
