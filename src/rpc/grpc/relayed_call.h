#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include <absl/status/status.h>
#include <grpcpp/generic/generic_stub.h>
#include <asio/io_context.hpp>

#include "util/clock.h"

namespace flashvec {

// A gRPC call of any method, unary or streaming, with serialized messages. The methods and the
// callbacks are confined to the thread of `context`. Cancel must be called once, as the last
// method.
class RelayedCall final : public std::enable_shared_from_this<RelayedCall>,
                          private grpc::ClientBidiReactor<grpc::ByteBuffer, grpc::ByteBuffer> {
 public:
  struct Callbacks {
    std::function<void(std::string_view message)> on_message;
    std::function<void(const absl::Status& status)> on_done;
  };

  RelayedCall(asio::io_context& context, Callbacks callbacks)
      : context_(context), callbacks_(std::move(callbacks)) {}

  // Also requests the first message.
  void Start(const std::shared_ptr<grpc::Channel>& channel, const std::string& path,
             const std::string& authorization, TimePoint deadline);
  void WriteMessage(std::string_view message);
  void FinishWrites();
  // Requests the next message, unless one is requested already.
  void ReadMessage();
  // No callback runs afterwards.
  void Cancel();

 private:
  // These three run on gRPC's threads.
  void OnReadDone(bool is_ok) override;
  void OnWriteDone(bool is_ok) override;
  void OnDone(const grpc::Status& status) override;

  void PostUnlessCancelled(std::function<void()> handler);
  void StartNextWrite();
  void ReleaseHold();

  asio::io_context& context_;
  const Callbacks callbacks_;
  std::string path_;
  grpc::ClientContext client_context_;
  // Set from Start until OnDone.
  std::shared_ptr<RelayedCall> self_;
  // The first element is being written.
  std::deque<grpc::ByteBuffer> requests_;
  grpc::ByteBuffer response_;
  bool are_requests_complete_ = false;
  bool is_reading_ = false;
  // Operations may start only while the hold delays OnDone.
  bool has_hold_ = false;
  // Orders Cancel, after which `context_` may be destroyed, with the posts of gRPC's threads.
  std::mutex cancel_mutex_;
  bool is_cancelled_ = false;
};

}  // namespace flashvec
