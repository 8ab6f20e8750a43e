#pragma once

#include <memory>
#include <vector>

#include "rpc/http/http_call.h"

namespace flashvec {

// Returns the methods of docs/reference/http.md, and `routes`. `pools` must outlive them.
std::shared_ptr<const HttpApi> CreateHttpApi(std::vector<HttpRoute> routes, HttpThreadPools& pools);

}  // namespace flashvec
