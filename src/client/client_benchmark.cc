// Throughput and CPU time of the client and the native transport over loopback. The process time
// covers one client thread and two server threads that send a prepared answer.
#include <semaphore>
#include <vector>

#include <absl/log/check.h>
#include <benchmark/benchmark.h>

#include "client/client.h"
#include "client/testing/fake_node.h"
#include "rpc/testing/test_certificate.h"

namespace flashvec {
namespace {

void SearchFakeNodes(benchmark::State& state) {
  const TestCertificate certificate;
  const SecurityOptions security =
      state.range(0) != 0 ? certificate.GetOptions() : SecurityOptions();
  const int64_t concurrency = state.range(1);
  // 24 KB.
  const v1::SearchResponse answer = CreateFakeAnswer(2000);
  const auto reply = [&](const v1::SearchRequest&, ServerCall call) { call.Reply(answer); };
  const FakeNode first(reply, security);
  const FakeNode second(reply, security);
  std::counting_semaphore<> free_slots(concurrency);
  Client client({.addresses = {first.address(), second.address()},
                 .token = security.query_token,
                 .tls_ca_file = security.tls_ca_file});
  client.WaitUntilConnected(std::chrono::seconds(10));

  const std::vector<float> vector(128);
  for ([[maybe_unused]] const auto iteration : state) {
    free_slots.acquire();
    client.SearchAsync({.index = "items", .vector = vector, .k = 2000},
                       [&](const SearchResult& result) {
                         CHECK(result.ok()) << result.error_message;
                         free_slots.release();
                       });
  }
  for (int64_t slot = 0; slot < concurrency; ++slot) free_slots.acquire();
  state.SetItemsProcessed(state.iterations());
}

BENCHMARK(SearchFakeNodes)
    ->ArgNames({"tls", "concurrency"})
    ->ArgsProduct({{0, 1}, {1, 64}})
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace flashvec
