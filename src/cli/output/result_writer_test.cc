#include "cli/output/result_writer.h"

#include <string>

#include <arrow/io/file.h>
#include <arrow/scalar.h>
#include <arrow/table.h>
#include <gmock/gmock.h>
#include <parquet/arrow/reader.h>

#include "flashvec/v1/search.pb.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

using testing::HasSubstr;

// It has enough ids to end a row group.
TimedResult CreateLargeAnswer(const std::string& digest) {
  v1::SearchResponse response;
  for (const auto& [name, value] : {std::pair("digest", digest), {"name", "a"}}) {
    v1::AttributeValues& attribute = *response.add_attributes();
    attribute.set_name(name);
    attribute.set_type(v1::ATTRIBUTE_TYPE_STRING);
    attribute.add_is_null(false);
    attribute.add_string_sizes(value.size());
    attribute.set_string_data(value);
  }
  TimedResult row;
  row.result.ids.resize(size_t{4} << 20);
  row.result.serialized_attributes = response.SerializeAsString();
  return row;
}

TEST(ResultWriterTest, ParquetColumnBecomesBinaryInALaterRowGroup) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "results.parquet";
  const auto writer = ResultWriter::Create(path, {}).value();
  ASSERT_OK(writer->Append(0, {.result = {.code = ErrorCode::kUnavailable}}));
  for (uint64_t query_index = 1; const char* digest : {"ab", "\xff\x01", "cd"}) {
    ASSERT_OK(writer->Append(query_index++, CreateLargeAnswer(digest)));
  }
  ASSERT_OK(writer->Finish());

  const auto reader =
      *parquet::arrow::OpenFile(*arrow::io::ReadableFile::Open(path), arrow::default_memory_pool());
  EXPECT_EQ(reader->num_row_groups(), 3);
  const auto attributes = (*reader->ReadTable())->GetColumnByName("attributes");
  EXPECT_EQ(attributes->type()->ToString(),
            "struct<digest: list<element: binary>, name: list<element: string>>");
  ASSERT_EQ(attributes->length(), 4);
  EXPECT_FALSE((*attributes->GetScalar(0))->is_valid);
  for (int row = 1; const char* hex_digest : {"6162", "FF01", "6364"}) {
    EXPECT_THAT(attributes->Slice(row++, 1)->ToString(), HasSubstr(hex_digest));
  }
}

}  // namespace
}  // namespace flashvec
