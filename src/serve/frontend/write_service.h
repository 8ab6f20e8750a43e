// v1.WriteService on a node's listeners. A serving thread only copies a request; other threads
// validate it and relay it to the leading controller.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "rpc/grpc/grpc_session.h"
#include "serve/state/serving_view.h"
#include "util/thread_pool.h"
#include "writelog/head_file.h"
#include "writelog/log_client.h"
#include "writelog/polling_follower.h"

namespace flashvec {

// Thread-safe.
class WriteService {
 public:
  // Returns null while the node is starting.
  using ViewSource = std::function<std::shared_ptr<const ServingView>()>;

  // The references must outlive the object.
  WriteService(LogClient& client, PollingFollower& follower, HeadFile& head_file,
               ViewSource get_view);

  // `contexts` are those of the RpcServer, and must run until Stop has returned.
  void AddMethods(const std::vector<asio::io_context*>& contexts, RpcService& service,
                  GrpcSessionOptions& grpc_options);

  // Answers the running calls, and fails all later ones.
  void Stop();

 private:
  using RevisionCallback = std::function<void(const absl::StatusOr<uint64_t>& revision)>;

  struct Call {
    SharedBytes request;
    // Returns the deadline for the request's `timeout_us`, at which the caller gets an error.
    std::function<TimePoint(uint32_t timeout_us)> start_timer;
    RevisionCallback on_done;
  };
  // Calls `on_done` at some time, unless it returns an error.
  using Handler = std::function<absl::Status(const Call&)>;

  template <typename Response>
  void AcceptCall(const Handler& handler, asio::io_context& context, std::string_view request,
                  ServerCall server_call);
  absl::StatusOr<std::shared_ptr<const IndexView>> GetIndexView(std::string_view index) const;
  absl::Status StartWrite(pb::WriteKind kind, const Call& call);
  // Calls `on_done` once the head file has the resulting revision.
  void StartAppend(pb::AppendRequest request, TimePoint deadline, RevisionCallback on_done);
  absl::Status StartGetRevision(const Call& call);
  void ReadRevisions(const std::string& index);

  LogClient& client_;
  PollingFollower& follower_;
  HeadFile& head_file_;
  const ViewSource get_view_;

  std::mutex mutex_;
  bool is_stopped_ = false;
  // Of the unanswered calls.
  size_t pending_bytes_ = 0;
  // By index, while its head is being read: the calls that share the next read.
  std::map<std::string, std::vector<RevisionCallback>> revision_calls_;
  ThreadPool store_pool_;
  ThreadPool validation_pool_;
};

}  // namespace flashvec
