// The execution of each kind of shard request.
#pragma once

#include <memory>

#include "flashvec/internal/peer.pb.h"
#include "serve/shard/shard_job.h"

namespace flashvec {

// `method` is a shard method, and the references in `environment` must outlive the job.
std::unique_ptr<ShardJob> CreateShardJob(pb::NodeMethod method, JobEnvironment environment);

}  // namespace flashvec
