#include "serve/state/shared_routers.h"

#include <utility>

#include "storage/objects/version_files.h"
#include "util/status_macros.h"

namespace flashvec {

absl::StatusOr<std::shared_ptr<const Router>> SharedRouters::LoadRouter(
    ObjectStore& store, const pb::VersionManifest& manifest) {
  const std::string key = manifest.router().SerializeAsString();
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(routers_, [](const auto& entry) { return entry.second.expired(); });
    if (auto router = routers_[key].lock()) return router;
  }
  ASSIGN_OR_RETURN(Router parsed_router, ReadRouter(store, manifest));
  auto router = std::make_shared<const Router>(std::move(parsed_router));
  const std::scoped_lock lock(mutex_);
  routers_[key] = router;
  return router;
}

}  // namespace flashvec
