#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include <asio/io_context.hpp>

#include "flashvec/v1/search.pb.h"
#include "rpc/native/rpc_server.h"

namespace flashvec {

// A native listener on its own thread that passes every search to a handler.
class FakeNode {
 public:
  using Handler = std::function<void(const v1::SearchRequest& request, ServerCall call)>;

  explicit FakeNode(Handler handler, const SecurityOptions& security = {},
                    std::vector<RpcMethod> other_methods = {},
                    const RpcServerOptions& options = {});
  ~FakeNode();

  const std::string& address() const { return server_->address(); }
  int request_count() const { return request_count_; }

  // Blocks the node's thread until Resume; its connections stay open.
  void Pause();
  void Resume();

  // Closes the listener and the connections. A handler may call it.
  void Stop() { server_->Stop(); }

 private:
  asio::io_context context_{1};
  std::unique_ptr<RpcServer> server_;
  std::atomic<int> request_count_ = 0;
  std::atomic<bool> is_paused_ = false;
  std::thread thread_;
};

// Returns an answer with the ids 0 to k - 1.
v1::SearchResponse CreateFakeAnswer(uint32_t k, uint64_t epoch = 1);

}  // namespace flashvec
