#include "dataset/matrix_writer.h"

#include <array>
#include <cerrno>
#include <limits>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

using Header = std::array<uint32_t, 2>;

template <typename Element>
void WriteValues(std::ofstream& stream, std::span<const Element> values) {
  stream.write(reinterpret_cast<const char*>(values.data()), values.size_bytes());
}

absl::Status CheckRowCount(const std::filesystem::path& path, uint64_t row_count) {
  if (row_count <= std::numeric_limits<uint32_t>::max()) return absl::OkStatus();
  return absl::OutOfRangeError(
      absl::StrCat(path.string(), ": the format holds at most 4294967295 rows, not ", row_count));
}

}  // namespace

template <typename Element>
MatrixWriter<Element>::MatrixWriter(const std::filesystem::path& path, size_t column_count)
    : path_(path), stream_(path, std::ios::binary), column_count_(column_count) {}

template <typename Element>
absl::StatusOr<MatrixWriter<Element>> MatrixWriter<Element>::Create(
    const std::filesystem::path& path, size_t column_count, uint64_t expected_row_count) {
  CHECK_GE(column_count, 1U);
  RETURN_IF_ERROR(CheckRowCount(path, expected_row_count));
  MatrixWriter writer(path, column_count);
  // A column count of 0 marks the file as unfinished.
  WriteValues<uint32_t>(writer.stream_, Header{0, 0});
  RETURN_IF_ERROR(writer.GetStreamStatus());
  return writer;
}

template <typename Element>
absl::Status MatrixWriter<Element>::AppendRows(std::span<const Element> values) {
  CHECK_EQ(values.size() % column_count_, 0U);
  row_count_ += values.size() / column_count_;
  RETURN_IF_ERROR(CheckRowCount(path_, row_count_));
  WriteValues(stream_, values);
  return GetStreamStatus();
}

template <typename Element>
absl::Status MatrixWriter<Element>::Finish() {
  stream_.seekp(0);
  WriteValues<uint32_t>(
      stream_, Header{static_cast<uint32_t>(row_count_), static_cast<uint32_t>(column_count_)});
  stream_.close();
  return GetStreamStatus();
}

template <typename Element>
absl::Status MatrixWriter<Element>::GetStreamStatus() const {
  if (stream_.good()) return absl::OkStatus();
  return absl::ErrnoToStatus(errno != 0 ? errno : EIO,
                             absl::StrCat("cannot write ", path_.string()));
}

template class MatrixWriter<float>;
template class MatrixWriter<uint8_t>;
template class MatrixWriter<int8_t>;
template class MatrixWriter<uint64_t>;

}  // namespace flashvec
