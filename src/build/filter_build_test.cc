// Filtered searches of a whole build.
#include <algorithm>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "build/testing/build_fixture.h"
#include "index/attributes/code_filter.h"
#include "index/kernels/exact_search.h"
#include "index/query/recall_scorer.h"
#include "storage/objects/store_index_source.h"

namespace flashvec {
namespace {

constexpr size_t kRowCount = 20'000;
constexpr size_t kDimension = 12;
constexpr size_t kQueryCount = 1000;
constexpr uint32_t kK = 100;
// The columns. `price` is independent of the vectors, and `region` follows their first component.
constexpr int kPrice = 0;
constexpr int kRegion = 1;

struct RangeCondition {
  int column;
  int64_t min_value;
  int64_t max_value;
};

class FilterBuildTest : public BuildFixture {
 protected:
  int64_t GetValue(int column, size_t row) const {
    return column == kPrice ? static_cast<int64_t>(row % 1000)
                            : std::lround(100 * vectors_.row(row)[0]);
  }

  pb::BuildSpec WriteInput() {
    pb::BuildSpec spec = MakeSpec(kL2, MatrixView(vectors_).SliceRows(0, 1));
    spec.set_inputs(0, GetPath("rows.jsonl").string());
    spec.mutable_input_options()->set_use_row_index_ids(true);
    std::ofstream file(spec.inputs(0));
    for (size_t row = 0; row < kRowCount; ++row) {
      file << absl::StrFormat("{\"vector\": [%s], \"price\": %d, \"region\": %d}\n",
                              absl::StrJoin(vectors_.row(row), ","), GetValue(kPrice, row),
                              GetValue(kRegion, row));
    }
    for (const char* name : {"price", "region"}) {
      spec.mutable_input_options()->add_attribute_columns(name);
    }
    spec.mutable_promise()->set_min_k(kK);
    spec.mutable_promise()->set_max_k(kK);
    spec.mutable_promise()->set_max_excluded_ids(0);
    spec.set_partition_vector_count(2000);
    spec.set_list_bytes(4096);
    spec.set_copies(3);
    return spec;
  }

  Matrix vectors_ = MakeGaussianMatrix(kRowCount + kQueryCount, kDimension);
};

TEST_F(FilterBuildTest, OneScanOfFewListsKeepsThePromise) {
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(WriteInput()));
  ASSERT_OK_AND_ASSIGN(const auto source, StoreIndexSource::Open(*store_, build.manifest));
  ASSERT_OK_AND_ASSIGN(const auto model, ProbeModel::FromProto(build.manifest.probe_model()));
  LocalSearcher searcher = source->CreateSearcher();
  const AttributeColumns& columns = build.manifest.codec().attributes();
  const MatrixView queries = MatrixView(vectors_).SliceRows(kRowCount, kQueryCount);
  size_t index_list_count = 0;
  for (const auto& partition : build.manifest.partitions()) {
    index_list_count += partition.list_count();
  }

