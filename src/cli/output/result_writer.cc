#include "cli/output/result_writer.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <iostream>
#include <optional>
#include <string>
#include <utility>

#include <absl/strings/str_cat.h>
#include <arrow/array/builder_binary.h>
#include <arrow/array/builder_nested.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/io/file.h>
#include <arrow/record_batch.h>
#include <arrow/table.h>
#include <arrow/table_builder.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/writer.h>
#include <nlohmann/json.hpp>

#include "cli/output/attribute_output.h"
#include "dataset/arrow_status.h"
#include "serve/json/json_string.h"
#include "util/status_macros.h"

namespace flashvec {
namespace {

std::string FormatError(const SearchResult& result) {
  return absl::StrCat(GetErrorCodeName(result.code), ": ", result.error_message);
}

struct Detail {
  const char* name = nullptr;
  // Empty for a field that only answers have, in the row of an error.
  std::optional<uint64_t> value;
};

std::array<Detail, 5> ListDetails(const TimedResult& row) {
  using std::chrono::microseconds;
  const auto keep_if_answered = [&](uint64_t value) {
    return row.result.ok() ? std::optional(value) : std::nullopt;
  };
  return {{{"start_time_us", row.start_time.time_since_epoch() / microseconds(1)},
           {"latency_us", row.latency / microseconds(1)},
           {"epoch", keep_if_answered(row.result.epoch)},
           {"denylist_revision", keep_if_answered(row.result.denylist_revision)},
           {"revision", keep_if_answered(row.result.revision)}}};
}

// Numbers have the shortest form that converts back to the same value.
template <typename Output, typename Number>
void AppendJsonArray(const std::vector<Number>& values, std::string& line) {
  line += '[';
  std::array<char, 32> buffer;
  for (const Number& value : values) {
    if (&value != values.data()) line += ',';
    line.append(buffer.data(),
                std::to_chars(buffer.begin(), buffer.end(), static_cast<Output>(value)).ptr);
  }
  line += ']';
}

class JsonLinesWriter final : public ResultWriter {
 public:
  JsonLinesWriter(const std::filesystem::path& path, ResultFields fields)
      : path_(path), fields_(fields) {
    if (!path.empty()) file_.open(path);
  }

  absl::Status Append(uint64_t query_index, const TimedResult& row) override {
    const SearchResult& result = row.result;
    std::string line = absl::StrCat(R"({"query_index":)", query_index);
    for (const auto& [name, value] : ListDetails(row)) {
      if (fields_.has_details && value) absl::StrAppend(&line, ",\"", name, "\":", *value);
    }
    if (result.ok()) {
      absl::StrAppend(&line, R"(,"version":)", result.version, R"(,"ids":)");
      if (result.has_signed_ids) {
        AppendJsonArray<int64_t>(result.ids, line);
      } else {
        AppendJsonArray<uint64_t>(result.ids, line);
      }
      line += R"(,"distances":)";
      AppendJsonArray<float>(result.distances, line);
      if (const auto attributes = result.DecodeAttributes(); !attributes.empty()) {
        absl::StrAppend(&line, R"(,"attributes":)",
                        FormatJson(ConvertAttributesToJson(attributes)));
      }
      if (fields_.has_below_target_flag) {
        absl::StrAppend(&line, R"(,"is_below_target":)", result.is_below_target ? "true" : "false");
      }
    } else {
      absl::StrAppend(&line, R"(,"error":)", FormatJson(FormatError(result)), R"(,"is_retryable":)",
                      result.is_retryable ? "true" : "false");
    }
    stream_ << line << "}\n";
    return GetStreamStatus();
  }

  absl::Status Finish() override {
    stream_.flush();
    if (file_.is_open()) file_.close();
    return GetStreamStatus();
  }

  absl::Status GetStreamStatus() const {
    if (stream_) return absl::OkStatus();
    if (!path_.empty()) return absl::ErrnoToStatus(errno, "cannot write " + path_.string());
    if (errno != EPIPE) return absl::ErrnoToStatus(errno, "cannot write to stdout");
    stream_.clear();
    return absl::CancelledError("the reader of stdout has exited");
  }

