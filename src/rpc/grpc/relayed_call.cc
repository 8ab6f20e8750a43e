#include "rpc/grpc/relayed_call.h"

#include <utility>

#include <absl/log/check.h>
#include <grpcpp/channel.h>
#include <asio/post.hpp>

#include "rpc/grpc/grpc_deadline.h"
#include "rpc/grpc/grpc_status.h"

namespace flashvec {

void RelayedCall::Start(const std::shared_ptr<grpc::Channel>& channel, const std::string& path,
                        const std::string& authorization, TimePoint deadline) {
  if (!authorization.empty()) client_context_.AddMetadata("authorization", authorization);
  if (deadline != TimePoint::max()) {
    client_context_.set_deadline(ComputeGrpcDeadline(deadline - Clock::now()));
  }
  self_ = shared_from_this();
  path_ = path;
  grpc::GenericStub(channel).PrepareBidiStreamingCall(&client_context_, path_, {}, this);
  AddHold();
  has_hold_ = true;
  ReadMessage();
  StartCall();
}

void RelayedCall::WriteMessage(std::string_view message) {
  const grpc::Slice slice(message.data(), message.size());
  requests_.emplace_back(&slice, 1);
  if (requests_.size() == 1) StartNextWrite();
}

void RelayedCall::FinishWrites() {
  are_requests_complete_ = true;
  if (requests_.empty()) StartNextWrite();
}

void RelayedCall::StartNextWrite() {
  if (!has_hold_) return;
  if (!requests_.empty()) {
    StartWrite(&requests_.front());
  } else if (are_requests_complete_) {
    StartWritesDone();
  }
}

void RelayedCall::ReadMessage() {
  if (has_hold_ && !std::exchange(is_reading_, true)) StartRead(&response_);
}

void RelayedCall::Cancel() {
  {
    const std::lock_guard lock(cancel_mutex_);
    is_cancelled_ = true;
  }
  client_context_.TryCancel();
  ReleaseHold();
}

void RelayedCall::ReleaseHold() {
  if (std::exchange(has_hold_, false)) RemoveHold();
}

void RelayedCall::OnReadDone(bool is_ok) {
  PostUnlessCancelled([this, is_ok] {
    if (!is_ok) {
      ReleaseHold();
      return;
    }
    is_reading_ = false;
    grpc::Slice slice;
    CHECK(response_.DumpToSingleSlice(&slice).ok());
    callbacks_.on_message({reinterpret_cast<const char*>(slice.begin()), slice.size()});
  });
}

// A failed write also fails the next read, which ends the call.
void RelayedCall::OnWriteDone(bool is_ok) {
  if (!is_ok) return;
  PostUnlessCancelled([this] {
    requests_.pop_front();
    StartNextWrite();
  });
}

void RelayedCall::OnDone(const grpc::Status& status) {
  const std::shared_ptr<RelayedCall> self = std::move(self_);
  PostUnlessCancelled([this, status] { callbacks_.on_done(FromGrpcStatus(status)); });
}

void RelayedCall::PostUnlessCancelled(std::function<void()> handler) {
  const std::lock_guard lock(cancel_mutex_);
  if (is_cancelled_) return;
  asio::post(context_, [self = shared_from_this(), handler = std::move(handler)] {
    if (!self->is_cancelled_) handler();
  });
}

}  // namespace flashvec
