#pragma once

#include <functional>
#include <string>
#include <utility>

#include <absl/status/statusor.h>

namespace flashvec {

// A path that answers GET.
struct HttpRoute {
  std::string path;
  std::string content_type;
  // Runs on any of the server's threads. Without `requires_token`, it must not block.
  std::function<absl::StatusOr<std::string>()> get_body;
  // False only for a body without data of the cluster's users.
  bool requires_token = true;
};

inline constexpr char kMetricsContentType[] = "text/plain; version=0.0.4; charset=utf-8";

inline HttpRoute CreateLivenessRoute() {
  return {"/healthz", "text/plain", [] { return "ok\n"; }, /*requires_token=*/false};
}

// `check_readiness` must not block.
inline HttpRoute CreateReadinessRoute(std::function<absl::Status()> check_readiness) {
  const auto get_body = [check_readiness =
                             std::move(check_readiness)]() -> absl::StatusOr<std::string> {
    if (absl::Status status = check_readiness(); !status.ok()) return status;
    return "ok\n";
  };
  return {"/readyz", "text/plain", get_body, /*requires_token=*/false};
}

}  // namespace flashvec
