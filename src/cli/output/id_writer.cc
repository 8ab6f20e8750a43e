#include "cli/output/id_writer.h"

#include <utility>

#include <arrow/array/data.h>
#include <arrow/buffer.h>
#include <arrow/csv/writer.h>
#include <arrow/io/file.h>
#include <arrow/ipc/writer.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/writer.h>

#include "dataset/arrow_status.h"
#include "dataset/matrix_writer.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

class MatrixIdWriter final : public IdWriter {
 public:
  explicit MatrixIdWriter(MatrixWriter<uint64_t> writer) : writer_(std::move(writer)) {}

  absl::Status AppendIds(std::span<const uint64_t> ids) override { return writer_.AppendRows(ids); }
  absl::Status Finish() override { return writer_.Finish(); }

 private:
  MatrixWriter<uint64_t> writer_;
};

// `BatchWriter` is Arrow's writer of CSV or of Parquet.
template <typename BatchWriter>
class TableIdWriter final : public IdWriter {
 public:
  TableIdWriter(std::shared_ptr<arrow::Schema> schema,
                std::shared_ptr<arrow::io::OutputStream> file, std::shared_ptr<BatchWriter> writer)
      : schema_(std::move(schema)), file_(std::move(file)), writer_(std::move(writer)) {}

  absl::Status AppendIds(std::span<const uint64_t> ids) override {
    const auto column =
        arrow::ArrayData::Make(schema_->field(0)->type(), std::ssize(ids),
                               {nullptr, arrow::Buffer::Wrap(ids.data(), ids.size())});
    return FromArrow(
        writer_->WriteRecordBatch(*arrow::RecordBatch::Make(schema_, std::ssize(ids), {column})));
  }

  absl::Status Finish() override {
    RETURN_IF_ERROR(FromArrow(writer_->Close()));
    return FromArrow(file_->Close());
  }

 private:
  const std::shared_ptr<arrow::Schema> schema_;
  const std::shared_ptr<arrow::io::OutputStream> file_;
  const std::shared_ptr<BatchWriter> writer_;
};

arrow::Result<std::unique_ptr<IdWriter>> CreateTableWriter(const std::filesystem::path& path,
                                                           bool has_signed_ids) {
  const auto schema =
      arrow::schema({arrow::field("id", has_signed_ids ? arrow::int64() : arrow::uint64())});
  ARROW_ASSIGN_OR_RAISE(const auto file, arrow::io::FileOutputStream::Open(path));
  if (path.extension() == ".csv") {
    ARROW_ASSIGN_OR_RAISE(const auto writer, arrow::csv::MakeCSVWriter(file, schema));
    return std::make_unique<TableIdWriter<arrow::ipc::RecordBatchWriter>>(schema, file, writer);
  }
  using parquet::arrow::FileWriter;
  ARROW_ASSIGN_OR_RAISE(auto writer, FileWriter::Open(*schema, arrow::default_memory_pool(), file));
  return std::make_unique<TableIdWriter<FileWriter>>(schema, file, std::move(writer));
}

}  // namespace

absl::StatusOr<std::unique_ptr<IdWriter>> IdWriter::Create(const std::filesystem::path& path,
                                                           bool has_signed_ids,
                                                           uint64_t expected_id_count) {
  if (path.extension() == ".parquet" || path.extension() == ".csv") {
    return FromArrow(CreateTableWriter(path, has_signed_ids));
  }
  if (path.extension() != ".u64bin") {
    return absl::InvalidArgumentError("--output must end in .u64bin, .parquet or .csv: " +
                                      path.string());
  }
  ASSIGN_OR_RETURN(auto writer, MatrixWriter<uint64_t>::Create(path, 1, expected_id_count));
  return std::make_unique<MatrixIdWriter>(std::move(writer));
}

}  // namespace flashvec
