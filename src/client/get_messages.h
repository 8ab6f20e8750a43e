// Conversions between the types of Client::Get and its messages.
#pragma once

#include <absl/status/status.h>

#include "client/client.h"
#include "flashvec/v1/row_service.pb.h"

namespace flashvec {

v1::GetRequest CreateGetRequest(const GetQuery& query);

// Appends the rows of `page`, the response to `request`, to `response`, which is empty or of the
// same version. Returns INTERNAL if it is malformed, and ABORTED if it has another denylist.
absl::Status AppendPage(const v1::GetRequest& request, v1::GetResponse page,
                        v1::GetResponse& response);

GetResult CreateGetResult(v1::GetResponse response);

}  // namespace flashvec
