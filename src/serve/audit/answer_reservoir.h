#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>

#include "flashvec/internal/audit_service.pb.h"
#include "flashvec/v1/search.pb.h"
#include "util/random.h"

namespace flashvec {

// A uniform sample of the answers of one index and model tag, from the version of its latest epoch.
// Holds at most 1,000 answers and 16 MiB. Not thread-safe.
class AnswerReservoir {
 public:
  // The answer stands for `answer_count` answers.
  void AddAnswer(const v1::SearchRequest& request, const v1::SearchResponse& response,
                 bool is_near_denied_ids, double answer_count, Random& random,
                 const pb::MergedAnswer* merged = nullptr);

  // Leaves the reservoir empty.
  pb::AnswerSample TakeAnswers(const pb::TakeAnswersRequest& request);

  bool empty() const { return answers_by_rank_.empty(); }

 private:
  uint64_t epoch_ = 0;
  uint64_t version_ = 0;
  uint64_t denylist_revision_ = 0;
  double population_size_ = 0;
  // The sample is every answer whose random rank is below this, so it does not favor small answers.
  double rank_limit_ = std::numeric_limits<double>::infinity();
  std::multimap<double, pb::SampledAnswer> answers_by_rank_;
  size_t byte_count_ = 0;
};

}  // namespace flashvec
