// The entries that accompany a row to its partition: the byte of their EntryOrigin, and for each
// the varints of its partition and of 2 * list index + is_primary. Its utility follows, unless it
// is retained.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "build/task/record_format.h"
#include "index/clustering/copy_chooser.h"

namespace flashvec {

enum class EntryOrigin : uint8_t {
  // Those of the base version.
  kRetained,
  // The copies that a new topic needs. The row lacks its primary and its other copies.
  kUpserted,
};

// The utility of an upserted row's entry is higher if it may evict a retained copy, and otherwise
// lower.
inline bool IsRetainedUtility(float utility) { return utility > 0 && utility <= 1; }

inline void AppendEntry(ListId list, bool is_primary, std::string& bytes) {
  AppendVarint(list.partition, bytes);
  AppendVarint(2 * uint64_t{list.index} + (is_primary ? 1 : 0), bytes);
}

struct RowEntries {
  static absl::StatusOr<RowEntries> Decode(std::string_view bytes) {
    ASSIGN_OR_RETURN(const uint8_t origin, ConsumeValue<uint8_t>(bytes));
    RowEntries row{.origin = EntryOrigin{origin}};
    while (!bytes.empty()) {
      EntryProposal& entry = row.entries.emplace_back();
      ASSIGN_OR_RETURN(entry.list.partition, ConsumeVarint(bytes));
      ASSIGN_OR_RETURN(const uint64_t index_and_flag, ConsumeVarint(bytes));
      entry.list.index = index_and_flag / 2;
      entry.is_primary = index_and_flag % 2 == 1;
      if (row.origin == EntryOrigin::kRetained) continue;
      ASSIGN_OR_RETURN(entry.utility, ConsumeValue<float>(bytes));
    }
    return row;
  }

  // Not for retained entries.
  std::string Encode() const {
    std::string bytes(1, static_cast<char>(origin));
    for (const EntryProposal& entry : entries) {
      AppendEntry(entry.list, entry.is_primary, bytes);
      AppendValue(entry.utility, bytes);
    }
    return bytes;
  }

  // Omits those whose list already has an entry.
  void AddEntries(std::span<const EntryProposal> others) {
    for (const EntryProposal& entry : others) {
      if (std::ranges::count(entries, entry.list, &EntryProposal::list) == 0) {
        entries.push_back(entry);
      }
    }
  }

  EntryOrigin origin = EntryOrigin::kRetained;
  std::vector<EntryProposal> entries;
};

}  // namespace flashvec
