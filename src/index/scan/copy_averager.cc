#include "index/scan/copy_averager.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "index/encoding/list_layout.h"
#include "index/scan/id_table.h"
#include "util/grow_to.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/scan/copy_averager.cc"
#include <hwy/foreach_target.h>
// highway.h must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flashvec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
template <typename Id>
using Bucket = CopyAverager::Bucket<Id>;
template <typename Id>
using Table = CopyAverager::Table<Id>;

constexpr size_t kBucketSize = CopyAverager::kBucketSize;
// At these loads, 0.4% and 15% of the buckets overflow.
constexpr size_t kExpectedIdsPerBucket = 3;
constexpr size_t kMaxIdsPerBucket = 6;
constexpr size_t kChunkSize = 512;

template <typename Id>
using IdTag = hn::CappedTag<Id, 64 / sizeof(Id)>;

// ReadPackedId for one vector of each group of ids. A group starts at a byte boundary.
template <typename Id>
class IdUnpacker {
 public:
  using Ids = hn::Vec<IdTag<Id>>;
  static constexpr size_t kLanes = hn::MaxLanes(IdTag<Id>());
  static constexpr size_t kGroupSize = std::max<size_t>(8, kLanes);

  HWY_INLINE void Initialize(size_t id_bits, size_t first_index) {
    constexpr size_t kWordBits = 8 * sizeof(Id);
    const IdTag<Id> tag;
    first_byte_ = first_index * id_bits / 8;
    const Ids bits = hn::MulAdd(hn::Iota(tag, 0), hn::Set(tag, id_bits),
                                hn::Set(tag, first_index * id_bits % 8));
    word_indices_ = hn::ShiftRight<std::countr_zero(kWordBits)>(bits);
    low_shifts_ = hn::And(bits, hn::Set(tag, kWordBits - 1));
    high_shifts_ = hn::AndNot(bits, hn::Set(tag, kWordBits - 1));
    mask_ = hn::Set(tag, UINT64_MAX >> (64 - id_bits));
  }

  HWY_INLINE Ids UnpackIds(const char* group) const {
    const Ids low_words = LoadWords(group + first_byte_);
    const Ids high_words = LoadWords(group + first_byte_ + sizeof(Id));
    return hn::And(mask_, hn::Or(hn::Shr(low_words, low_shifts_),
                                 hn::Shl(hn::ShiftLeft<1>(high_words), high_shifts_)));
  }

 private:
  HWY_INLINE Ids LoadWords(const char* bytes) const {
    const IdTag<Id> tag;
    const auto words =
        hn::LoadU(hn::Repartition<uint8_t, IdTag<Id>>(), reinterpret_cast<const uint8_t*>(bytes));
    return hn::TableLookupLanes(hn::BitCast(tag, words), hn::IndicesFromVec(tag, word_indices_));
  }

  Ids word_indices_;
  Ids low_shifts_;
  Ids high_shifts_;
  Ids mask_;
  size_t first_byte_;
};

// Writes the entries in the range, and returns their number.
template <typename Id>
HWY_INLINE size_t SelectEntries(std::span<const float> distances, const char* packed_ids,
                                size_t id_bits, float min_distance, float max_distance,
                                Id* selected_ids, hwy::MakeFloat<Id>* selected_distances) {
  using Unpacker = IdUnpacker<Id>;
  const IdTag<Id> id_tag;
  const hn::RebindToFloat<IdTag<Id>> tag;
  Unpacker unpackers[Unpacker::kGroupSize / Unpacker::kLanes];
  for (size_t i = 0; i < std::size(unpackers); ++i) {
    unpackers[i].Initialize(id_bits, i * Unpacker::kLanes);
  }
  size_t count = 0;
  for (size_t i = 0; i < distances.size(); packed_ids += Unpacker::kGroupSize / 8 * id_bits) {
    HWY_UNROLL(2)
    for (const Unpacker& unpacker : unpackers) {
      const auto floats = hn::LoadU(hn::Rebind<float, IdTag<Id>>(), &distances[i]);
      hn::Vec<decltype(tag)> values;
      if constexpr (sizeof(Id) == sizeof(float)) {
        values = floats;
      } else {
        values = hn::PromoteTo(tag, floats);
      }
      const auto mask = hn::And(hn::Ge(values, hn::Set(tag, min_distance)),
                                hn::Le(values, hn::Set(tag, max_distance)));
      const auto ids = hn::Compress(unpacker.UnpackIds(packed_ids), hn::RebindMask(id_tag, mask));
      hn::StoreU(hn::Compress(values, mask), tag, selected_distances + count);
      hn::StoreU(ids, id_tag, selected_ids + count);
      count += hn::CountTrue(tag, mask);
      i += Unpacker::kLanes;
    }
  }
  return count;
}

// Returns a bit for each of the kBucketSize `values` that equals `value`.
template <typename T>
HWY_INLINE uint64_t FindEqualValues(const T* values, T value) {
  const hn::CappedTag<T, kBucketSize> tag;
  uint64_t bits = 0;
  HWY_UNROLL(4)
  for (size_t i = 0; i < kBucketSize; i += hn::Lanes(tag)) {
    bits |= hn::BitsFromMask(tag, hn::Eq(hn::LoadU(tag, values + i), hn::Set(tag, value))) << i;
  }
  return bits;
}

