#include "serve/state/shared_routers.h"

#include <gtest/gtest.h>

#include "serve/testing/built_version.h"
#include "storage/objects/counting_store.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(SharedRoutersTest, ReadsARouterOnlyIfNoVersionHoldsIt) {
  CountingStore store(*GetVersion().store);
  pb::VersionManifest manifest = GetVersion().data->manifest();
  SharedRouters routers;
  ASSERT_OK_AND_ASSIGN(auto first_router, routers.LoadRouter(store, manifest));
  EXPECT_EQ(store.TakeTraffic().read_bytes, manifest.router().size());

  manifest.set_version(2);
  ASSERT_OK_AND_ASSIGN(auto second_router, routers.LoadRouter(store, manifest));
  EXPECT_EQ(first_router, second_router);
  EXPECT_EQ(store.TakeTraffic().read_bytes, 0);

  pb::VersionManifest other_manifest = manifest;
  other_manifest.mutable_router()->set_checksum(manifest.router().checksum() + 1);
  EXPECT_FALSE(routers.LoadRouter(*GetVersion().store, other_manifest).ok());

  first_router.reset();
  second_router.reset();
  ASSERT_OK_AND_ASSIGN(first_router, routers.LoadRouter(store, manifest));
  EXPECT_EQ(store.TakeTraffic().read_bytes, manifest.router().size());
}

}  // namespace
}  // namespace flashvec