 private:
  const std::filesystem::path path_;
  const ResultFields fields_;
  std::ofstream file_;
  std::ostream& stream_ = path_.empty() ? std::cout : file_;
};

class ParquetWriter final : public ResultWriter {
 public:
  explicit ParquetWriter(ResultFields fields) : fields_(fields) {}

  arrow::Status Open(const std::filesystem::path& path) {
    arrow::FieldVector fields = {arrow::field("query_index", arrow::uint64()),
                                 arrow::field("version", arrow::uint64()),
                                 arrow::field("ids", arrow::list(arrow::uint64())),
                                 arrow::field("distances", arrow::list(arrow::float32())),
                                 arrow::field("error", arrow::utf8())};
    for (const Detail& detail : ListDetails({})) {
      if (fields_.has_details) fields.push_back(arrow::field(detail.name, arrow::uint64()));
    }
    if (fields_.has_below_target_flag) {
      fields.push_back(arrow::field("is_below_target", arrow::boolean()));
    }
    fields.push_back(arrow::field("is_retryable", arrow::boolean()));
    ARROW_ASSIGN_OR_RAISE(rows_, arrow::RecordBatchBuilder::Make(arrow::schema(fields),
                                                                 arrow::default_memory_pool()));
    path_ = path;
    ARROW_ASSIGN_OR_RAISE(file_, arrow::io::FileOutputStream::Open(path));
    return arrow::Status::OK();
  }

  absl::Status Append(uint64_t query_index, const TimedResult& row) override {
    RETURN_IF_ERROR(UpdateIdType(row.result));
    RETURN_IF_ERROR(FromArrow(AppendRow(query_index, row.result)));
    if (fields_.has_details) RETURN_IF_ERROR(FromArrow(AppendDetails(row)));
    RETURN_IF_ERROR(FromArrow(AppendFlags(row.result)));
    RETURN_IF_ERROR(FromArrow(AppendReturnedAttributes(row.result)));
    buffered_value_count_ +=
        row.result.ids.size() + 1 + row.result.serialized_attributes.size() / sizeof(uint64_t);
    if (buffered_value_count_ < kRowGroupValueCount) return absl::OkStatus();
    return FromArrow(WriteRowGroup());
  }

  absl::Status Finish() override {
    if (buffered_value_count_ > 0 || writer_ == nullptr) {
      RETURN_IF_ERROR(FromArrow(WriteRowGroup()));
    }
    RETURN_IF_ERROR(FromArrow(writer_->Close()));
    return FromArrow(file_->Close());
  }

 private:
  enum Column { kQueryIndex, kVersion, kIds, kDistances, kError, kFirstDetail };
  static constexpr size_t kRowGroupValueCount = size_t{4} << 20;

  // The column has one type, which the first row group fixes. A publication or a write may change
  // whether the index has negative ids.
  absl::Status UpdateIdType(const SearchResult& result) {
    const bool has_sign_bit =
        std::ranges::any_of(result.ids, [](uint64_t id) { return !std::in_range<int64_t>(id); });
    if (writer_ == nullptr && !has_sign_bit_ && result.ok()) {
      has_signed_ids_ = result.has_signed_ids;
    }
    has_sign_bit_ |= has_sign_bit;
    if (!has_sign_bit || result.has_signed_ids == has_signed_ids_) return absl::OkStatus();
    return absl::AbortedError(
        "the ids of the index changed between signed and unsigned, and a Parquet column has one "
        "type; repeat the command");
  }

  // `is_below_target` is null for an error, and `is_retryable` for an answer.
  arrow::Status AppendFlags(const SearchResult& result) {
    const auto append_flag = [this](int column, bool is_null, bool value) {
      auto* flags = rows_->GetFieldAs<arrow::BooleanBuilder>(column);
      return is_null ? flags->AppendNull() : flags->Append(value);
    };
    const int last_column = rows_->num_fields() - 1;
    if (fields_.has_below_target_flag) {
      ARROW_RETURN_NOT_OK(append_flag(last_column - 1, !result.ok(), result.is_below_target));
    }
    return append_flag(last_column, result.ok(), result.is_retryable);
  }

