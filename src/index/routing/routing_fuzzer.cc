// libFuzzer target: whatever the parsers of routing data accept must be safe to search.
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/log/check.h>

#include "index/routing/group_block.h"
#include "index/routing/home_table.h"
#include "index/routing/router.h"

namespace flashvec {
namespace {

void FuzzRouter(std::string_view bytes) {
  const auto router = Router::Parse(bytes);
  if (!router.ok()) return;
  // An FVR1 router is written as FVR2, whose header has the scan ratio after the first 16 bytes.
  std::string serialized = router->Serialize();
  if (bytes.starts_with("FVR1")) serialized.erase(16, sizeof(uint32_t)).replace(0, 4, "FVR1");
  CHECK(serialized == bytes);
  std::vector<ScoredGroup> groups;
  router->FindGroups(std::vector(router->dimension(), kMaxComponentMagnitude), 2, 1000, groups);
  for (const auto& [score, id] : groups) {
    CHECK(std::isfinite(score) && id.index < router->GetGroupCount(id.partition));
  }
}

void FuzzHomeTable(std::string_view bytes) {
  constexpr uint32_t kShardCount = 4;
  const auto table = HomeTable::Parse(bytes, kShardCount);
  if (!table.ok()) return;
  CHECK(table->Serialize() == bytes);
  const std::vector query(table->dimension(), kMaxComponentMagnitude);
  CHECK_LT(table->LocateQuery(query).homes.at(0), kShardCount);
}

// Each two bytes of `edits` are an offset in a valid table and a new value.
void FuzzEditedHomeTable(std::span<const uint8_t> edits) {
  static const std::string seed = [] {
    Cells cells(2);
    for (const float value : {-1.0F, 0.0F, 3.0F}) cells.Append(std::vector{value, 1.0F}, 1, 0);
    return HomeTable(kL2, cells).Serialize();
  }();
  std::string bytes = seed;
  for (size_t i = 0; i + 2 <= edits.size(); i += 2) {
    bytes[edits[i] % bytes.size()] = static_cast<char>(edits[i + 1]);
  }
  FuzzHomeTable(bytes);
}

void FuzzGroupBlock(size_t dimension, std::string_view bytes) {
  const auto block = GroupBlock::Parse(dimension, bytes);
  if (!block.ok()) return;
  CHECK(block->Serialize() == bytes);
  const GroupBlock* blocks[] = {&*block};
  std::vector<ScoredList> lists;
  for (const Metric metric : {kL2, kInnerProduct}) {
    ScoreGroups(metric, std::vector(dimension, kMaxComponentMagnitude), blocks, SIZE_MAX, lists);
    CHECK_EQ(lists.size(), block->list_count());
    for (const ScoredList& list : lists) CHECK(std::isfinite(list.score));
  }
}

}  // namespace
}  // namespace flashvec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  flashvec::FuzzRouter(bytes);
  flashvec::FuzzHomeTable(bytes);
  flashvec::FuzzEditedHomeTable({data, size});
  for (const size_t dimension : {1, 9}) flashvec::FuzzGroupBlock(dimension, bytes);
  return 0;
}
