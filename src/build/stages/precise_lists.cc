#include "build/stages/precise_lists.h"

#include <algorithm>

#include "build/stages/shard.h"
#include "index/encoding/codec.h"
#include "index/encoding/residual_format.h"

namespace flashvec {
namespace {

// With fewer, one copy is hardly more precise than the mean of the other lists' copies.
constexpr size_t kMinAddedBitsPerDimension = 3;

// Returns false, and leaves `codec` unchanged, if `index_copy_count` copies have no space for them.
bool AddPreciseLists(const pb::BuildSpec& spec, uint64_t vector_count, pb::RawType raw_type,
                     double index_copy_count, pb::Codec& codec) {
  pb::Codec raw = codec;
  raw.set_precise_list_encoding(kRawEncoding);
  raw.set_raw_type(raw_type);
  pb::Codec residual = codec;
  residual.set_precise_list_encoding(kResidualEncoding);
  residual.set_precise_list_code_words(GetMaxCodeWords(codec.dimension()));
  const auto compute_copies = [&](const pb::Codec& candidate) {
    return ComputeCopiesBesidePreciseLists(spec, vector_count, candidate, pb::ListSpace(),
                                           index_copy_count);
  };
  if (compute_copies(raw) >=
      std::clamp(compute_copies(residual), kMinListCopies, kMinUnshardedListCopies)) {
    codec = raw;
    return true;
  }
  const size_t min_word_count =
      codec.code_words() + (kMinAddedBitsPerDimension * codec.dimension() + 31) / 32;
  for (uint32_t count = residual.precise_list_code_words(); count >= min_word_count; --count) {
    residual.set_precise_list_code_words(count);
    if (compute_copies(residual) < kMinListCopies) continue;
    codec = residual;
    return true;
  }
  return false;
}

}  // namespace

void ChoosePreciseLists(const pb::BuildSpec& spec, uint64_t vector_count, pb::RawType raw_type,
                        pb::Codec& codec) {
  if (codec.encoding() == kRawEncoding || spec.copies() > 0 || spec.bits_per_dimension() > 0) {
    return;
  }
  // They take space from the shards' overlap only if they do not fit beside it.
  if (!AddPreciseLists(spec, vector_count, raw_type, CountUsefulIndexCopies(spec), codec)) {
    AddPreciseLists(spec, vector_count, raw_type, CountRequiredIndexCopies(spec), codec);
  }
}

}  // namespace flashvec
