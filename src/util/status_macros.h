// Early returns for functions that return absl::Status or absl::StatusOr.
#pragma once

#include <utility>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

// Returns the status of `expression` from the enclosing function unless it is OK.
#define RETURN_IF_ERROR(expression)                                     \
  do {                                                                  \
    if (absl::Status macro_status = (expression); !macro_status.ok()) { \
      return macro_status;                                              \
    }                                                                   \
  } while (false)

// Moves the value of the absl::StatusOr `expression` into `target`, which may be a declaration,
// or returns its error from the enclosing function.
#define ASSIGN_OR_RETURN(target, ...) \
  FLASHVEC_ASSIGN_OR_RETURN(FLASHVEC_CONCAT(status_or_, __LINE__), target, __VA_ARGS__)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define FLASHVEC_ASSIGN_OR_RETURN(status_or, target, ...)    \
  auto status_or = (__VA_ARGS__);                            \
  if (!status_or.ok()) return std::move(status_or).status(); \
  target = *std::move(status_or)
// NOLINTEND(bugprone-macro-parentheses)

#define FLASHVEC_CONCAT(left, right) FLASHVEC_CONCAT_EXPANDED(left, right)
#define FLASHVEC_CONCAT_EXPANDED(left, right) left##right
