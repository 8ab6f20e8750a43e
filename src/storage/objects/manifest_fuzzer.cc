// libFuzzer target: whatever the validation of a manifest, its codec and its probe model accepts
// must be safe to use.
#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/log/check.h>

#include "index/query/probe_model.h"
#include "storage/drives/drive_reader.h"
#include "storage/objects/version_files.h"

namespace flashvec {
namespace {

void FuzzProbeModel(const pb::ProbeModel& proto) {
  const auto model = ProbeModel::FromProto(proto);
  if (!model.ok()) return;
  for (const size_t k : {size_t{1}, size_t{1000}, size_t{kMaxK}}) {
    CHECK_GT(model->GetGroupCount(k), 0U);
    CHECK_GT(model->GetCandidateLimit(k), 0U);
    std::vector<ScoredList> candidates(std::min<size_t>(model->GetCandidateLimit(k), 40));
    for (uint32_t i = 0; i < candidates.size(); ++i) {
      candidates[i] = {
          .score = static_cast<float>(i >> 1) - 3, .id = {0, i}, .primary_count = i % 3};
    }
    const size_t list_count = model->CountLists(k, candidates);
    CHECK(list_count >= 1 && list_count <= candidates.size());
  }
}

void FuzzCodec(const pb::Codec& proto) {
  const auto codec = Codec::FromProto(proto);
  if (!codec.ok()) return;
  CHECK(codec->dimension() >= 1 && codec->dimension() <= kMaxDimension);
  CHECK(codec->list_bytes() % kDrivePageBytes == 0 && codec->list_bytes() <= kMaxReadBytes);
}

void FuzzManifest(const pb::VersionManifest& manifest) {
  if (!ValidateManifest(manifest).ok()) return;
  for (const pb::ShardManifest& shard : manifest.shards()) {
    for (const uint32_t partition : shard.partitions()) {
      CHECK_LT(partition, manifest.partitions().size());
    }
  }
  CHECK(!ListVersionKeys(manifest).empty());
}

// Parsing the input as each message spares the fuzzer the nesting.
template <typename Message>
void ParseAndFuzz(std::string_view bytes, void (*fuzz)(const Message&)) {
  Message message;
  if (message.ParseFromString(bytes)) fuzz(message);
}

}  // namespace
}  // namespace flashvec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  flashvec::ParseAndFuzz(bytes, flashvec::FuzzManifest);
  flashvec::ParseAndFuzz(bytes, flashvec::FuzzCodec);
  flashvec::ParseAndFuzz(bytes, flashvec::FuzzProbeModel);
  return 0;
}
