// Checks every short sequence of commands against the rule for requests without a model tag.
#include "control/fleet/default_tag.h"

#include <map>
#include <string>
#include <vector>

#include <absl/strings/str_cat.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "catalog/records.h"
#include "control/fleet/publication.h"
#include "control/fleet/retention.h"
#include "util/status_macros.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

struct Command {
  // "build", "publish", "unpublish" or "rollback".
  std::string name;
  std::string model_tag;
  int space = 0;
  bool allow_space_change = false;
  uint64_t version = 0;
};

// An index record, and the true embedding space of each version in place of the object store.
struct SimulatedIndex {
  absl::Status RunCommand(const Command& command) {
    if (command.name == "rollback") return RollBackVersion(record, command.model_tag, {});
    if (command.name == "unpublish") {
      auto change = FindDefaultVersionChange(record, command.model_tag);
      if (change && !command.allow_space_change &&
          spaces.at(change->old_version) != spaces.at(change->new_version)) {
        change.reset();
      }
      return UnpublishTag(record, command.model_tag, change);
    }
    v1::PublishRequest request;
    request.set_version(command.name == "build" ? RegisterVersion(command) : command.version);
    request.set_allow_space_change(command.allow_space_change);
    if (!record.versions().contains(request.version())) return absl::NotFoundError("no version");
    const PublicationChecks checks = CompareSpaces(request);
    RETURN_IF_ERROR(command.name == "build"
                        ? RequestAutomaticPublication(record, request.version(), checks)
                        : RequestPublication(record, request, checks.space, checks.space_matches));
    if (IsPending(record, request.version())) CompletePublication(record, request.version());
    return GetPublicationResult(record, request.version());
  }

  uint64_t RegisterVersion(const Command& command) {
    ReleaseHold(record, {});
    const uint64_t version = record.last_reserved_version() + 1;
    record.set_last_reserved_version(version);
    record.set_change_count(version);
    pb::VersionRecord version_record;
    version_record.mutable_summary()->set_model_tag(command.model_tag);
    EXPECT_OK(AddVersion(record, version, version_record));
    spaces[version] = command.space;
    return version;
  }

  PublicationChecks CompareSpaces(const v1::PublishRequest& request) const {
    PublicationChecks checks;
    const auto compare_spaces = [&](uint64_t left, uint64_t right) -> absl::StatusOr<bool> {
      return checks.space_matches[{left, right}] = spaces.at(left) == spaces.at(right);
    };
    EXPECT_OK(RestoresDefaultTag(record, request, compare_spaces));
    if (request.allow_space_change()) return checks;
    SpaceComparison& space = checks.space.emplace(FindComparedVersion(record, request.version()));
    if (space.served_version != 0 &&
        spaces.at(space.served_version) != spaces.at(request.version())) {
      space.refusal = absl::FailedPreconditionError("another embedding space");
    }
    return checks;
  }

  uint64_t GetDefaultVersion() const { return FindServedVersion(record, ""); }

  const std::string& GetModelTag(uint64_t version) const {
    return record.versions().at(version).summary().model_tag();
  }

  pb::IndexRecord record;
  std::map<uint64_t, int> spaces;
};

// The rule of docs/models.md, in terms of the true spaces. It reads no field about the default tag.
class ReferenceModel {
 public:
  // Returns the version that requests without a tag must reach once `command` has led to `index`.
  uint64_t ApplyCommand(const Command& command, const SimulatedIndex& index) {
    const auto previous_versions = std::exchange(served_versions_, {});
    for (const auto& [name, tag] : index.record.tags()) {
      if (tag.current_version() != 0) served_versions_[name] = tag.current_version();
    }
    if (command.name == "unpublish") {
      ApplyUnpublish(command, index);
    } else if (command.name != "rollback") {
      const uint64_t version =
          command.name == "build" ? index.record.last_reserved_version() : command.version;
      const std::string& tag = index.GetModelTag(version);
      const bool ends_refusal = is_refused_ && index.spaces.at(version) == space_ &&
                                (tag == model_tag_ || previous_versions.empty());
      const bool was_served =
          previous_versions.contains(tag) && previous_versions.at(tag) == version;
      if (index.spaces.size() == 1 || ends_refusal || IsUndo(command, index)) {
        FollowTag(tag);
      } else if (tag.empty() || (is_refused_ && was_served && command.allow_space_change)) {
        MoveToVersion(version, index);
      }
    }
    if (is_refused_) return 0;
    space_ = index.spaces.at(served_versions_.at(model_tag_));
    return served_versions_.at(model_tag_);
  }

