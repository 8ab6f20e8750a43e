#pragma once

#include <cstddef>
#include <string_view>

#include <absl/status/status.h>

namespace flashvec {

inline constexpr size_t kMaxNameLength = 64;

// Checks an index name, a model tag or a node id: 1 to kMaxNameLength ASCII letters, digits, '.',
// '_' and '-', beginning with a letter or a digit. Such a name is safe as one component of a path
// or key. Returns INVALID_ARGUMENT, naming `field` and the escaped `name`.
absl::Status ValidateName(std::string_view field, std::string_view name);

// Like ValidateName, but also accepts the default tag, which is empty.
absl::Status ValidateModelTag(std::string_view model_tag);

// Returns INVALID_ARGUMENT if `request_id` is too long.
absl::Status ValidateRequestId(std::string_view request_id);

}  // namespace flashvec
