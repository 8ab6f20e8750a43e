#include "client/testing/fake_node.h"

#include <utility>

#include <absl/log/check.h>
#include <asio/post.hpp>

#include "flashvec/internal/peer.pb.h"

namespace flashvec {

FakeNode::FakeNode(Handler handler, const SecurityOptions& security,
                   std::vector<RpcMethod> other_methods, const RpcServerOptions& options) {
  const auto search = [this, handler = std::move(handler)](size_t, std::string_view bytes,
                                                           ServerCall call) {
    v1::SearchRequest request;
    CHECK(request.ParseFromString(bytes));
    ++request_count_;
    handler(request, std::move(call));
  };
  RpcService service{.methods = std::move(other_methods)};
  service.methods.push_back({pb::NODE_METHOD_SEARCH, Role::kQuery, search});
  server_ =
      RpcServer::Start(options, Security::Load(security).value(), std::move(service), {&context_})
          .value();
  thread_ = std::thread([this] { context_.run(); });
}

FakeNode::~FakeNode() {
  Resume();
  Stop();
  thread_.join();
}

void FakeNode::Pause() {
  asio::post(context_, [this] {
    is_paused_ = true;
    is_paused_.notify_all();
    is_paused_.wait(true);
  });
  is_paused_.wait(false);
}

void FakeNode::Resume() {
  is_paused_ = false;
  is_paused_.notify_all();
}

v1::SearchResponse CreateFakeAnswer(uint32_t k, uint64_t epoch) {
  v1::SearchResponse response;
  response.set_version(7);
  response.set_epoch(epoch);
  response.mutable_cost()->set_drive_reads(k);
  for (uint32_t id = 0; id < k; ++id) {
    response.add_ids(id);
    response.add_distances(static_cast<float>(id) / 2);
  }
  return response;
}

}  // namespace flashvec
