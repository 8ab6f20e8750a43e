#include "bench/recorded_run.h"

#include <fstream>

#include <gmock/gmock.h>

#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::FieldsAre;

constexpr auto kInvalidArgument = absl::StatusCode::kInvalidArgument;

RecordedRun MakeRun(uint64_t generator_index) {
  return {.index = "items",
          .generator_index = generator_index,
          .start_time = absl::FromUnixSeconds(1000),
          .load = {.duration = std::chrono::seconds(10)}};
}

TEST(RecordedRunTest, FileKeepsEveryMeasurement) {
  RecordedRun run = MakeRun(3);
  run.version.set_version(7);
  run.load.outcomes = {
      {{Duration(1), 2, 3}, Duration(4), Duration(5), ErrorCode::kOk, 6, 7, 8, 9, {10, 11}, "text"},
      {.code = ErrorCode::kUnavailable}};
  run.load.first_error = "no replica";
  run.recalls = {{2, 3, 0.5}};
  run.stats_before["node0"].set_cpu_seconds(1);
  run.stats_after["node0"].set_cpu_seconds(2);
  const TemporaryDirectory directory;
  ASSERT_OK(WriteRecordedRun(directory.path() / "run", run));

  ASSERT_OK_AND_ASSIGN(RecordedRun loaded, ReadRecordedRun(directory.path() / "run"));
  EXPECT_EQ(loaded.index, "items");
  EXPECT_EQ(loaded.version.version(), 7);
  EXPECT_EQ(loaded.generator_index, 3);
  EXPECT_EQ(loaded.start_time, run.start_time);
  EXPECT_EQ(loaded.load.duration, run.load.duration);
  EXPECT_EQ(loaded.load.first_error, "no replica");
  EXPECT_THAT(loaded.load.outcomes,
              ElementsAre(FieldsAre(FieldsAre(Duration(1), 2, 3, 0), Duration(4), Duration(5),
                                    ErrorCode::kOk, 6, 7, 8, 9, ElementsAre(10, 11), "text"),
                          testing::Field(&RequestOutcome::code, ErrorCode::kUnavailable)));
  EXPECT_THAT(loaded.recalls, ElementsAre(FieldsAre(2, 3, 0.5)));
  EXPECT_EQ(loaded.stats_before["node0"].cpu_seconds(), 1);
  EXPECT_EQ(loaded.stats_after["node0"].cpu_seconds(), 2);
}

TEST(RecordedRunTest, RefusesOtherFiles) {
  const TemporaryDirectory directory;
  for (const char* content : {"", R"({"answered": 1})"}) {
    std::ofstream(directory.path() / "run") << content;
    EXPECT_THAT(ReadRecordedRun(directory.path() / "run"), IsError(kInvalidArgument, "--save-run"));
  }
}

TEST(MergeRunsTest, InterleavesRequestsAndScoresEachQueryOnce) {
  std::vector runs = {MakeRun(0), MakeRun(1)};
  runs[0].load.outcomes = {{.request = {milliseconds(1)}}, {.request = {milliseconds(3)}}};
  runs[1].load.outcomes = {{.request = {milliseconds(2)}, .code = ErrorCode::kUnavailable}};
  runs[1].load.first_error = "no replica";
  runs[0].recalls = {{5, 10, 0.9}};
  runs[1].recalls = {{4, 10, 0.8}, {5, 20, 0.7}};
  runs[1].start_time += absl::Milliseconds(400);

  ASSERT_OK_AND_ASSIGN(const RecordedRun merged, MergeRuns(runs));
  ASSERT_EQ(merged.load.outcomes.size(), 3);
  EXPECT_EQ(merged.load.outcomes[1].code, ErrorCode::kUnavailable);
  EXPECT_EQ(merged.load.first_error, "no replica");
  EXPECT_EQ(merged.load.duration, std::chrono::seconds(10));
  EXPECT_THAT(merged.recalls, ElementsAre(FieldsAre(4, 10, 0.8), FieldsAre(5, 10, 0.9)));
}

TEST(MergeRunsTest, RefusesRunsOfDifferentExperiments) {
  const auto merge_with = [](const RecordedRun& run) { return MergeRuns({MakeRun(0), run}); };
  EXPECT_THAT(merge_with(MakeRun(0)), IsError(kInvalidArgument, "--generator-index 0"));
  RecordedRun run = MakeRun(1);
  run.start_time -= absl::Milliseconds(600);
  EXPECT_THAT(merge_with(run), IsError(kInvalidArgument, "0.60 s apart"));
  run = MakeRun(1);
  run.load.duration *= 2;
  EXPECT_THAT(merge_with(run), IsError(kInvalidArgument, "10.00 s apart"));
  run = MakeRun(1);
  run.version.set_version(2);
  EXPECT_THAT(merge_with(run), IsError(kInvalidArgument, "version 2 of index items"));
}

}  // namespace
}  // namespace flashvec
