// GoogleTest assertions for absl::Status and absl::StatusOr.
#pragma once

#include <string>

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <gmock/gmock.h>

#include "util/status_macros.h"

namespace flashvec {

inline absl::Status GetStatus(const absl::Status& status) { return status; }

template <typename T>
absl::Status GetStatus(const absl::StatusOr<T>& status_or) {
  return status_or.status();
}

// Matches a status with `code` whose message contains `text`.
MATCHER_P2(IsError, code, text, "") {
  const absl::Status status = GetStatus(arg);
  *result_listener << "status is " << status;
  return status.code() == code && status.message().find(text) != std::string_view::npos;
}

inline auto IsInvalid(const std::string& text) {
  return IsError(absl::StatusCode::kInvalidArgument, text);
}

}  // namespace flashvec

#define ASSERT_OK(...) ASSERT_EQ(::flashvec::GetStatus(__VA_ARGS__), absl::OkStatus())
#define EXPECT_OK(...) EXPECT_EQ(::flashvec::GetStatus(__VA_ARGS__), absl::OkStatus())

#define ASSERT_OK_AND_ASSIGN(target, ...) \
  FLASHVEC_ASSERT_OK_AND_ASSIGN(FLASHVEC_CONCAT(status_or_, __LINE__), target, __VA_ARGS__)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define FLASHVEC_ASSERT_OK_AND_ASSIGN(status_or, target, ...) \
  auto status_or = (__VA_ARGS__);                             \
  ASSERT_OK(status_or);                                       \
  target = *std::move(status_or)
// NOLINTEND(bugprone-macro-parentheses)
