#pragma once

#include <span>

#include "client/client.h"
#include "flashvec/v1/search.pb.h"

namespace flashvec {

v1::Filter CreateFilterMessage(std::span<const FilterCondition> conditions);

}  // namespace flashvec