  bool IsUndo(const Command& command, const SimulatedIndex& index) const {
    if (!index.spaces.contains(command.version) || (model_tag_.empty() && !is_refused_)) {
      return false;
    }
    const auto move = moves_.find(index.GetModelTag(command.version));
    return move != moves_.end() && command.version <= move->second.last_version &&
           index.spaces.at(command.version) == move->second.source_space &&
           (command.allow_space_change || space_ == move->second.target_space);
  }

 private:
  struct Move {
    int source_space = 0;
    int target_space = 0;
    uint64_t last_version = 0;
  };

  void ApplyUnpublish(const Command& command, const SimulatedIndex& index) {
    if (!is_refused_ && command.model_tag == model_tag_) {
      moves_[model_tag_] = {space_, space_, index.record.last_reserved_version()};
      is_refused_ = true;
    }
    if (!is_refused_ || served_versions_.size() != 1) return;
    const uint64_t version = served_versions_.begin()->second;
    if (command.allow_space_change || index.spaces.at(version) == space_) {
      MoveToVersion(version, index);
    }
  }

  void MoveToVersion(uint64_t version, const SimulatedIndex& index) {
    if (is_refused_) moves_.at(model_tag_).target_space = index.spaces.at(version);
    FollowTag(index.GetModelTag(version));
  }

  void FollowTag(const std::string& model_tag) {
    model_tag_ = model_tag;
    is_refused_ = false;
    moves_.erase(model_tag);
  }

  std::map<std::string, uint64_t> served_versions_;
  // What the requests last reached.
  std::string model_tag_;
  int space_ = 0;
  bool is_refused_ = false;
  // By the tag that the requests have left.
  std::map<std::string, Move> moves_;
};

std::vector<Command> ListCommands() {
  std::vector<Command> commands = {{"rollback", "blue"}, {"rollback", "green"}};
  for (const bool allow_space_change : {false, true}) {
    for (const char* model_tag : {"", "blue", "green"}) {
      commands.push_back({"unpublish", model_tag, 0, allow_space_change});
      for (const int space : {0, 1}) {
        commands.push_back({"build", model_tag, space, allow_space_change});
      }
    }
    for (const uint64_t version : {1, 2, 3}) {
      commands.push_back({"publish", "", 0, allow_space_change, version});
    }
  }
  commands.push_back({"build", "green", 2, true});
  return commands;
}

// Adds the number of checked undo commands to `undo_count`.
void CheckSequences(const SimulatedIndex& index, const ReferenceModel& model, int command_count,
                    const std::string& history, int& undo_count) {
  if (command_count == 0) return;
  for (const Command& command : ListCommands()) {
    const std::string next_history = absl::StrCat(
        history, "; ", command.name, " tag=", command.model_tag, " space=", command.space,
        " version=", command.version, " allow_space_change=", command.allow_space_change);
    SimulatedIndex next_index = index;
    const bool is_undo = model.IsUndo(command, index);
    if (const absl::Status status = next_index.RunCommand(command); !status.ok()) {
      ASSERT_FALSE(absl::IsUnavailable(status)) << next_history;
      // Only a served version of the same tag in another space may prevent an undo.
      ASSERT_TRUE(!is_undo || index.record.tags().contains(index.GetModelTag(command.version)))
          << next_history;
      continue;
    }
    undo_count += is_undo;
    ReferenceModel next_model = model;
    ASSERT_EQ(next_index.GetDefaultVersion(), next_model.ApplyCommand(command, next_index))
        << next_history;
    CheckSequences(next_index, next_model, command_count - 1, next_history, undo_count);
    if (::testing::Test::HasFatalFailure()) return;
  }
}

TEST(DefaultTagTest, EverySequenceOfFourCommandsFollowsTheRule) {
  for (const std::string old_tag : {"blue", ""}) {
    SimulatedIndex index;
    ReferenceModel model;
    for (const Command& command : {Command{"build", old_tag, 0}, Command{"build", "green", 1}}) {
      ASSERT_OK(index.RunCommand(command));
      ASSERT_EQ(model.ApplyCommand(command, index), 1);
    }
    int undo_count = 0;
    CheckSequences(index, model, 4, "old tag=" + old_tag, undo_count);
    EXPECT_GT(undo_count, 1000);
  }
}

