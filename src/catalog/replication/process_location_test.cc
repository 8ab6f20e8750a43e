#include "catalog/replication/process_location.h"

#include <gtest/gtest.h>

#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

pb::NodeRecord CreatePredecessor() {
  pb::NodeRecord predecessor;
  pb::ProcessLocation& location = *predecessor.mutable_location();
  location.set_boot_id("first");
  location.add_hardware_addresses("a");
  location.set_directory_inode(2);
  location.set_directory_birth_time_ns(3);
  return predecessor;
}

TEST(ProcessLocationTest, DistinguishesARebootFromAnotherMachine) {
  const pb::NodeRecord predecessor = CreatePredecessor();
  for (const bool has_same_directory : {false, true}) {
    pb::ProcessLocation location = predecessor.location();
    location.set_boot_id("second");
    location.set_directory_device(7);
    if (!has_same_directory) location.set_directory_birth_time_ns(4);
    EXPECT_EQ(HasProcessStopped(predecessor, location), has_same_directory);
    location.set_hardware_addresses(0, "b");
    EXPECT_FALSE(HasProcessStopped(predecessor, location));
    // A container has only its volume.
    location.clear_hardware_addresses();
    EXPECT_EQ(HasProcessStopped(predecessor, location), has_same_directory);
  }
}

TEST(ProcessLocationTest, TheLockOfTheDirectoryShowsThatItsProcessHasStopped) {
  const TemporaryDirectory directory;
  const TemporaryDirectory other_directory;
  pb::NodeRecord predecessor;
  const auto has_stopped = [&](const TemporaryDirectory& state_directory) {
    pb::ProcessLocation location = GetProcessLocation(LockDirectory(state_directory.path()));
    location.set_pid_namespace("another container");
    return HasProcessStopped(predecessor, location);
  };
  {
    const FileDescriptor lock = LockDirectory(directory.path());
    *predecessor.mutable_location() = GetProcessLocation(lock);
    EXPECT_FALSE(has_stopped(directory));
  }
  EXPECT_TRUE(has_stopped(directory));
  EXPECT_FALSE(has_stopped(other_directory));
}

}  // namespace
}  // namespace flashvec
