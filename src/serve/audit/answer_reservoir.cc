#include "serve/audit/answer_reservoir.h"

#include <cmath>
#include <iterator>
#include <ranges>
#include <utility>

namespace flashvec {
namespace {

constexpr size_t kMaxAnswerCount = 1000;
constexpr size_t kMaxBytes = size_t{16} << 20;

}  // namespace

void AnswerReservoir::AddAnswer(const v1::SearchRequest& request,
                                const v1::SearchResponse& response, bool is_near_denied_ids,
                                double answer_count, Random& random,
                                const pb::MergedAnswer* merged) {
  if (response.version() != version_ || response.denylist_revision() != denylist_revision_) {
    if (response.epoch() < epoch_) return;
    // In a full reservoir, earlier answers would hide the effect of a denial. Clearing any other
    // would leave almost no answers while takedowns keep arriving.
    if (response.version() != version_ || std::isfinite(rank_limit_)) *this = {};
    epoch_ = response.epoch();
    version_ = response.version();
    denylist_revision_ = response.denylist_revision();
  }
  population_size_ += answer_count;
  const double rank = random.NextUniform() / answer_count;
  if (rank >= rank_limit_) return;

  pb::SampledAnswer& answer = answers_by_rank_.emplace(rank, pb::SampledAnswer())->second;
  *answer.mutable_query() = request.query();
  answer.set_k(request.k());
  *answer.mutable_exclude_ids() = request.exclude_ids();
  if (request.has_filter()) *answer.mutable_filter() = request.filter();
  *answer.mutable_ids() = response.ids();
  answer.set_list_count(response.cost().lists_scanned());
  answer.set_is_near_denied_ids(is_near_denied_ids);
  answer.set_is_below_target(response.is_below_target());
  answer.set_denylist_revision(denylist_revision_);
  answer.set_revision(response.revision());
  if (merged != nullptr) *answer.mutable_merged() = *merged;
  byte_count_ += answer.ByteSizeLong();
  while (answers_by_rank_.size() > kMaxAnswerCount || byte_count_ > kMaxBytes) {
    const auto last = answers_by_rank_.extract(std::prev(answers_by_rank_.end()));
    rank_limit_ = last.key();
    byte_count_ -= last.mapped().ByteSizeLong();
  }
}

pb::AnswerSample AnswerReservoir::TakeAnswers(const pb::TakeAnswersRequest& request) {
  pb::AnswerSample sample;
  if (request.version() == version_ && !empty()) {
    const double answer_weight = population_size_ / static_cast<double>(answers_by_rank_.size());
    std::erase_if(answers_by_rank_, [&](const auto& entry) {
      const uint64_t revision = entry.second.denylist_revision();
      return revision > request.denylist_revision() ||
             revision + request.earlier_revision_count() < request.denylist_revision();
    });
    sample.set_population_size(answer_weight * static_cast<double>(answers_by_rank_.size()));
    for (auto& [rank, answer] : answers_by_rank_ | std::views::take(request.max_answer_count())) {
      *sample.add_answers() = std::move(answer);
    }
  }
  *this = {};
  return sample;
}

}  // namespace flashvec
