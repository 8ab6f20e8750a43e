#pragma once

#include <functional>
#include <stop_token>

#include "catalog/build_catalog.h"
#include "control/fleet/fleet_manager.h"
#include "control/scheduling/build_options.h"
#include "control/scheduling/task_dispatcher.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// What the builds of one term of leadership share. The references outlive every build's thread.
struct BuildContext {
  BuildControlOptions options;
  const BuildCatalog& catalog;
  ObjectStore& store;
  FleetManager& fleet;
  TaskDispatcher& dispatcher;
  // Called when a build changes state, since objects may then be garbage.
  std::function<void()> request_garbage_collection;
  // See CatchUpVersion.
  std::function<absl::Status(const v1::PublishRequest&, const std::stop_token&)> catch_up_version;
};

}  // namespace flashvec
