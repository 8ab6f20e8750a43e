#include "client/answer_validation.h"

#include <algorithm>

#include <absl/strings/str_cat.h>

namespace flashvec {

absl::Status ValidateAnswer(const v1::SearchRequest& request, const v1::SearchResponse& response) {
  const auto has_all_rows = [&](const v1::AttributeValues& values) {
    return values.is_null_size() == response.ids_size();
  };
  if (response.ids_size() != response.distances_size() ||
      !std::ranges::all_of(response.attributes(), has_all_rows)) {
    return absl::InternalError("the node sent a malformed response");
  }
  if (response.epoch() < request.min_epoch()) {
    return absl::UnavailableError(absl::StrCat("the node answered from epoch ", response.epoch(),
                                               ", but this client has seen epoch ",
                                               request.min_epoch()));
  }
  if (response.revision() < request.min_revision()) {
    return absl::UnavailableError(
        absl::StrCat("the node answered from revision ", response.revision(),
                     ", but the request requires revision ", request.min_revision()));
  }
  if (request.version() != 0 && response.version() != request.version()) {
    return absl::UnavailableError(
        absl::StrCat("the node answered from version ", response.version(),
                     ", but the request names version ", request.version()));
  }
  return absl::OkStatus();
}

}  // namespace flashvec
