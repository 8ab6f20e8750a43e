#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include <absl/status/statusor.h>

#include "flashvec/internal/manifest.pb.h"
#include "index/routing/router.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// The routers of a node's versions. A recalibration or a reshard keeps the lists, and so the
// router, which takes gigabytes in a large index. Thread-safe.
class SharedRouters {
 public:
  // Reads the router of `manifest` unless an earlier result for the same object is still in use.
  // Returns the errors of ReadRouter.
  absl::StatusOr<std::shared_ptr<const Router>> LoadRouter(ObjectStore& store,
                                                           const pb::VersionManifest& manifest);

 private:
  std::mutex mutex_;
  // By serialized ObjectRef, which includes the checksum.
  std::map<std::string, std::weak_ptr<const Router>> routers_;
};

}  // namespace flashvec
