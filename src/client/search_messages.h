// Conversions between the types of client.h and the search messages.
#pragma once

#include <span>

#include "client/client.h"
#include "flashvec/v1/search.pb.h"

namespace flashvec {

v1::Filter CreateFilterMessage(std::span<const FilterCondition> conditions);

// Leaves `timeout_us` unset.
v1::SearchRequest CreateSearchRequest(const SearchQuery& query);

SearchResult CreateSearchResult(const v1::SearchResponse& response);

}  // namespace flashvec
