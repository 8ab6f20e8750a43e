// The work of RowSearch follows the live, matching rows, whatever writes have led to them.
#include <algorithm>
#include <array>
#include <cmath>
#include <string>
#include <vector>

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "index/attributes/code_filter.h"
#include "index/delta/row_search.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

constexpr size_t kDimension = 12;
constexpr uint64_t kRowCount = 50'000;
constexpr int64_t kSellerCount = 1000;

std::string MakeSellerList(int64_t seller) {
  return MakeListKey(std::array{MakeIntegerKey(-1), MakeIntegerKey(seller)}).value();
}

// The dictionaries lack nearly all written values.
AttributeColumns CreateColumns() {
  AttributeColumns columns;
  for (const std::string name : {"seller", "sellers", "state"}) {
    DictionaryBuilder builder(name);
    EXPECT_TRUE(builder.AddKey(name == "sellers" ? MakeSellerList(0) : MakeIntegerKey(0)).ok());
    *columns.Add() = builder.BuildColumn().value();
  }
  return columns;
}

class RowSearchCostTest : public testing::Test {
 protected:
  RowSearchCostTest() {
    for (uint64_t id = 0; id < kRowCount; ++id) {
      const auto seller = static_cast<int64_t>(id % kSellerCount);
      std::string tuple;
      for (const std::string& key :
           {MakeIntegerKey(seller), MakeSellerList(seller), MakeIntegerKey(0)}) {
        EXPECT_TRUE(AppendKey(key, tuple).ok());
      }
      index_.InsertRow(id, vectors_.row(id), tuple, GetWriteRevision(id));
    }
  }

  // A write has 700 consecutive ids.
  uint64_t GetWriteRevision(uint64_t id) { return id % 700 == 0 ? ++revision_ : revision_; }

  std::vector<uint64_t> SearchIds(const RowSnapshot& snapshot, std::span<const float> vector,
                                  size_t k, const CodeFilter* filter = nullptr) {
    search_.Start(snapshot, {.vector = vector,
                             .revision = revision_,
                             .k = k,
                             .max_distance = HUGE_VALF,
                             .recall_target = 0.9,
                             .filter = filter});
    while (!search_.IsDone()) search_.ScanNextCells();
    std::vector<uint64_t> ids;
    search_.VisitResults([&](float, const WrittenRow& row) { ids.push_back(row.id); });
    std::ranges::sort(ids);
    return ids;
  }

  CodeFilter CompileFilter(const std::string& text) const {
    v1::Filter message;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
    return CodeFilter::Compile(columns_, message).value();
  }

  const AttributeColumns columns_ = CreateColumns();
  const Matrix vectors_ = MakeGaussianMatrix(kRowCount, kDimension, /*seed=*/1);
  RowIndex index_{PairFunction::kSquaredDistance, kDimension, columns_};
  uint64_t revision_ = 0;
  RowSearch search_;
};

std::string FormatCondition(const std::string& attribute, const std::string& op, int value) {
  return "conditions { attribute: '" + attribute + "' op: FILTER_OPERATOR_" + op +
         " values { int_value: " + std::to_string(value) + " } }";
}

TEST_F(RowSearchCostTest, RemovedRowsLeaveTheCells) {
  for (const uint64_t id_step : {2UL, 50UL, 5000UL, kRowCount}) {
    std::vector<uint64_t> live_ids;
    for (uint64_t id = 0; id < kRowCount; ++id) {
      const uint64_t revision = GetWriteRevision(id);
      if (id % id_step == 0) {
        live_ids.push_back(id);
      } else {
        index_.RemoveRow(id, revision);
      }
    }
    const RowSnapshot snapshot = index_.TakeSnapshot();
    EXPECT_EQ(SearchIds(snapshot, vectors_.row(0), kRowCount), live_ids);
    EXPECT_LE(search_.read_row_count(), 2 * live_ids.size() + RowCell::kCapacity);
    EXPECT_LE(snapshot.cell_count, 1 + live_ids.size() / 12);
    EXPECT_LE(snapshot.pages->size(), 1 + snapshot.cell_count / 4);
  }
  index_.RemoveRow(0, ++revision_);
  EXPECT_THAT(SearchIds(index_.TakeSnapshot(), vectors_.row(0), 10), testing::IsEmpty());
  index_.InsertRow(3, vectors_.row(3), std::string(3, '\0'), ++revision_);
  EXPECT_THAT(SearchIds(index_.TakeSnapshot(), vectors_.row(0), 10), testing::ElementsAre(3));
}

