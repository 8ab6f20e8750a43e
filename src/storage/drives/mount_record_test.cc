#include "storage/drives/mount_record.h"

#include <sys/mount.h>

#include <fstream>
#include <vector>

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

namespace fs = std::filesystem;

// No process has used the two drives before.
class MountRecordTest : public ::testing::Test {
 protected:
  absl::Status CreateDriveFile(size_t drive) const {
    return MountRecord({}, paths_, root_).CreateMissingFile(paths_[drive]);
  }

  void ExpectOnlySecondDriveIsRefused() const {
    EXPECT_OK(CreateDriveFile(0));
    EXPECT_THAT(CreateDriveFile(1), IsError(absl::StatusCode::kNotFound, "/b is not mounted"));
    EXPECT_FALSE(fs::exists(paths_[1]));
  }

  const TemporaryDirectory directory_;
  const fs::path root_ = fs::canonical(directory_.path());
  const std::vector<fs::path> paths_ = {root_ / "a/lists", root_ / "b/flashvec/lists"};
};

// The drives should be refused; see README.md.
TEST_F(MountRecordTest, KnownIssueCreatesFilesOnTheParentIfNoDriveIsMountedOrDeclared) {
  for (const size_t drive : {0, 1}) {
    EXPECT_OK(CreateDriveFile(drive));
    EXPECT_TRUE(fs::exists(paths_[drive]));
  }
}

TEST_F(MountRecordTest, RefusesAnUnmountedEntryOfFstab) {
  std::ofstream(root_ / "fstab") << "LABEL=b " << root_.string() << "/b/ ext4 nofail 0 0\n";
  ExpectOnlySecondDriveIsRefused();
}

TEST_F(MountRecordTest, RefusesAnUnmountedSystemdUnit) {
  fs::create_directories(root_ / "systemd/system");
  std::ofstream(root_ / "systemd/system/b.mount") << "[Mount]\nWhere=" << root_.string() << "/b\n";
  ExpectOnlySecondDriveIsRefused();
}

TEST_F(MountRecordTest, RefusesASiblingOfAnotherDrivesMountPoint) {
  fs::create_directory(root_ / "a");
  if (::mount("tmpfs", (root_ / "a").c_str(), "tmpfs", 0, nullptr) != 0) {
    GTEST_SKIP() << "this process cannot mount a file system";
  }
  ExpectOnlySecondDriveIsRefused();
  ::umount2((root_ / "a").c_str(), MNT_DETACH);
}

}  // namespace
}  // namespace flashvec