  // The first answer determines the type of the column.
  arrow::Status AppendReturnedAttributes(const SearchResult& result) {
    v1::SearchResponse response;
    if (!response.ParseFromString(result.serialized_attributes) || response.attributes().empty()) {
      return attributes_ != nullptr ? attributes_->AppendNull() : arrow::Status::OK();
    }
    const auto type = GetArrowType(response.attributes());
    if (attributes_ == nullptr && writer_ == nullptr) {
      ARROW_ASSIGN_OR_RAISE(attributes_, arrow::MakeBuilder(type));
      ARROW_RETURN_NOT_OK(attributes_->AppendNulls(rows_->GetField(kQueryIndex)->length() - 1));
    }
    if (attributes_ == nullptr || !attributes_->type()->Equals(type)) {
      return arrow::Status::Invalid("the types of the attributes changed; repeat the command");
    }
    return AppendAttributes(result.DecodeAttributes(), *attributes_);
  }

  template <typename ValueBuilder, typename Value>
  arrow::Status AppendList(Column column, const std::vector<Value>& values) {
    auto* lists = rows_->GetFieldAs<arrow::ListBuilder>(column);
    ARROW_RETURN_NOT_OK(lists->Append());
    return static_cast<ValueBuilder*>(lists->value_builder())->AppendValues(values);
  }

  arrow::Status AppendRow(uint64_t query_index, const SearchResult& result) {
    ARROW_RETURN_NOT_OK(rows_->GetFieldAs<arrow::UInt64Builder>(kQueryIndex)->Append(query_index));
    if (!result.ok()) {
      for (const Column column : {kVersion, kIds, kDistances}) {
        ARROW_RETURN_NOT_OK(rows_->GetField(column)->AppendNull());
      }
      return rows_->GetFieldAs<arrow::StringBuilder>(kError)->Append(FormatError(result));
    }
    ARROW_RETURN_NOT_OK(rows_->GetFieldAs<arrow::UInt64Builder>(kVersion)->Append(result.version));
    ARROW_RETURN_NOT_OK(AppendList<arrow::UInt64Builder>(kIds, result.ids));
    ARROW_RETURN_NOT_OK(AppendList<arrow::FloatBuilder>(kDistances, result.distances));
    return rows_->GetField(kError)->AppendNull();
  }

  arrow::Status AppendDetails(const TimedResult& row) {
    int column = kFirstDetail;
    for (const Detail& detail : ListDetails(row)) {
      ARROW_RETURN_NOT_OK(
          rows_->GetFieldAs<arrow::UInt64Builder>(column++)->AppendOrNull(detail.value));
    }
    return arrow::Status::OK();
  }

  // An attribute that has become binary stays so.
  arrow::Result<std::shared_ptr<arrow::Array>> FinishAttributes() {
    ARROW_ASSIGN_OR_RAISE(auto attributes, attributes_->Finish());
    if (attribute_type_ != nullptr) {
      ARROW_ASSIGN_OR_RAISE(attributes, attributes->View(attribute_type_));
    }
    attribute_type_ = ChooseStoredType(static_cast<const arrow::StructArray&>(*attributes));
    return attributes->View(attribute_type_);
  }

  arrow::Status OpenWriter(const arrow::Schema& schema) {
    const auto properties = parquet::WriterProperties::Builder().disable_dictionary()->build();
    return parquet::arrow::FileWriter::Open(schema, arrow::default_memory_pool(), file_, properties)
        .Value(&writer_);
  }

