#include "dataset/arrow_status.h"

#include <cerrno>
#include <system_error>

#include <arrow/util/io_util.h>

namespace flashvec {

absl::Status FromArrow(const arrow::Status& status) {
  if (status.ok()) return absl::OkStatus();
  if (status.IsOutOfMemory()) return absl::ResourceExhaustedError(status.message());
  if (!status.IsIOError()) return absl::InvalidArgumentError(status.message());
  const int error_number = arrow::internal::ErrnoFromStatus(status);
  if (error_number == ENOENT || error_number == ENOTDIR) {
    return absl::NotFoundError(status.message());
  }
  if (error_number == 0) return absl::UnavailableError(status.message());
  return absl::UnavailableError(status.message() + ": " +
                                std::generic_category().message(error_number));
}

bool IsTransportError(const arrow::Status& status) {
  return status.detail() != nullptr || status.message().find("AWS Error") != std::string::npos;
}

}  // namespace flashvec
