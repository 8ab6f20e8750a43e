#include "build/stages/precise_lists.h"

#include <algorithm>

#include "build/stages/shard.h"
#include "index/encoding/codec.h"
#include "index/encoding/list_layout.h"
#include "index/encoding/residual_format.h"

namespace flashvec {
namespace {

// With fewer, one copy is hardly more precise than the mean of the other lists' copies.
constexpr size_t kMinAddedBitsPerDimension = 3;

pb::Codec WithRawPreciseLists(pb::Codec codec, pb::RawType raw_type) {
  codec.set_precise_list_encoding(kRawEncoding);
  codec.set_raw_type(raw_type);
  return codec;
}

pb::Codec WithLongestPreciseCodes(pb::Codec codec) {
  codec.set_precise_list_encoding(kResidualEncoding);
  codec.set_precise_list_code_words(GetMaxCodeWords(codec.dimension()));
  return codec;
}

size_t GetMinPreciseCodeWords(const pb::Codec& codec) {
  return codec.code_words() + (kMinAddedBitsPerDimension * codec.dimension() + 31) / 32;
}

// Returns false, and leaves `codec` unchanged, if `index_copy_count` copies have no space for them.
bool AddPreciseLists(const pb::BuildSpec& spec, uint64_t vector_count, pb::RawType raw_type,
                     double index_copy_count, pb::Codec& codec) {
  const pb::Codec raw = WithRawPreciseLists(codec, raw_type);
  pb::Codec residual = WithLongestPreciseCodes(codec);
  const auto compute_copies = [&](const pb::Codec& candidate) {
    return ComputeCopiesBesidePreciseLists(spec, vector_count, candidate, pb::ListSpace(),
                                           index_copy_count);
  };
  if (compute_copies(raw) >=
      std::clamp(compute_copies(residual), kMinListCopies, kMinUnshardedListCopies)) {
    codec = raw;
    return true;
  }
  const size_t min_word_count = GetMinPreciseCodeWords(codec);
  for (uint32_t count = residual.precise_list_code_words(); count >= min_word_count; --count) {
    residual.set_precise_list_code_words(count);
    if (compute_copies(residual) < kMinListCopies) continue;
    codec = residual;
    return true;
  }
  return false;
}

// Adds the smaller of the two most precise kinds, if the drives have space for it.
void AddPreciseListsBeyondBudget(const pb::BuildSpec& spec, uint64_t vector_count,
                                 pb::RawType raw_type, pb::Codec& codec) {
  const pb::Codec raw = WithRawPreciseLists(codec, raw_type);
  const pb::Codec residual = WithLongestPreciseCodes(codec);
  const bool is_raw_smaller =
      GetCodeBytes(MakePreciseListProto(raw)) <= GetCodeBytes(MakePreciseListProto(residual));
  if (!is_raw_smaller && residual.precise_list_code_words() < GetMinPreciseCodeWords(codec)) return;
  const pb::Codec& candidate = is_raw_smaller ? raw : residual;
  if (MakePreciseListProto(candidate).list_capacity() == 0) return;
  if (HasSpareDriveSpace(spec, vector_count, candidate)) codec = candidate;
}

}  // namespace

void ChoosePreciseLists(const pb::BuildSpec& spec, uint64_t vector_count, pb::RawType raw_type,
                        pb::Codec& codec) {
  if (codec.encoding() == kRawEncoding || spec.copies() > 0 || spec.bits_per_dimension() > 0) {
    return;
  }
  if (AddPreciseLists(spec, vector_count, raw_type, CountUsefulIndexCopies(spec), codec)) return;
  // They must take space from the shards' overlap, or exceed the flash budget.
  if (!HasSpareDriveSpace(spec, vector_count, codec)) return;
  if (AddPreciseLists(spec, vector_count, raw_type, CountRequiredIndexCopies(spec), codec)) return;
  if (!spec.has_max_overlapping_bytes()) return;
  AddPreciseListsBeyondBudget(spec, vector_count, raw_type, codec);
}

}  // namespace flashvec
