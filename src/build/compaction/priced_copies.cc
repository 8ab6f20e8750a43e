#include "build/compaction/priced_copies.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "build/compaction/candidate_lists.h"
#include "build/compaction/copy_prices.h"
#include "index/attributes/value_groups.h"
#include "index/clustering/row_cover.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

// Upserted rows propose this many times the copies of retained ones, since the room of a list
// varies.
constexpr double kProposalSurplus = 1.15;
// The rows of each trial of the common factor of the prices. Rows hardly change their number of
// copies, so that factor follows their excess closely.
constexpr size_t kLevelRowCount = 256;
constexpr int kLevelTrialCount = 3;
constexpr double kLevelExponent = 1.3;
// Afterwards all rows form this many batches, which correct it and the price of each list.
constexpr size_t kBatchCount = 8;
constexpr size_t kMinBatchSize = 64;
constexpr double kBatchExponent = 0.6;
// Without stored prices, this many trials come first. Retained rows complete the trial rows to one
// in kRowsPerTrialRow, but to at most kMaxTrialRowsPerUpsert for each upserted one.
constexpr int kListTrialCount = 2;
constexpr size_t kRowsPerTrialRow = 12;
constexpr size_t kMaxTrialRowsPerUpsert = 16;
// In units of a list's price, the least gain of a copy that evicts a retained one. About the
// surplus has less. A higher limit leaves the upserted rows below the target, which costs every
// query reads.
constexpr float kMinEvictingGain = 1.3F;
// The price of a typical list, as a share of a row's demand.
constexpr double kInitialPriceShare = 0.02;
// With few retained rows, their copies count less than this many rows with the mean of the index.
constexpr double kPriorRowCount = 16;

// The mean number of copies of a row in the routed lists.
double CountCopiesPerRow(const pb::VersionManifest& base) {
  double entry_count = 0;
  for (const auto& partition : base.partitions()) {
    entry_count += static_cast<double>(partition.entry_count());
  }
  const auto other_count = 1 + (base.codec().has_precise_list_encoding() ? 1 : 0) +
                           CountValueGroups(base.codec().attributes());
  return std::max(0.0, entry_count / static_cast<double>(base.vector_count()) -
                           static_cast<double>(other_count));
}

// Returns the indices of the upserted `rows`, and then those of some retained ones.
std::vector<uint32_t> SelectTrialRows(std::span<const RowEntries> rows, size_t upserted_count,
                                      bool has_prices) {
  std::vector<uint32_t> indices = MakeIndexRange(rows.size());
  std::ranges::stable_partition(
      indices, [&](uint32_t row) { return rows[row].origin != EntryOrigin::kRetained; });
  const size_t list_trial_size = has_prices ? 0
                                            : std::min(rows.size() / kRowsPerTrialRow,
                                                       kMaxTrialRowsPerUpsert * upserted_count);
  indices.resize(
      std::min(rows.size(), std::max({upserted_count, kLevelRowCount, list_trial_size})));
  return indices;
}

// Lets the needed trial rows of a partition choose their copies.
class TrialRunner {
 public:
  using Visitor = absl::FunctionRef<void(const NeededRow&, uint32_t list, float gain_per_price)>;

  // The arguments must outlive the runner. `rows` are not empty.
  TrialRunner(const CandidateLists& lists, std::span<const NeededRow> rows, double copies_per_row,
              RowCover& cover)
      : lists_(lists),
        rows_(rows),
        cover_(cover),
        prices_(lists, copies_per_row, kInitialPriceShare * ComputeMeanDemand(rows)) {}

  void FitPrices() {
    const auto ignore_copy = [](const NeededRow&, uint32_t, float) {};
    for (int trial = 0; trial < kLevelTrialCount; ++trial) {
      RunBatch(rows_.last(std::min(rows_.size(), kLevelRowCount)), kLevelExponent, ignore_copy);
    }
    for (int trial = 0; trial < kListTrialCount && lists_.stored_prices.empty(); ++trial) {
      RunTrial(ignore_copy);
    }
  }

