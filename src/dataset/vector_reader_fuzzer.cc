// Feeds arbitrary bytes to the readers whose parsers are part of this project. The first byte
// selects the file name.
#include <algorithm>
#include <climits>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include <absl/log/check.h>
#include <absl/strings/str_split.h>
#include <arrow/filesystem/mockfs.h>

#include "dataset/file_order.h"
#include "dataset/ground_truth.h"
#include "dataset/id_list.h"
#include "dataset/id_reader.h"
#include "dataset/pandas_index.h"
#include "dataset/part_numbers.h"
#include "dataset/vector_reader.h"

namespace flashvec {
namespace {

// Each line of `content` is a file name.
void ParseFileNames(std::string_view content) {
  std::vector<std::string> names;
  std::vector<PartFile> files;
  for (const std::string_view line : absl::StrSplit(content, '\n')) {
    names.emplace_back(line.substr(0, NAME_MAX));
    files.push_back({"directory", names.back()});
  }
  FindMissingPart(files);
  std::ranges::sort(names, {}, MakeNumericSortKey);
  CHECK_OK(CheckFileOrderIsUnambiguous(names));
}

}  // namespace
}  // namespace flashvec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace flashvec;  // NOLINT(google-build-using-namespace)
  constexpr const char* kNames[] = {"a.npy",   "a.fbin",  "a.u8bin", "a.i8bin", "a.u64bin",
                                    "a.fvecs", "a.bvecs", "a.jsonl", "a.csv"};
  if (size == 0) return 0;
  const auto filesystem =
      std::make_shared<arrow::fs::internal::MockFileSystem>(arrow::fs::TimePoint());
  const InputFile file{filesystem, kNames[data[0] % std::size(kNames)]};
  const std::string content(reinterpret_cast<const char*>(data) + 1, size - 1);
  CHECK(filesystem->CreateFile(file.path, content).ok());

  if (const auto batch = ReadVectors(file); batch.ok()) {
    // Only a sparse vector has more components than bytes.
    const bool may_be_sparse = file.path == "a.jsonl";
    CHECK_LE(batch->vectors.row_count() * (may_be_sparse ? 1 : batch->vectors.dimension()), size);
    CHECK(batch->ids.empty() || batch->ids.size() == batch->vectors.row_count());
  }
  if (const auto batch = ReadVectors(file, {.attribute_columns = {"a", "b"}}); batch.ok()) {
    CHECK_EQ(batch->attribute_tuples.size(), batch->vectors.row_count());
  }
  if (const auto id_count = CountIds(file); id_count.ok()) CHECK_OK(ReadIds(file, 0, *id_count));
  ReadGroundTruth(file).IgnoreError();
  if (const auto ids = ReadIdList(file); ids.ok()) CHECK_LE(ids->size(), size);
  if (const auto index = ParsePandasRangeIndex(content); index && index->CountValues() > 0) {
    const auto last_value = static_cast<int64_t>(index->GetValue(index->CountValues() - 1));
    CHECK(index->step > 0 ? last_value < index->stop : last_value > index->stop);
  }
  if (file.path == "a.csv") ParseFileNames(content);
  return 0;
}
