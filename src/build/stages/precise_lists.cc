#include "build/stages/precise_lists.h"

#include <optional>
#include <utility>

#include "build/stages/shard.h"
#include "index/encoding/codec.h"
#include "index/encoding/residual_format.h"

namespace flashvec {
namespace {

// With fewer, one copy is hardly more precise than the mean of the other lists' copies.
constexpr size_t kMinAddedBitsPerDimension = 3;

std::optional<pb::Codec> FindFinestPreciseLists(const pb::BuildSpec& spec, uint64_t vector_count,
                                                pb::RawType raw_type, pb::Codec codec,
                                                SpaceLimit limit) {
  codec.set_precise_list_encoding(kRawEncoding);
  codec.set_raw_type(raw_type);
  if (HasSpaceForPreciseLists(spec, vector_count, codec, limit)) return codec;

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

void ChoosePreciseLists(const pb::BuildSpec& spec, uint64_t vector_count, pb::RawType raw_type,
                        pb::Codec& codec) {
  if (codec.encoding() == kRawEncoding || spec.omit_precise_lists()) return;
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