  // About 50%, 10% and 2% of the rows for each attribute, and then fewer than kK.
  const RangeCondition conditions[] = {
      {kPrice, 0, 499},    {kPrice, 130, 229},    {kPrice, 7, 26}, {kRegion, 0, 999},
      {kRegion, 128, 999}, {kRegion, -999, -205}, {kPrice, 7, 7}};
  size_t further_scan_count = 0;
  size_t single_scan_count = 0;
  for (const auto& [column, min_value, max_value] : conditions) {
    SCOPED_TRACE(absl::StrFormat("column %d from %d to %d", column, min_value, max_value));
    CodeFilter filter;
    filter.AddCondition(
        columns, column,
        {FindCodeRange(columns[column], MakeIntegerKey(min_value), MakeIntegerKey(max_value))});
    std::vector<uint64_t> ids = MakeRowIndices(kRowCount);
    std::erase_if(ids, [&](uint64_t id) {
      return GetValue(column, id) < min_value || GetValue(column, id) > max_value;
    });
    ExactSearch exact_search(kL2, queries, kK);
    exact_search.AddVectors(GatherRows(vectors_, ids), ids);
    const GroundTruth exact_neighbors = std::move(exact_search).Finish();

    double recall_sum = 0;
    double first_scan_recall_sum = 0;
    size_t list_count = 0;
    for (size_t i = 0; i < kQueryCount; ++i) {
      QuerySpec query = {.vector = queries.row(i), .k = kK, .filter = &filter};
      ASSERT_OK_AND_ASSIGN(LocalAnswer answer, searcher.Search(model, query));
      if (answer.scan_step_count == 1) ++single_scan_count;
      query.fixed_probe_k = kK;
      ASSERT_OK_AND_ASSIGN(const LocalAnswer first_scan, searcher.Search(model, query));
      ASSERT_EQ(first_scan.scan_step_count, 1);
      ASSERT_EQ(first_scan.ids.size(), exact_neighbors[i].size());
      first_scan_recall_sum += RecallScorer(exact_neighbors[i]).ComputeRecall(first_scan.ids, kK);
      ASSERT_OK_AND_ASSIGN(const FilteredRanking* ranking,
                           searcher.RankFilteredLists(model, query));
      if (!ranking->AvoidsNearestLists()) further_scan_count += answer.scan_step_count - 1;
      ASSERT_EQ(answer.ids.size(), exact_neighbors[i].size());
      recall_sum += RecallScorer(exact_neighbors[i]).ComputeRecall(answer.ids, kK);
      list_count += answer.scanned_list_count;
      std::ranges::sort(answer.ids);
      ASSERT_TRUE(std::ranges::includes(ids, answer.ids));
    }
    EXPECT_GE(first_scan_recall_sum / kQueryCount, 0.9);
    EXPECT_GE(recall_sum / kQueryCount, 0.9);
    EXPECT_LE(list_count / kQueryCount,
              ids.size() < kK ? index_list_count : index_list_count * 2 / 3);
  }
  EXPECT_LE(further_scan_count, std::size(conditions) * kQueryCount / 100);
  EXPECT_GE(single_scan_count, std::size(conditions) * kQueryCount * 97 / 100);

