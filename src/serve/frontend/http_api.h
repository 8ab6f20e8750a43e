#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "rpc/http/http_call.h"

namespace flashvec {

struct ServingView;

// Returns the methods of docs/reference/http.md, and `routes`. `pools` must outlive them.
// `get_view` must be thread-safe, and may return null.
std::shared_ptr<const HttpApi> CreateHttpApi(
    std::vector<HttpRoute> routes, HttpThreadPools& pools,
    const std::function<std::shared_ptr<const ServingView>()>& get_view);

}  // namespace flashvec
