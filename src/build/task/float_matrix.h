#pragma once

#include "flashvec/internal/build_task.pb.h"
#include "util/matrix.h"

namespace flashvec {

inline pb::FloatMatrix ToFloatMatrix(MatrixView matrix) {
  pb::FloatMatrix message;
  message.set_dimension(matrix.dimension());
  message.mutable_values()->Add(matrix.data(),
                                matrix.data() + matrix.row_count() * matrix.dimension());
  return message;
}

// `message` must have a positive dimension and outlive the view.
inline MatrixView ViewFloatMatrix(const pb::FloatMatrix& message) {
  return {message.values().data(), message.values().size() / message.dimension(),
          message.dimension()};
}

}  // namespace flashvec
