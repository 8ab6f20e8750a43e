// The interface between a node's front ends and its coordinators.
#pragma once

#include <chrono>
#include <cstddef>
#include <functional>

#include <absl/status/statusor.h>

#include "dispatch/async/task.h"
#include "flashvec/v1/search.pb.h"
#include "util/clock.h"

namespace flashvec {

class VersionData;

inline constexpr Duration kDefaultSearchTimeout = std::chrono::seconds(1);
inline constexpr Duration kMaxSearchTimeout = std::chrono::minutes(1);

struct SearchOptions {
  // The transport's deadline. The request's `timeout_us` may shorten it.
  TimePoint deadline = TimePoint::max();
  // Another node received the query and chose this one.
  bool is_forwarded = false;
};

using SearchTask = Task<absl::StatusOr<v1::SearchResponse>>;

// Sees every answered query that names no version, with its canonical vector. Each serving thread
// calls its own copy, which must be fast.
using QueryObserver =
    std::function<void(const VersionData&, const v1::SearchRequest&, const v1::SearchResponse&)>;

}  // namespace flashvec
