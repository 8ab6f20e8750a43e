// libFuzzer target: whatever VerifyList accepts must be safe to decode, scan and merge.
#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/log/check.h>

#include "index/encoding/list_format.h"
#include "index/encoding/list_layout.h"
#include "index/scan/merge.h"
#include "index/scan/shard_scanner.h"
#include "util/testing/gaussian_matrix.h"

namespace flashvec {
namespace {

struct Seed {
  Matrix vectors;
  Codec codec;
  std::vector<char> list;
};

Seed MakeSeed(size_t dimension, CodecOptions options) {
  const Matrix vectors = MakeGaussianMatrix(400, dimension, /*seed=*/dimension);
  options.list_bytes = kListAlignment;
  const Codec codec = TrainCodec(vectors, options).value();
  std::vector<ListEntry> entries(std::min(codec.list_capacity(), vectors.row_count()));
  for (uint32_t row = 0; row < entries.size(); ++row) entries[row] = {row, row, row % 8 == 0};
  std::vector<char> list(codec.list_bytes());
  EncodeList(codec, 0, {}, entries, vectors, list);
  return {vectors, codec, list};
}

// The first byte selects a valid list. Each further three bytes are an offset and a new value.
void FuzzList(std::span<const uint8_t> input) {
  static const std::vector<Seed> seeds = {
      MakeSeed(1, {.max_id = 511}),
      MakeSeed(18, {.metric = kInnerProduct, .max_id = 1ULL << 56, .bits_per_dimension = 11}),
      MakeSeed(64, {.max_id = 1 << 22, .bits_per_dimension = 3}),
      MakeSeed(5, {.encoding = kRawEncoding}),
  };
  const Seed& seed = seeds[input[0] % seeds.size()];
  std::vector<char> list = seed.list;
  for (size_t i = 1; i + 3 <= input.size(); i += 3) {
    list[(input[i] | input[i + 1] << 8) % list.size()] = static_cast<char>(input[i + 2]);
  }
  StoreUnaligned(ComputeListChecksum(list), list.data());
  if (!VerifyList(seed.codec, 0, {}, list).ok()) return;

  const ListIds decoded = DecodeListIds(seed.codec, list);
  ShardScanner scanner;
  scanner.Reset(seed.codec, seed.vectors.row(0), /*limit=*/20);
  scanner.Scan(list);
  ShardResult result;
  scanner.Finish(result);
  const ShardResultView view = ShardResultView::FromResult(result);
  MergedResult merged;
  MergeShardResults({&view, 1}, /*k=*/20, [](uint64_t) { return false; }, merged);
  CHECK(merged.unproven_shards.empty());
  CHECK_EQ(merged.ids.empty(), decoded.ids.empty());
  for (size_t i = 0; i < merged.ids.size(); ++i) {
    CHECK(std::isfinite(merged.distances[i]));
    CHECK(std::ranges::find(decoded.ids, merged.ids[i]) != decoded.ids.end());
  }
}

}  // namespace
}  // namespace flashvec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) flashvec::FuzzList({data, size});
  return 0;
}