  // Replaces the file by one with `schema`, which has binary columns in place of some strings.
  arrow::Status RewriteFile(const std::shared_ptr<arrow::Schema>& schema) {
    std::error_code error;
    const std::filesystem::path path = std::filesystem::canonical(path_, error);
    if (!std::filesystem::is_regular_file(path, error)) {
      return arrow::Status::Invalid(
          "an attribute has bytes that are not UTF-8, but its Parquet column began with strings, "
          "and --output is not a regular file");
    }
    ARROW_RETURN_NOT_OK(writer_->Close());
    ARROW_RETURN_NOT_OK(file_->Close());
    ARROW_ASSIGN_OR_RAISE(const auto input, arrow::io::ReadableFile::Open(path));
    ARROW_ASSIGN_OR_RAISE(const auto reader,
                          parquet::arrow::OpenFile(input, arrow::default_memory_pool()));
    if (!std::filesystem::remove(path, error)) {
      return arrow::Status::IOError("cannot replace ", path.string(), ": ", error.message());
    }
    ARROW_ASSIGN_OR_RAISE(file_, arrow::io::FileOutputStream::Open(path));
    ARROW_RETURN_NOT_OK(OpenWriter(*schema));
    for (int row_group = 0; row_group < reader->num_row_groups(); ++row_group) {
      ARROW_ASSIGN_OR_RAISE(const auto table, reader->ReadRowGroup(row_group));
      arrow::ChunkedArrayVector columns = table->columns();
      for (int column = 0; column < schema->num_fields(); ++column) {
        ARROW_ASSIGN_OR_RAISE(columns[column],
                              columns[column]->View(schema->field(column)->type()));
      }
      ARROW_RETURN_NOT_OK(
          writer_->WriteTable(*arrow::Table::Make(schema, columns), table->num_rows()));
    }
    return arrow::Status::OK();
  }

  arrow::Status WriteRowGroup() {
    buffered_value_count_ = 0;
    ARROW_ASSIGN_OR_RAISE(auto batch, rows_->Flush());
    if (has_signed_ids_) {
      const auto field = batch->schema()->field(kIds)->WithType(arrow::list(arrow::int64()));
      ARROW_ASSIGN_OR_RAISE(const auto ids, batch->column(kIds)->View(field->type()));
      ARROW_ASSIGN_OR_RAISE(batch, batch->SetColumn(kIds, field, ids));
    }
    if (attributes_ != nullptr) {
      ARROW_ASSIGN_OR_RAISE(const auto attributes, FinishAttributes());
      ARROW_ASSIGN_OR_RAISE(batch,
                            batch->AddColumn(batch->num_columns(), "attributes", attributes));
    }
    if (writer_ == nullptr) {
      ARROW_RETURN_NOT_OK(OpenWriter(*batch->schema()));
    } else if (!writer_->schema()->Equals(*batch->schema())) {
      ARROW_RETURN_NOT_OK(RewriteFile(batch->schema()));
    }
    ARROW_ASSIGN_OR_RAISE(const auto table, arrow::Table::FromRecordBatches({batch}));
    return writer_->WriteTable(*table, table->num_rows());
  }

  const ResultFields fields_;
  std::filesystem::path path_;
  std::unique_ptr<arrow::RecordBatchBuilder> rows_;
  std::unique_ptr<arrow::ArrayBuilder> attributes_;
  // In the file; see ChooseStoredType.
  std::shared_ptr<arrow::DataType> attribute_type_;
  std::shared_ptr<arrow::io::FileOutputStream> file_;
  std::unique_ptr<parquet::arrow::FileWriter> writer_;
  size_t buffered_value_count_ = 0;
  bool has_signed_ids_ = false;
  // Whether any appended id has it.
  bool has_sign_bit_ = false;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ResultWriter>> ResultWriter::Create(
    const std::filesystem::path& path, ResultFields fields) {
  if (path.extension() == ".parquet") {
    auto writer = std::make_unique<ParquetWriter>(fields);
    RETURN_IF_ERROR(FromArrow(writer->Open(path)));
    return writer;
  }
  auto writer = std::make_unique<JsonLinesWriter>(path, fields);
  RETURN_IF_ERROR(writer->GetStreamStatus());
  return writer;
}

}  // namespace flashvec
