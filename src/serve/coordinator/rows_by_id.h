// The requests that name rows by id.
#pragma once

#include "flashvec/v1/row_service.pb.h"
#include "serve/coordinator/coordinator.h"

namespace flashvec {

Task<absl::StatusOr<v1::GetResponse>> AnswerGet(Coordinator& coordinator, ShardSearcher& searcher,
                                                v1::GetRequest request,
                                                TimePoint transport_deadline);

// ValidateSearchRequest for a pinned `query` with a `query_id`. Gives it that row's vector, and
// excludes the row. Returns NOT_FOUND if that is absent or denied.
Task<absl::Status> ResolveQueryId(ShardSearcher& searcher, Query& query);

}  // namespace flashvec
