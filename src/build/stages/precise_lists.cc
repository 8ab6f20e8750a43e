#include "build/stages/precise_lists.h"

#include <optional>
#include <utility>

#include "build/stages/shard.h"
#include "build/stages/stage_products.h"
#include "index/codec_selection/codec_selection.h"
#include "index/encoding/codec.h"
#include "index/encoding/residual_format.h"

namespace flashvec {
namespace {

// With fewer, one copy is hardly more precise than the mean of the other lists' copies.
constexpr size_t kMinAddedBitsPerDimension = 3;

// A smaller RecallPromise.max_excluded_ids declares requests that are worth more bits in the codes.
constexpr uint32_t kMinTieredExcludedCount = 10'000;

// Fixed-point values take the place of float32 where that would cost the other lists a copy.
void SetRawPreciseLists(const pb::BuildSpec& spec, uint64_t vector_count, pb::RawType raw_type,
                        SpaceLimit limit, pb::Codec& codec) {
  codec.set_precise_list_encoding(kRawEncoding);
  codec.set_raw_type(raw_type);
  if (raw_type == pb::RAW_TYPE_FLOAT32 &&
      !HasSpaceForPreciseLists(spec, vector_count, codec, limit,
                               GetClusteringOptions(spec).copies)) {
    codec.set_raw_type(pb::RAW_TYPE_FIXED20);
  }
}

std::optional<pb::Codec> FindFinestPreciseLists(const pb::BuildSpec& spec, uint64_t vector_count,
                                                pb::RawType raw_type, pb::Codec codec,
                                                SpaceLimit limit) {
  codec.set_precise_list_encoding(kRawEncoding);
  codec.set_raw_type(raw_type);
  if (HasSpaceForPreciseLists(spec, vector_count, codec, limit)) {
    SetRawPreciseLists(spec, vector_count, raw_type, limit, codec);
    return codec;
  }

  codec.clear_raw_type();
  codec.set_precise_list_encoding(kResidualEncoding);
  const size_t min_word_count =
      codec.code_words() + (kMinAddedBitsPerDimension * codec.dimension() + 31) / 32;
  for (size_t count = GetMaxCodeWords(codec.dimension()); count >= min_word_count; --count) {
    codec.set_precise_list_code_words(count);
    if (HasSpaceForPreciseLists(spec, vector_count, codec, limit)) return codec;
  }
  return std::nullopt;
}

}  // namespace

bool NeedsPreciseTier(const pb::BuildSpec& spec) {
  const pb::RecallPromise& promise = spec.promise();
  return !spec.omit_precise_lists() &&
         (promise.max_excluded_ids() >= kMinTieredExcludedCount ||
          promise.max_excluded_ids() > (kMaxExclusionMissFactor - 1) * promise.min_k());
}

void ChoosePreciseLists(const pb::BuildSpec& spec, uint64_t vector_count, pb::RawType raw_type,
                        pb::Codec& codec) {
  if (codec.encoding() == kRawEncoding || spec.omit_precise_lists()) return;
  if (NeedsPreciseTier(spec)) {
    codec.set_has_precise_tier(true);
    return SetRawPreciseLists(spec, vector_count, raw_type, SpaceLimit::kFlashBudget, codec);
  }
  for (const SpaceLimit limit : {SpaceLimit::kFlashBudget, SpaceLimit::kSpareDrives}) {
    // A filter may remove any number of rows, behind which only raw lists rank the results.
    if (limit == SpaceLimit::kFlashBudget && !codec.attributes().empty()) continue;
    if (auto precise_codec = FindFinestPreciseLists(spec, vector_count, raw_type, codec, limit)) {
      codec = *std::move(precise_codec);
      return;
    }
  }
}

}  // namespace flashvec
