#pragma once

#include <functional>
#include <string>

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

}  // namespace flashvec