SimulatedIndex CreateIndexWithRetiredTag() {
  SimulatedIndex index;
  EXPECT_OK(index.RunCommand({"build", "blue", 0}));
  EXPECT_OK(index.RunCommand({"build", "green", 1}));
  EXPECT_OK(index.RunCommand({"unpublish", "blue", 0, true}));
  return index;
}

TEST(DefaultTagTest, TheUndoOutlastsDailyBuildsOfBothTags) {
  for (const bool allow_space_change : {false, true}) {
    SimulatedIndex index = CreateIndexWithRetiredTag();
    for (int day = 0; day < 10; ++day) {
      ASSERT_OK(index.RunCommand({"build", "blue", 0, allow_space_change}));
      ASSERT_OK(index.RunCommand({"build", "green", 1, allow_space_change}));
      ExpireVersions(index.record, 1);
      ASSERT_EQ(index.GetDefaultVersion(), index.record.last_reserved_version());
    }
    EXPECT_EQ(index.record.versions().contains(2), allow_space_change);
    ASSERT_OK(index.RunCommand({.name = "publish", .version = 1}));
    EXPECT_EQ(index.GetDefaultVersion(), 1);
    ExpireVersions(index.record, 1);
    EXPECT_FALSE(index.record.versions().contains(2));
  }
}

TEST(DefaultTagTest, TheRuleHoldsAfterAnUnpublishOfAnEarlierRelease) {
  SimulatedIndex index;
  ReferenceModel model;
  for (const Command& command : std::vector<Command>{{"build", "blue", 0},
                                                     {"build", "green", 2},
                                                     {"build", "green", 1, true},
                                                     {"unpublish", "blue", 0, true}}) {
    ASSERT_OK(index.RunCommand(command));
    model.ApplyCommand(command, index);
  }
  index.record.clear_former_default_tags();
  index.record.clear_unpublished_tags();
  index.record.set_default_model_tag("blue");
  int undo_count = 0;
  CheckSequences(index, model, 3, "upgrade", undo_count);
  EXPECT_GT(undo_count, 100);
}

// Release 0.3.0 records nothing about an unpublished tag.
SimulatedIndex CreateUpgradedIndex(const std::vector<Command>& builds) {
  SimulatedIndex index;
  for (const Command& build : builds) EXPECT_OK(index.RunCommand(build));
  index.record.mutable_tags()->erase(builds[0].model_tag);
  return index;
}

TEST(DefaultTagTest, TheRuleHoldsAfterAnEarlierReleaseUnpublishedTheOnlyTag) {
  for (const std::string old_tag : {"blue", ""}) {
    const Command build{"build", old_tag, 0};
    SimulatedIndex index;
    ReferenceModel model;
    for (const Command& command : {build, Command{"unpublish", old_tag}}) {
      ASSERT_OK(index.RunCommand(command));
      model.ApplyCommand(command, index);
    }
    int undo_count = 0;
    CheckSequences(CreateUpgradedIndex({build}), model, 3, "old tag=" + old_tag, undo_count);
    EXPECT_GT(undo_count, 100);
  }
}

TEST(DefaultTagTest, AnUntaggedVersionThatAnEarlierReleaseRetiredIsComparedWithTheServedOne) {
  SimulatedIndex index =
      CreateUpgradedIndex({{"build", "", 0}, {"build", "green", 0}, {"build", "green", 1, true}});
  EXPECT_TRUE(absl::IsFailedPrecondition(index.RunCommand({.name = "publish", .version = 1})));
  EXPECT_EQ(index.GetDefaultVersion(), 3);
}

// An expected failure: release 0.3.0 does not record that version 2 was rolled back.
TEST(DefaultTagTest, RequestsStayInTheSpaceOfARollbackBeforeAnUnpublishOfAnEarlierRelease) {
  SimulatedIndex index =
      CreateUpgradedIndex({{"build", "", 0}, {"build", "", 1, true}, {"rollback", ""}});
  index.RunCommand({"build", "", 1}).IgnoreError();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(index.GetDefaultVersion(), 0), "GetDefaultVersion");
}

TEST(DefaultTagTest, APendingVersionOfAnotherTagWasNotUnpublished) {
  SimulatedIndex index;
  for (const char* model_tag : {"", "blue", "green"}) {
    const uint64_t version = index.RegisterVersion({"build", model_tag});
    ASSERT_OK(RequestAutomaticPublication(index.record, version, {}));
  }
  CompletePublication(index.record, 2);
  EXPECT_EQ(index.GetDefaultVersion(), 2);
}

}  // namespace
}  // namespace flashvec
