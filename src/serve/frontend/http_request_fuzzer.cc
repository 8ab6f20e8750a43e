// libFuzzer target: a node must survive any HTTP/1.1 stream and any JSON body, and release its
// calls.
#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "rpc/http/http1_session.h"
#include "rpc/testing/loopback_server.h"
#include "serve/frontend/http_api.h"

namespace flashvec {
namespace {

// The server echoes searches, and never answers the other methods.
std::shared_ptr<const HttpApi> CreateLoopbackApi() {
  static HttpThreadPools pools;
  const auto get_body = [] { return "ok"; };
  HttpApi api = *CreateHttpApi({{"/", "text/plain", get_body, /*requires_token=*/false}}, pools,
                               /*get_view=*/[] { return nullptr; });
  for (HttpMethod& method : api.methods) method.number = method.name != "search";
  api.format_response = [](const auto& response) { return response.SerializeAsString(); };
  return std::make_shared<HttpApi>(std::move(api));
}

// The first byte selects how much of the request is valid, and its method.
void FuzzRequest(uint8_t mode, std::string_view input) {
  static const auto api = CreateLoopbackApi();
  static LoopbackServer server(nullptr, CreateHttp1SessionFactory(api));
  const HttpMethod& method = api->methods[mode / 4 % api->methods.size()];
  const std::string start = absl::StrCat("POST /v1/indexes/items/", method.name, " HTTP/1.1\r\n");
  const std::string prefixes[] = {"GET ", start, start + "transfer-encoding: chunked\r\n\r\n"};
  if (mode % 4 < std::size(prefixes)) {
    server.SendStream(absl::StrCat(prefixes[mode % 4], input));
  } else if (const auto request = method.convert_request("items", input); !request.ok()) {
    CHECK(absl::IsInvalidArgument(request.status())) << request.status();
  }
}

}  // namespace
}  // namespace flashvec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  // The stream must fit in the socket's buffer.
  flashvec::FuzzRequest(
      data[0], {reinterpret_cast<const char*>(data) + 1, std::min<size_t>(size - 1, 4096)});
  return 0;
}
