#include "rpc/grpc/grpc_memory_quota.h"

#include <utility>

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "util/open_files.h"

namespace flashvec {
namespace {

// gRPC charges about 70 KiB for an idle TLS connection, and more after large requests.
constexpr size_t kBytesPerConnection = size_t{256} << 10;
// The connections that arrive within one interval use `max_buffer_bytes`.
constexpr std::chrono::milliseconds kResizeInterval(200);
// Counting takes 2 us for each file. The unused part of their allowances covers the longer
// interval.
constexpr std::chrono::microseconds kResizeDelayPerFile(200);

}  // namespace

GrpcMemoryQuota::GrpcMemoryQuota(const GrpcServerOptions& options)
    : options_(options), resize_thread_(kResizeInterval, [this] { ResizeQuota(); }) {
  resource_quota_.SetMaxThreads(options.max_thread_count).Resize(options.max_buffer_bytes);
}

void GrpcMemoryQuota::ResizeQuota() {
  if (Clock::now() < next_resize_time_) return;
  const absl::StatusOr<size_t> file_count = CountOpenFiles();
  absl::Status status = file_count.status();
  if (file_count.ok()) {
    resource_quota_.Resize(options_.max_buffer_bytes + *file_count * kBytesPerConnection);
    next_resize_time_ = Clock::now() + kResizeDelayPerFile * static_cast<int64_t>(*file_count);
    if (std::cmp_greater(*file_count, options_.max_connection_count)) {
      status = absl::ResourceExhaustedError(absl::StrCat(
          "the open files exceed the limit of ", options_.max_connection_count, " connections"));
    }
  }
  if (std::exchange(connection_limit_status_, status) != status && !status.ok()) {
    spdlog::warn("the gRPC listener on {} may refuse connections: {}", options_.address,
                 status.message());
  }
}

}  // namespace flashvec
