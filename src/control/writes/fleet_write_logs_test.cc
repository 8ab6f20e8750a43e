#include "control/writes/fleet_write_logs.h"

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

TEST(FleetWriteLogsTest, AnAppendWithoutATokenIsDeniedOnlyOnceNoNodeOfAnEarlierReleaseIsLeft) {
  Catalog catalog;
  EXPECT_TRUE(absl::IsUnavailable(CheckNodeMayLackToken(catalog)));
  const auto node = std::make_shared<pb::NodeRecord>();
  catalog.nodes["a"].record = node;
  catalog.leased_nodes.insert("a");
  EXPECT_OK(CheckNodeMayLackToken(catalog));
  node->set_is_withdrawn(true);
  EXPECT_TRUE(absl::IsUnavailable(CheckNodeMayLackToken(catalog)));
  node->set_release("0.6.0");
  EXPECT_TRUE(absl::IsPermissionDenied(CheckNodeMayLackToken(catalog)));
}

}  // namespace
}  // namespace flashvec