  // Calls `visit` with each copy of each row.
  void RunTrial(Visitor visit) {
    const size_t batch_size = std::max(rows_.size() / kBatchCount + 1, kMinBatchSize);
    for (size_t first = 0; first < rows_.size(); first += batch_size) {
      const std::vector<double> counts = RunBatch(
          rows_.subspan(first, std::min(batch_size, rows_.size() - first)), kBatchExponent, visit);
      prices_.FitLists(rows_.size(), counts);
    }
  }

 private:
  static double ComputeMeanDemand(std::span<const NeededRow> rows) {
    double demand = 0;
    for (const NeededRow& row : rows) demand += SumWeights(row.needs);
    return demand / static_cast<double>(rows.size());
  }

  // Returns the number of copies in each list.
  std::vector<double> RunBatch(std::span<const NeededRow> rows, double level_exponent,
                               Visitor visit) {
    std::vector<double> counts(lists_.ids.size());
    const std::vector<float> prices = prices_.GetPrices();
    cover_.SetPrices(prices);
    cover_.ChooseCopies(rows, [&](const NeededRow& row, std::span<const RowCover::Copy> copies) {
      for (const auto [list, gain] : copies) {
        ++counts[list];
        visit(row, list, gain / prices[list]);
      }
    });
    prices_.UpdateLevel(level_exponent, rows.size(), counts);
    return counts;
  }

  const CandidateLists& lists_;
  const std::span<const NeededRow> rows_;
  RowCover& cover_;
  PartitionPrices prices_;
};

}  // namespace

absl::Status AddPricedCopies(const TaskContext& context, const pb::VersionManifest& base,
                             const ReceivedQueries& queries, uint32_t partition,
                             ListChooser& chooser, MatrixView vectors, std::span<RowEntries> rows) {
  const double mean_copy_count = CountCopiesPerRow(base);
  if (mean_copy_count == 0) return absl::OkStatus();
  const ScoreSpace space(base.metric(), ComputeCenter(vectors));
  ASSIGN_OR_RETURN(const CandidateLists lists,
                   FindCandidateLists(base, space, partition, chooser, rows));

  const size_t retained_count =
      std::ranges::count(rows, EntryOrigin::kRetained, &RowEntries::origin);
  const size_t upserted_count = rows.size() - retained_count;
  const std::vector<uint32_t> trial_rows =
      SelectTrialRows(rows, upserted_count, !lists.stored_prices.empty());
  const Matrix trial_vectors = GatherRows(vectors, trial_rows);
  RowCover cover(base.metric(), space, queries, lists.vectors, /*mean_demand=*/1);
  std::vector<NeededRow> needed_rows;
  cover.ForEachNeededRow(trial_vectors, [&](NeededRow row) {
    const std::vector<EntryProposal>& entries = rows[trial_rows[row.index]].entries;
    row.primary_list = std::ranges::find_if(entries, &EntryProposal::is_primary)->list.index;
    needed_rows.push_back(std::move(row));
  });
  if (needed_rows.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(context.CheckCancelled());

  const double copies_per_row = (std::reduce(lists.copy_counts.begin(), lists.copy_counts.end()) +
                                 kPriorRowCount * mean_copy_count) /
                                (static_cast<double>(retained_count) + kPriorRowCount);
  const double needed_share =
      static_cast<double>(needed_rows.size()) / static_cast<double>(trial_rows.size());
  TrialRunner runner(lists, needed_rows, kProposalSurplus * copies_per_row / needed_share, cover);
  runner.FitPrices();
  RETURN_IF_ERROR(context.CheckCancelled());

  runner.RunTrial([&](const NeededRow& row, uint32_t list, float gain_per_price) {
    if (row.index >= upserted_count) return;
    const float ratio = kMinEvictingGain / gain_per_price;
    const EntryProposal copy{.list = lists.ids[list], .utility = ratio < 1 ? 2 - ratio : -ratio};
    rows[trial_rows[row.index]].AddEntries({&copy, 1});
  });
  return absl::OkStatus();
}

}  // namespace flashvec
