#include "dataset/testing/dataset_files.h"

#include <fstream>

#include <absl/log/check.h>
#include <absl/strings/str_cat.h>
#include <arrow/io/memory.h>
#include <arrow/table.h>
#include <parquet/arrow/writer.h>

#include "dataset/matrix_writer.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

template <typename Element>
absl::Status WriteMatrix(const std::filesystem::path& path, size_t column_count,
                         std::span<const Element> values) {
  ASSIGN_OR_RETURN(auto writer, MatrixWriter<Element>::Create(path, column_count));
  RETURN_IF_ERROR(writer.AppendRows(values));
  return writer.Finish();
}

}  // namespace

absl::Status WriteVectors(const std::filesystem::path& path, MatrixView vectors) {
  return WriteMatrix<float>(path, vectors.dimension(),
                            {vectors.data(), vectors.row_count() * vectors.dimension()});
}

absl::Status WriteIds(const std::filesystem::path& path, std::span<const uint64_t> ids) {
  return WriteMatrix(path, 1, ids);
}

std::string EncodeNpy(std::string_view descriptor, std::string_view shape, std::string_view data,
                      bool is_fortran_order) {
  const std::string header = absl::StrCat(
      "{'descr': '", descriptor, "', 'fortran_order': ", is_fortran_order ? "True" : "False",
      ", 'shape': ", shape, ", }\n");
  return absl::StrCat(std::string_view("\x93NUMPY\x01\x00", 8),
                      EncodeValues<uint16_t>({static_cast<uint16_t>(header.size())}), header, data);
}

std::string EncodeParquet(const arrow::Table& table, int64_t row_group_size) {
  const auto stream = arrow::io::BufferOutputStream::Create().ValueOrDie();
  CHECK(
      parquet::arrow::WriteTable(table, arrow::default_memory_pool(), stream, row_group_size,
                                 parquet::default_writer_properties(),
                                 parquet::ArrowWriterProperties::Builder().store_schema()->build())
          .ok());
  return stream->Finish().ValueOrDie()->ToString();
}

InputFile WriteInputFile(const std::filesystem::path& path, std::string_view bytes) {
  std::filesystem::create_directories(path.parent_path());
  CHECK(std::ofstream(path, std::ios::binary).write(bytes.data(), bytes.size()).flush().good());
  return MakeLocalFile(path.string());
}

}  // namespace flashvec
