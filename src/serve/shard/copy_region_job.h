#pragma once

#include <memory>

#include "serve/shard/shard_job.h"

namespace flashvec {

// Executes NODE_METHOD_COPY_REGION: fills the cache with the groups and lists that queries near the
// request's query need and that this node lacks. Errors, besides those of a fetch:
//   ABORTED              the thread is copying another region
//   FAILED_PRECONDITION  the cache is off
std::unique_ptr<ShardJob> CreateCopyRegionJob(JobEnvironment environment);

}  // namespace flashvec
