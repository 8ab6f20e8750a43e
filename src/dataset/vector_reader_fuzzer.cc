// Feeds arbitrary bytes to the readers whose parsers are part of this project. The first byte
// selects the file name.
#include <cstddef>
#include <cstdint>
#include <string_view>

#include <absl/log/check.h>
#include <arrow/filesystem/mockfs.h>

#include "dataset/ground_truth.h"
#include "dataset/id_reader.h"
#include "dataset/vector_reader.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace flashvec;  // NOLINT(google-build-using-namespace)
  constexpr const char* kNames[] = {"a.npy",    "a.fbin",  "a.u8bin", "a.i8bin",
                                    "a.u64bin", "a.fvecs", "a.bvecs", "a.jsonl"};
  if (size == 0) return 0;
  const auto filesystem =
      std::make_shared<arrow::fs::internal::MockFileSystem>(arrow::fs::TimePoint());
  const InputFile file{filesystem, kNames[data[0] % std::size(kNames)]};
  CHECK(
      filesystem->CreateFile(file.path, {reinterpret_cast<const char*>(data) + 1, size - 1}).ok());

  if (const auto batch = ReadVectors(file); batch.ok()) {
    CHECK_LE(batch->vectors.row_count() * batch->vectors.dimension(), size);
    CHECK(batch->ids.empty() || batch->ids.size() == batch->vectors.row_count());
  }
  if (const auto id_count = CountIds(file); id_count.ok()) CHECK_OK(ReadIds(file, 0, *id_count));
  ReadGroundTruth(file).IgnoreError();
  return 0;
}
