#include "build/audit/row_history.h"

#include <map>
#include <optional>

#include <gtest/gtest.h>

#include "build/audit/row_changes.h"
#include "index/attributes/attribute_tuple.h"
#include "util/random.h"
#include "util/testing/status_assertions.h"
#include "writelog/testing/memory_store.h"

namespace flashvec {
namespace {

std::string EncodeTuple(const std::vector<std::string>& keys) {
  std::string tuple;
  for (const std::string& key : keys) EXPECT_OK(AppendKey(key, tuple));
  return tuple;
}

TEST(RowHistoryTest, GivesEachAnswerItsRowWhileItKeepsOnlyTheNeededChanges) {
  constexpr uint64_t kId = 7;
  constexpr uint64_t kOtherIdCount = 1000;
  MemoryStore store;
  pb::AnswerSample sample;
  sample.add_attributes();
  sample.add_attributes();
  ChangeWriter writer(store, "audit/changes-", sample);
  Random random(1);
  std::optional<std::vector<std::string>> row({"a", "b"});
  std::vector<RowState> first_states = {{.id = kId, .attribute_tuple = EncodeTuple(*row)}};
  std::map<uint64_t, std::vector<std::string>> expected_tuples;
  for (uint64_t revision = 1; revision <= 1000; ++revision) {
    const std::string key = std::to_string(revision);
    ProjectedWrite write{.revision = revision, .kind = pb::WRITE_KIND_UPDATE};
    write.ids = {kId};
    for (uint64_t id = 0; id < kOtherIdCount; ++id) write.ids.push_back(100 + id);
    if (const uint32_t choice = random.NextBelow(8); choice == 0) {
      write.kind = pb::WRITE_KIND_DELETE;
      row.reset();
    } else if (choice == 1) {
      write.kind = pb::WRITE_KIND_UPSERT;
      row = {key, key};
      first_states.push_back({kId, revision, UINT64_MAX, EncodeTuple(*row)});
    } else {
      write.columns = {choice % 2};
      write.tuples = EncodeTuple(std::vector(write.ids.size(), key));
      if (row) (*row)[choice % 2] = key;
    }
    ASSERT_OK(writer.AddWrite(write));
    if (random.NextBelow(6) != 0) continue;
    sample.add_answers()->set_revision(revision);
    auto& tuples = expected_tuples[revision];
    if (row) tuples.push_back(EncodeTuple(*row));
  }
  EXPECT_GT(sample.change_objects_size(), 2);
  EXPECT_LT(sample.ByteSizeLong(), 2 * ChangeWriter::kBatchBytes);

  ASSERT_OK_AND_ASSIGN(const RowHistory history,
                       RowHistory::Read(store, sample, [](uint64_t id) { return id == kId; }));
  EXPECT_FALSE(history.HasChanges(100));
  RowStates rows{Matrix(0, 1)};
  for (const RowState& state : first_states) history.AppendStates(state, std::array{0.0F}, rows);
  for (const auto& [revision, expected] : expected_tuples) {
    std::vector<std::string> tuples;
    for (const RowState& state : rows.states) {
      if (state.IsLiveAt(revision)) tuples.push_back(state.attribute_tuple);
    }
    EXPECT_EQ(tuples, expected) << "at revision " << revision;
  }
}

}  // namespace
}  // namespace flashvec
