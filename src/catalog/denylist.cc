#include "catalog/denylist.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <iterator>
#include <utility>

#include <absl/strings/str_format.h>

#include "storage/object_ref.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kIdsPerFilterWord = 4;

std::vector<uint64_t> SortDistinct(std::span<const uint64_t> ids) {
  std::vector<uint64_t> sorted(ids.begin(), ids.end());
  std::ranges::sort(sorted);
  sorted.erase(std::ranges::unique(sorted).begin(), sorted.end());
  return sorted;
}

}  // namespace

Denylist::Denylist(std::vector<uint64_t> sorted_ids)
    : sorted_ids_(std::move(sorted_ids)),
      filter_(std::bit_ceil(sorted_ids_.size() / kIdsPerFilterWord)) {
  for (const uint64_t id : sorted_ids_) {
    const uint64_t hash = MixBits(id);
    filter_[hash & (filter_.size() - 1)] |= GetFilterMask(hash);
  }
}

absl::StatusOr<Denylist> Denylist::Parse(std::string_view bytes) {
  if (bytes.size() % sizeof(uint64_t) != 0) {
    return absl::DataLossError(
        absl::StrFormat("denylist size %d is not a multiple of 8 bytes", bytes.size()));
  }
  std::vector<uint64_t> ids(bytes.size() / sizeof(uint64_t));
  std::ranges::copy(bytes, reinterpret_cast<char*>(ids.data()));
  if (std::ranges::adjacent_find(ids, std::greater_equal<>()) != ids.end()) {
    return absl::DataLossError("denylist ids are not ascending");
  }
  return Denylist(std::move(ids));
}

absl::StatusOr<Denylist> Denylist::Read(ObjectStore& store, const pb::ObjectRef& ref) {
  if (ref.size() == 0) return Denylist();
  ASSIGN_OR_RETURN(const std::string bytes, ReadObjectRef(store, ref));
  return Parse(bytes);
}

std::string Denylist::Serialize() const {
  const auto* bytes = reinterpret_cast<const char*>(sorted_ids_.data());
  return {bytes, bytes + sorted_ids_.size() * sizeof(uint64_t)};
}

absl::StatusOr<Denylist> Denylist::Update(std::span<const uint64_t> deny_ids,
                                          std::span<const uint64_t> allow_ids) const {
  const std::vector<uint64_t> denied = SortDistinct(deny_ids);
  const std::vector<uint64_t> allowed = SortDistinct(allow_ids);
  for (const uint64_t id : allowed) {
    if (std::ranges::binary_search(denied, id)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("id %d is in both deny_ids and allow_ids", id));
    }
  }
  std::vector<uint64_t> remaining;
  std::ranges::set_difference(sorted_ids_, allowed, std::back_inserter(remaining));
  std::vector<uint64_t> result;
  std::ranges::set_union(remaining, denied, std::back_inserter(result));
  if (result.size() > kMaxDenylistSize) {
    return absl::InvalidArgumentError(
        absl::StrFormat("deny_ids would grow the denylist to %d ids; the limit is %d",
                        result.size(), kMaxDenylistSize));
  }
  return Denylist(std::move(result));
}

bool Denylist::SearchSortedIds(uint64_t id) const {
  return std::ranges::binary_search(sorted_ids_, id);
}

}  // namespace flashvec