TEST_F(RowSearchCostTest, SelectiveFiltersReadFewOtherRows) {
  // Only the rows of seller 7 keep the state 0.
  ColumnUpdateWriter writer(columns_[2]);
  std::vector<uint64_t> matching_ids;
  for (uint64_t id = 0; id < kRowCount; ++id) {
    const uint64_t revision = GetWriteRevision(id);
    if (id % kSellerCount == 7) matching_ids.push_back(id);
    const std::string key = MakeIntegerKey(id % kSellerCount == 7 ? 0 : 1);
    writer.SetKey(id, key, revision, /*is_hidden=*/true);
    index_.UpdateRow(id, /*column_index=*/2, key, revision);
  }
  const std::array updates = {ColumnUpdates(), ColumnUpdates(), writer.TakeSnapshot()};
  const RowSnapshot snapshot = index_.TakeSnapshot();
  const auto format_disjunction = [](const std::string& left, const std::string& right) {
    return "conditions { op: FILTER_OPERATOR_OR filters {" + left + "} filters {" + right + "} }";
  };
  const std::string seller = FormatCondition("seller", "EQ", 7);
  for (const std::string& text :
       {seller, FormatCondition("sellers", "EQ", 7), FormatCondition("state", "EQ", 0),
        FormatCondition("state", "NE", 1), seller + FormatCondition("sellers", "EQ", -1),
        format_disjunction(seller, FormatCondition("state", "EQ", 5)),
        format_disjunction(seller, FormatCondition("sellers", "NE", -1)),
        FormatCondition("seller", "LT", 500) + FormatCondition("state", "LT", 1)}) {
    CodeFilter filter = CompileFilter(text);
    filter.ApplyUpdates(columns_, updates, revision_,
                        std::vector<float>(filter.conditions().size(), 1));
    EXPECT_EQ(SearchIds(snapshot, vectors_.row(0), 100, &filter), matching_ids) << text;
    EXPECT_LE(search_.read_row_count(), kRowCount / 10) << text;
  }
}

TEST_F(RowSearchCostTest, BitmapLacksTheRowsThatLaterWritesHaveChanged) {
  constexpr uint64_t kUpdatedCount = 14'000;
  // The few rows of the seller are looked up among the many retracted ones.
  for (uint64_t id = 0; id < kUpdatedCount; ++id) {
    index_.UpdateRow(id, /*column_index=*/0, MakeIntegerKey(-1), kRowCount);
  }
  index_.RemoveRow(kRowCount - kSellerCount + 7, kRowCount);
  const RowSnapshot snapshot = index_.TakeSnapshot();
  const CodeFilter filter = CompileFilter(FormatCondition("seller", "EQ", 7));
  RowBitmap bitmap;
  bitmap.Reset(snapshot, &filter);
  ASSERT_TRUE(bitmap.ApplyConditions(/*budget=*/kRowCount / 5));
  std::vector<uint64_t> ids;
  for (const RecordHandle row : bitmap.ListRows()) ids.push_back(snapshot.GetRow(row).id);
  std::vector<uint64_t> expected_ids;
  for (uint64_t id = 7; id < kRowCount - kSellerCount; id += kSellerCount) {
    if (id >= kUpdatedCount) expected_ids.push_back(id);
  }
  EXPECT_EQ(ids, expected_ids);
}

TEST_F(RowSearchCostTest, FiltersOfAnySelectivityReachTheTarget) {
  constexpr size_t kK = 50;
  constexpr size_t kQueryCount = 40;
  const RowSnapshot snapshot = index_.TakeSnapshot();
  const Matrix queries = MakeGaussianMatrix(kQueryCount, kDimension, /*seed=*/2);
  for (const int seller_count : {5, 15, 50, 200, 900}) {
    const CodeFilter filter = CompileFilter(FormatCondition("seller", "LT", seller_count));
    size_t hit_count = 0;
    for (size_t i = 0; i < kQueryCount; ++i) {
      std::vector<Neighbor> rows;
      for (uint64_t id = 0; id < kRowCount; ++id) {
        if (std::cmp_greater_equal(id % kSellerCount, seller_count)) continue;
        rows.push_back({ComputeSquaredDistance(queries.row(i), vectors_.row(id)), id});
      }
      std::ranges::nth_element(rows, rows.begin() + kK);
      const std::vector<uint64_t> ids = SearchIds(snapshot, queries.row(i), kK, &filter);
      for (const Neighbor& row : std::span(rows).first(kK)) {
        hit_count += std::ranges::binary_search(ids, row.id);
      }
      EXPECT_LE(search_.read_row_count(), kRowCount / 10);
    }
    EXPECT_GE(hit_count, 0.9 * kK * kQueryCount) << seller_count << " sellers";
  }
}

TEST_F(RowSearchCostTest, DuplicatesAtTheLastDistanceAreNotAllRead) {
  const std::vector<float> placeholder(kDimension);
  for (uint64_t id = kRowCount; id < 2 * kRowCount; ++id) {
    index_.InsertRow(id, placeholder, std::string(3, '\0'), GetWriteRevision(id));
  }
  EXPECT_THAT(SearchIds(index_.TakeSnapshot(), placeholder, 100),
              testing::AllOf(testing::SizeIs(100), testing::Each(testing::Ge(kRowCount))));
  EXPECT_LE(search_.read_row_count(), kRowCount / 10);
}

}  // namespace
}  // namespace flashvec