  // A budget that is far too low costs further scans, but no id.
  CodeFilter filter;
  filter.AddCondition(columns, kPrice, {{0, 40}});
  ASSERT_OK_AND_ASSIGN(
      const LocalAnswer answer,
      searcher.Search(
          model, {.vector = queries.row(0), .k = 20, .filter = &filter, .fixed_filter_budget = 1}));
  EXPECT_GT(answer.scan_step_count, 1);
  EXPECT_EQ(answer.ids.size(), 20);
}

TEST_F(FilterBuildTest, TheManifestFormatChangesNeitherAnswersNorScans) {
  constexpr size_t kComparedQueryCount = 20;
  constexpr size_t kPageCount = 8;
  ASSERT_OK_AND_ASSIGN(LocalBuild build, Build(WriteInput()));
  pb::VersionManifest format_3_manifest = build.manifest;
  format_3_manifest.set_format_version(3);
  build.manifest.set_format_version(4);
  ASSERT_OK_AND_ASSIGN(const auto format_3_source,
                       StoreIndexSource::Open(*store_, format_3_manifest));
  ASSERT_OK_AND_ASSIGN(const auto format_4_source, StoreIndexSource::Open(*store_, build.manifest));
  LocalSearcher format_3_searcher = format_3_source->CreateSearcher();
  LocalSearcher format_4_searcher = format_4_source->CreateSearcher();
  ASSERT_OK_AND_ASSIGN(const auto model, ProbeModel::FromProto(build.manifest.probe_model()));

  const AttributeColumns& columns = build.manifest.codec().attributes();
  const auto find_range = [&](int column, int64_t min_value, int64_t max_value) {
    return FindCodeRange(columns[column], MakeIntegerKey(min_value), MakeIntegerKey(max_value));
  };
  CodeFilter scattered_filter;
  scattered_filter.AddCondition(columns, kPrice, {find_range(kPrice, 130, 229)});
  CodeFilter fragmented_filter;
  fragmented_filter.AddCondition(columns, kPrice,
                                 {find_range(kPrice, 0, 69), find_range(kPrice, 90, 379),
                                  find_range(kPrice, 400, 569), find_range(kPrice, 590, 999)});
  CodeFilter regional_filter;
  regional_filter.AddCondition(columns, kRegion, {find_range(kRegion, 128, 999)});
  const std::pair<const char*, const CodeFilter*> filters[] = {{"no", nullptr},
                                                               {"scattered", &scattered_filter},
                                                               {"fragmented", &fragmented_filter},
                                                               {"regional", &regional_filter}};

  size_t further_scan_count = 0;
  const auto compare_pages = [&](QuerySpec query) {
    std::vector<uint64_t> excluded_ids;
    for (size_t page = 0; page < kPageCount; ++page) {
      SCOPED_TRACE(absl::StrFormat("page %d", page));
      query.exclude_ids = excluded_ids;
      ASSERT_OK_AND_ASSIGN(const LocalAnswer expected, format_4_searcher.Search(model, query));
      ASSERT_OK_AND_ASSIGN(const LocalAnswer answer, format_3_searcher.Search(model, query));
      ASSERT_EQ(answer.ids.size(), query.k);
      ASSERT_EQ(answer.ids, expected.ids);
      ASSERT_EQ(answer.scan_step_count, expected.scan_step_count);
      ASSERT_EQ(answer.scanned_list_count, expected.scanned_list_count);
      further_scan_count += answer.scan_step_count - 1;
      excluded_ids.insert(excluded_ids.end(), answer.ids.begin(), answer.ids.end());
    }
  };
  for (const auto& [filter_name, filter] : filters) {
    for (const size_t k : {size_t{10}, size_t{kK}}) {
      for (size_t i = 0; i < kComparedQueryCount; ++i) {
        SCOPED_TRACE(absl::StrFormat("%s filter, k %d, query %d", filter_name, k, i));
        ASSERT_NO_FATAL_FAILURE(
            compare_pages({.vector = vectors_.row(kRowCount + i), .k = k, .filter = filter}));
      }
    }
  }
  EXPECT_GT(further_scan_count, 0);
}

// The fit of value lists sees few queries of their tail, so its budget varies between samples.
TEST_F(FilterBuildTest, ValueListsKeepTheTailRuleWithALowBudget) {
  constexpr uint32_t kLargeK = 1000;
  constexpr int64_t kMaxPrice = 179;
  vectors_ = MakeGaussianMatrix(kRowCount + kQueryCount, 48);
  pb::BuildSpec spec = WriteInput();
  spec.set_encoding(pb::ENCODING_RAW);
  spec.set_copies(1);
  spec.mutable_promise()->set_min_k(kLargeK);
  spec.mutable_promise()->set_max_k(kLargeK);
  ASSERT_OK_AND_ASSIGN(const LocalBuild build, Build(spec));
  ASSERT_OK_AND_ASSIGN(const auto source, StoreIndexSource::Open(*store_, build.manifest));
  ASSERT_OK_AND_ASSIGN(const auto model, ProbeModel::FromProto(build.manifest.probe_model()));
  LocalSearcher searcher = source->CreateSearcher();
  const AttributeColumns& columns = build.manifest.codec().attributes();
  CodeFilter filter;
  filter.AddCondition(
      columns, kPrice,
      {FindCodeRange(columns[kPrice], MakeIntegerKey(0), MakeIntegerKey(kMaxPrice))});
  std::vector<uint64_t> ids = MakeRowIndices(kRowCount);
  std::erase_if(ids, [&](uint64_t id) { return GetValue(kPrice, id) > kMaxPrice; });
  const MatrixView queries = MatrixView(vectors_).SliceRows(kRowCount, kQueryCount);
  ExactSearch exact_search(kL2, queries, kLargeK);
  exact_search.AddVectors(GatherRows(vectors_, ids), ids);
  const GroundTruth exact_neighbors = std::move(exact_search).Finish();

  for (uint32_t budget = kUnitFilterBudget / 16; budget < kUnitFilterBudget / 2;
       budget += budget / 12) {
    size_t tail_count = 0;
    for (size_t i = 0; i < kQueryCount; ++i) {
      const QuerySpec query = {
          .vector = queries.row(i), .k = kLargeK, .filter = &filter, .fixed_filter_budget = budget};
      ASSERT_OK_AND_ASSIGN(const LocalAnswer answer, searcher.Search(model, query));
      if (RecallScorer(exact_neighbors[i]).ComputeRecall(answer.ids, kLargeK) < 0.8) ++tail_count;
    }
    EXPECT_LE(tail_count, kQueryCount / 100) << "budget " << budget;
  }
}

}  // namespace
}  // namespace flashvec
