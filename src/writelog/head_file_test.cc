#include "writelog/head_file.h"

#include <fstream>
#include <latch>

#include <gtest/gtest.h>

#include "util/testing/temporary_directory.h"
#include "writelog/testing/memory_store.h"

namespace flashvec {
namespace {

class HeadFileTest : public ::testing::Test {
 protected:
  static void SaveAndWait(HeadFile& file, std::string_view index, uint64_t revision) {
    std::latch saved(1);
    file.SaveHead(index, revision, [&] { saved.count_down(); });
    saved.wait();
    file.FinishCallbacks();
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = std::filesystem::path(directory_.path()) / "log-heads";
  MemoryStore store_;
};

TEST_F(HeadFileTest, ALaterProcessFindsTheHighestRevisionOfItsCluster) {
  {
    HeadFile file(path_, store_);
    for (const uint64_t revision : {3, 7, 5}) SaveAndWait(file, "items", revision);
    SaveAndWait(file, "ads", 2);
  }
  HeadFile file(path_, store_);
  EXPECT_EQ(file.FindHead("items"), 7);
  EXPECT_EQ(file.FindHead("ads"), 2);
  store_.RequireClusterId(1);
  EXPECT_EQ(file.FindHead("items"), 0);
}

TEST_F(HeadFileTest, IgnoresDamagedSlots) {
  std::ofstream(path_) << std::string(75, 'x');
  {
    HeadFile file(path_, store_);
    EXPECT_EQ(file.FindHead("items"), 0);
    SaveAndWait(file, "items", 4);
  }
  EXPECT_EQ(HeadFile(path_, store_).FindHead("items"), 4);
}

TEST_F(HeadFileTest, AFailedDiskDelaysNoCallback) {
  std::filesystem::create_directory(path_);
  HeadFile file(path_, store_);
  SaveAndWait(file, "items", 4);
  EXPECT_EQ(file.FindHead("items"), 0);
}

}  // namespace
}  // namespace flashvec
