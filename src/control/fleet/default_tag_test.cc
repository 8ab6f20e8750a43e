// Checks every short sequence of commands against the rule for requests without a model tag.
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "catalog/record_migration.h"
#include "catalog/records.h"
#include "control/fleet/publication.h"
#include "util/status_macros.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

struct Command {
  // "build", "publish", "unpublish", "rollback" or "set-default".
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
    if (command.name == "unpublish") return UnpublishTag(record, command.model_tag);
    if (command.name == "set-default") {
      return ChangeDefaultTag(record, command.model_tag,
                              FindCurrentVersion(record, command.model_tag),
                              {.replaced_version = FindLastDefaultVersion(record)});
    }
    v1::PublishRequest request;
    request.set_version(command.name == "build" ? RegisterVersion(command) : command.version);
    request.set_allow_space_change(command.allow_space_change);
    if (!record.versions().contains(request.version())) return absl::NotFoundError("no version");
    const PublicationChecks checks = {.allow_space_change = command.allow_space_change,
                                      .comparison = CompareSpaces(request)};
    RETURN_IF_ERROR(command.name == "build"
                        ? RequestAutomaticPublication(record, request.version(), checks)
                        : RequestPublication(record, request, checks.comparison));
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

  VersionComparison CompareSpaces(const v1::PublishRequest& request) const {
    const std::string& model_tag = record.versions().at(request.version()).summary().model_tag();
    VersionComparison comparison = {.replaced_version = FindReplacedVersion(record, model_tag)};
    if (!request.allow_space_change() && comparison.replaced_version != 0 &&
        spaces.at(comparison.replaced_version) != spaces.at(request.version())) {
      comparison.refusal = absl::FailedPreconditionError("another embedding space");
    }
    return comparison;
  }

  pb::IndexRecord record;
  std::map<uint64_t, int> spaces;
};

// The rule of docs/guides/models.md in terms of the true spaces. It reads no default tag field.
struct ReferenceModel {
  // The version that requests without a tag must reach, or 0 if they must be refused.
  uint64_t GetExpectedVersion(const SimulatedIndex& index) const {
    return default_tag ? FindCurrentVersion(index.record, *default_tag) : 0;
  }

  // Whether `command` selects a served tag, or undoes the unpublish of the default tag.
  bool RequiresSuccess(const Command& command, const SimulatedIndex& index) const {
    if (command.name == "set-default") {
      return FindCurrentVersion(index.record, command.model_tag) != 0;
    }
    return command.name == "publish" && command.version == last_version &&
           GetExpectedVersion(index) == 0;
  }

  // Absent for an ambiguous record.
  std::optional<std::string> default_tag;
  // The version that requests without a tag last reached, or 0.
  uint64_t last_version = 0;
};

std::vector<Command> ListCommands() {
  std::vector<Command> commands = {{"rollback", "blue"}, {"rollback", "green"}};
  for (const char* model_tag : {"", "blue", "green"}) {
    commands.push_back({"unpublish", model_tag});
    commands.push_back({"set-default", model_tag});
    for (const int space : {0, 1}) {
      commands.push_back({"build", model_tag, space, false});
      commands.push_back({"build", model_tag, space, true});
    }
  }
  for (const uint64_t version : {1, 2, 3}) {
    commands.push_back({"publish", "", 0, false, version});
    commands.push_back({"publish", "", 0, true, version});
  }
  commands.push_back({"build", "green", 2, true});
  return commands;
}

// Adds the number of commands that ended a refusal of untagged requests to `recovery_count`.
void CheckSequences(const SimulatedIndex& index, const ReferenceModel& model, int command_count,
                    const std::string& history, int& recovery_count) {
  ASSERT_EQ(FindServedVersion(index.record, ""), model.GetExpectedVersion(index)) << history;
  if (command_count == 0) return;
  for (const Command& command : ListCommands()) {
    const std::string next_history = absl::StrCat(
        history, "; ", command.name, " tag=", command.model_tag, " space=", command.space,
        " version=", command.version, " allow_space_change=", command.allow_space_change);
    SimulatedIndex next_index = index;
    if (const absl::Status status = next_index.RunCommand(command); !status.ok()) {
      ASSERT_FALSE(absl::IsUnavailable(status)) << next_history;
      ASSERT_FALSE(model.RequiresSuccess(command, index)) << next_history << ": " << status;
      continue;
    }
    // Every reader of the stored record migrates it.
    MigrateIndexRecord(next_index.record);
    ReferenceModel next_model = model;
    if (command.name == "set-default") {
      ASSERT_TRUE(model.RequiresSuccess(command, index)) << next_history;
      next_model.default_tag = command.model_tag;
    }
    if (const uint64_t version = next_model.GetExpectedVersion(next_index); version != 0) {
      const bool may_change_space =
          command.allow_space_change || command.name == "set-default" || command.name == "rollback";
      ASSERT_TRUE(may_change_space ||
                  next_index.spaces.at(version) == index.spaces.at(model.last_version))
          << next_history;
      next_model.last_version = version;
      if (model.GetExpectedVersion(index) == 0) ++recovery_count;
    }
    CheckSequences(next_index, next_model, command_count - 1, next_history, recovery_count);
    if (::testing::Test::HasFatalFailure()) return;
  }
}

// Serves version 1 under `first_tag`, and version 2 of another space under "green".
SimulatedIndex CreateIndexWithTwoTags(const std::string& first_tag) {
  SimulatedIndex index;
  EXPECT_OK(index.RunCommand({"build", first_tag, 0}));
  EXPECT_OK(index.RunCommand({"build", "green", 1}));
  return index;
}

TEST(DefaultTagTest, EverySequenceOfFourCommandsFollowsTheRule) {
  for (const std::string first_tag : {"blue", ""}) {
    int recovery_count = 0;
    CheckSequences(CreateIndexWithTwoTags(first_tag), {.default_tag = first_tag, .last_version = 1},
                   4, "first tag=" + first_tag, recovery_count);
    EXPECT_GT(recovery_count, 1000);
  }
}

TEST(DefaultTagTest, AnAmbiguousRecordRefusesUntaggedRequestsUntilSetDefault) {
  SimulatedIndex index = CreateIndexWithTwoTags("blue");
  index.record.clear_default_tag_state();
  index.record.clear_default_model_tag();
  MigrateIndexRecord(index.record);
  ASSERT_EQ(index.record.default_tag_state(), pb::IndexRecord::DEFAULT_TAG_STATE_AMBIGUOUS);
  EXPECT_EQ(FindServedVersion(index.record, ""), 0);
  EXPECT_EQ(FindServedVersion(index.record, "green"), 2);
  int recovery_count = 0;
  CheckSequences(index, {}, 3, "ambiguous record", recovery_count);
  EXPECT_GT(recovery_count, 100);
}

}  // namespace
}  // namespace flashvec
