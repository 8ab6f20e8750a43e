// HTTP/1.1 for the calls of rpc/http/http_call.h, with the parser of Boost.Beast.
#pragma once

#include <memory>

#include "rpc/http/http_call.h"
#include "rpc/native/rpc_server.h"

namespace flashvec {

// Returns a value for RpcService::create_http1_session.
HttpSessionFactory CreateHttp1SessionFactory(std::shared_ptr<const HttpApi> api);

}  // namespace flashvec