// Returns whether `id` is new. `buckets` have an empty slot.
template <typename Id>
HWY_INLINE bool AddCopies(std::span<Bucket<Id>> buckets, Id id, uint32_t count, double sum) {
  Bucket<Id>* bucket = &buckets[(id * kIdHashFactor >> 32) * buckets.size() >> 32];
  uint64_t slots = 0;
  while (HWY_UNLIKELY(
      (slots = FindEqualValues(bucket->ids, id) | FindEqualValues(bucket->counts, 0U)) == 0)) {
    bucket = bucket == &buckets.back() ? buckets.data() : bucket + 1;
  }
  const size_t slot = hwy::Num0BitsBelowLS1Bit_Nonzero64(slots);
  const uint32_t old_count = bucket->counts[slot];
  bucket->ids[slot] = id;
  bucket->counts[slot] = old_count + count;
  bucket->sums[slot] += sum;
  return old_count == 0;
}

template <typename Id>
HWY_NOINLINE void ResizeTable(size_t expected_id_count, Table<Id>& table) {
  const std::vector old_buckets(table.buckets.data(), table.buckets.data() + table.bucket_count);
  table.bucket_count = expected_id_count / kExpectedIdsPerBucket + 1;
  GrowTo(table.bucket_count, table.buckets);
  const std::span buckets(table.buckets.data(), table.bucket_count);
  std::memset(buckets.data(), 0, buckets.size_bytes());
  for (const Bucket<Id>& bucket : old_buckets) {
    for (size_t i = 0; i < kBucketSize && bucket.counts[i] > 0; ++i) {
      AddCopies(buckets, bucket.ids[i], bucket.counts[i], bucket.sums[i]);
    }
  }
}

template <typename Id>
void AddEntriesKernel(std::span<const float> distances, const char* packed_ids, size_t id_bits,
                      float min_distance, float max_distance, size_t expected_id_count,
                      Table<Id>& table) {
  Id ids[kChunkSize];
  hwy::MakeFloat<Id> values[kChunkSize];
  for (size_t first = 0; first < distances.size(); first += kChunkSize) {
    const size_t count = SelectEntries(
        distances.subspan(first, std::min(kChunkSize, distances.size() - first)),
        packed_ids + first / 8 * id_bits, id_bits, min_distance, max_distance, ids, values);
    if (table.id_count + count > kMaxIdsPerBucket * table.bucket_count) {
      ResizeTable(std::max(expected_id_count, table.id_count + count), table);
    }
    const std::span buckets(table.buckets.data(), table.bucket_count);
    size_t new_count = 0;
    for (size_t i = 0; i < count; ++i) new_count += AddCopies(buckets, ids[i], 1, values[i]);
    table.id_count += new_count;
  }
}

// May overwrite kBucketSize elements after the last id and the last mean.
template <typename Id>
void ComputeMeansKernel(const Table<Id>& table, uint64_t* ids, float* means) {
  const hn::CappedTag<double, kBucketSize> tag;
  const hn::Rebind<float, decltype(tag)> float_tag;
  const hn::Rebind<uint32_t, decltype(tag)> count_tag;
  for (const Bucket<Id>& bucket : std::span(table.buckets.data(), table.bucket_count)) {
    for (size_t i = 0; i < kBucketSize; i += hn::Lanes(tag)) {
      const auto counts = hn::PromoteTo(tag, hn::LoadU(count_tag, bucket.counts + i));
      const auto quotients = hn::Div(hn::LoadU(tag, bucket.sums + i), counts);
      hn::StoreU(hn::DemoteTo(float_tag, quotients), float_tag, means + i);
    }
    for (size_t i = 0; i < kBucketSize; ++i) ids[i] = bucket.ids[i];
    const size_t id_count = kBucketSize - hwy::PopCount(FindEqualValues(bucket.counts, 0U));
    ids += id_count;
    means += id_count;
  }
}

}  // namespace
}  // namespace flashvec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flashvec {

void CopyAverager::Reset(size_t expected_id_count) {
  expected_id_count_ = expected_id_count;
  narrow_table_.bucket_count = narrow_table_.id_count = 0;
  wide_table_.bucket_count = wide_table_.id_count = 0;
}

void CopyAverager::AddEntries(std::span<const float> distances, const char* packed_ids,
                              size_t id_bits, float min_distance, float max_distance) {
  const auto add_entries = [&]<typename Id>(Table<Id>& table) {
    HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(AddEntriesKernel<Id>)
    (distances, packed_ids, id_bits, min_distance, max_distance, expected_id_count_, table);
  };
  id_bits <= 32 ? add_entries(narrow_table_) : add_entries(wide_table_);
}

std::span<const float> CopyAverager::ComputeMeans() {
  mean_count_ = id_count();
  GrowTo(mean_count_ + kBucketSize, ids_);
  GrowTo(mean_count_ + kBucketSize, means_);
  const auto compute_means = [this]<typename Id>(const Table<Id>& table) {
    HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(ComputeMeansKernel<Id>)(table, ids_.data(), means_.data());
  };
  wide_table_.id_count == 0 ? compute_means(narrow_table_) : compute_means(wide_table_);
  return {means_.data(), mean_count_};
}

}  // namespace flashvec
#endif  // HWY_ONCE
