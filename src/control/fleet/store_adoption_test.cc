#include "control/fleet/store_adoption.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/records.h"
#include "control/fleet/publication.h"
#include "control/fleet/request_log.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class StoreAdoptionTest : public ::testing::Test {
 protected:
  // Publishes a build from files. Release 0.5.0 records no model tag in the build log.
  void PublishExport(bool was_compared, bool is_earlier_release = true) {
    const uint64_t version = index_.last_reserved_version() + 1;
    index_.set_last_reserved_version(version);
    pb::BuildLogEntry& build = *index_.add_build_log();
    build.set_version(version);
    if (!is_earlier_release) build.set_model_tag("");
    pb::VersionRecord record;
    if (was_compared) record.set_same_space_build_version(FindCurrentVersion(index_, ""));
    ASSERT_OK(AddVersion(index_, version, record));
    ASSERT_OK(RequestAutomaticPublication(index_, version));
    CompletePublication(index_, version);
  }

  // The backup has only version 1, and version 4 is served.
  void PublishFourExports(bool is_second_compared, bool is_earlier_release = true) {
    PublishExport(/*was_compared=*/false, is_earlier_release);
    backup_ = index_;
    PublishExport(is_second_compared, is_earlier_release);
    for (int i = 0; i < 2; ++i) PublishExport(/*was_compared=*/true, is_earlier_release);
  }

  std::vector<std::string> AdoptBackup() {
    const auto changes = AdoptStoredIndex(backup_, /*intact_versions=*/{1}, Catalog(), index_);
    EXPECT_OK(changes.status());
    return changes.value_or(std::vector<std::string>());
  }

  pb::IndexRecord index_;
  pb::IndexRecord backup_;
};

TEST_F(StoreAdoptionTest, SkipsAVersionOfAnEarlierReleaseIfTheRecordOfASpaceChangeHasExpired) {
  PublishFourExports(/*is_second_compared=*/false);
  index_.mutable_versions()->erase(2);
  EXPECT_THAT(AdoptBackup(), ElementsAre(HasSubstr("No record shows that version 1 is in its")));
  EXPECT_FALSE(IsPending(index_, 1));
}

TEST_F(StoreAdoptionTest, PublishesAVersionOfAnEarlierReleaseIfEveryLaterOneWasCompared) {
  PublishFourExports(/*is_second_compared=*/true);
  EXPECT_THAT(AdoptBackup(), ElementsAre(HasSubstr("which version 1 replaces")));
}

TEST_F(StoreAdoptionTest, PublishesAVersionWithTheSameSpaceIdAlthoughARecordHasExpired) {
  PublishFourExports(/*is_second_compared=*/true, /*is_earlier_release=*/false);
  index_.mutable_versions()->erase(2);
  EXPECT_THAT(AdoptBackup(), ElementsAre(HasSubstr("which version 1 replaces")));
}

TEST_F(StoreAdoptionTest, SkipsAVersionFromBeforeTheDeletionOfItsTag) {
  PublishExport(/*was_compared=*/false, /*is_earlier_release=*/false);
  backup_ = index_;
  ASSERT_OK(DeleteTag(index_, ""));
  for (int i = 0; i < 3; ++i) PublishExport(/*was_compared=*/i > 0, /*is_earlier_release=*/false);
  index_.mutable_versions()->erase(2);
  EXPECT_THAT(AdoptBackup(), ElementsAre(HasSubstr("No record shows that version 1 is in its")));
}

TEST_F(StoreAdoptionTest, SkipsTheServedVersionOfTheBackupAfterALaterRollback) {
  PublishFourExports(/*is_second_compared=*/true, /*is_earlier_release=*/false);
  v1::RollbackRequest request;
  request.set_request_id("rollback");
  ASSERT_OK(RequestKey(request).ExecuteOnce(index_, [] { return absl::OkStatus(); }));
  EXPECT_THAT(AdoptBackup(), ElementsAre(HasSubstr("may have withdrawn version 1")));
  EXPECT_FALSE(IsPending(index_, 1));
}

}  // namespace
}  // namespace flashvec
