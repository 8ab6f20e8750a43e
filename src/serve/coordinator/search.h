// The interface between a node's front ends and its coordinators.
#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "flashvec/v1/search.pb.h"
#include "util/clock.h"

namespace flashvec {

class ProbeModel;
class VersionData;

inline constexpr Duration kDefaultSearchTimeout = std::chrono::seconds(1);
inline constexpr Duration kMaxSearchTimeout = std::chrono::minutes(1);

struct SearchOptions {
  // The transport's deadline. The request's `timeout_us` may shorten it.
  TimePoint deadline = TimePoint::max();
  // Replaces the version's model, and makes this a background search: one that yields to other
  // queries, is not counted as a query and is not shown to the QueryObserver.
  std::shared_ptr<const ProbeModel> audit_model;
};

// Runs on a serving thread and must not block. It may take the contents of the response, which is
// valid until it returns.
using SearchCallback = absl::AnyInvocable<void(absl::StatusOr<v1::SearchResponse*> response)>;

// Thread-safe. Runs the callback exactly once.
using SearchFunction = std::function<void(v1::SearchRequest, SearchOptions, SearchCallback)>;

// Sees every answered query that names no version, with its canonical vector. Runs on all serving
// threads, so it must be thread-safe and fast.
using QueryObserver = std::function<void(const VersionData&, const v1::SearchRequest&)>;

}  // namespace flashvec
