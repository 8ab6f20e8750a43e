#include <absl/strings/str_format.h>

#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

using testing::ElementsAre;
using JsonLinesReaderTest = ReaderFixture;

TEST_F(JsonLinesReaderTest, AcceptsCommonSpellings) {
  const InputFile file =
      WriteFile("a.jsonl",
                "\xef\xbb\xbf{\"id\": 18446744073709551615, \"tags\": [\"a\"], \"v\": [1, 2.5]}\r\n"
                "\r\n"
                "{\"v\": [-3e0, 4], \"id\": -2}\n"
                "  {\"id\": \"9007199254740993\", \"v\": [5, 6]}");
  ASSERT_OK_AND_ASSIGN(const VectorBatch batch, ReadInRanges(file, 1));
  EXPECT_THAT(GetValues(batch.vectors), ElementsAre(1, 2.5, -3, 4, 5, 6));
  EXPECT_THAT(batch.ids, ElementsAre(UINT64_MAX, UINT64_MAX - 1, (1ULL << 53) + 1));
}

TEST_F(JsonLinesReaderTest, IgnoresNonFiniteNumbersInUnusedFields) {
  ASSERT_OK_AND_ASSIGN(
      const VectorBatch batch,
      ReadBytes("a.json",
                R"({"a": NaN, "b": "\"\\", "c": [Infinity, -Infinity], "NaN": 7, "v": [1]})",
                {.id_column = "NaN"}));
  EXPECT_THAT(batch.ids, ElementsAre(7));
}

TEST_F(JsonLinesReaderTest, IgnoresLargeNumbersAndUnpairedSurrogatesInUnusedFields) {
  ASSERT_OK_AND_ASSIGN(
      const VectorBatch batch,
      ReadBytes("a.json",
                R"({"hash": 340282366920938463463374607431768211455, "score": -1e999,)"
                R"( "title": "\ude00 \ud83d", "\ud83d\ude00": 18446744073709551615, "v": [1e-3]})",
                {.id_column = "\U0001f600"}));
  EXPECT_THAT(batch.ids, ElementsAre(UINT64_MAX));
  EXPECT_THAT(GetValues(batch.vectors), ElementsAre(1e-3F));
  EXPECT_THAT(ReadBytes("a.json", R"({"id": 18446744073709551616, "v": [1]})"),
              IsInvalid("expected a 64-bit integer"));
}

TEST_F(JsonLinesReaderTest, ReadsAnInfiniteAttribute) {
  const VectorReaderOptions options{.attribute_columns = {"price"}};
  EXPECT_OK(ReadBytes("a.json", R"({"price": NaN, "v": [1]})", options));
  EXPECT_EQ(ReadBytes("a.json", R"({"price": -Infinity, "v": [1]})", options)
                .value()
                .attribute_tuples.at(0)
                .substr(1),
            MakeFloatKey(-HUGE_VAL));
}

TEST_F(JsonLinesReaderTest, ReadsAnAttributeExactlyOrRefusesIt) {
  // The unused field makes the reader rewrite the line.
  for (const std::string_view other_field : {"1", "Infinity"}) {
    const auto read_price = [&](std::string_view text) {
      return ReadBytes(
          "a.json", absl::StrCat(R"({"v": [1], "x": )", other_field, R"(, "price": )", text, "}"),
          {.attribute_columns = {"price"}});
    };
    for (const auto& [text, number] : {std::pair("1e308", 1e308), std::pair("-1e308", -1e308),
                                       std::pair("1000000000000000000000", 1e21)}) {
      EXPECT_EQ(read_price(text).value().attribute_tuples.at(0).substr(1), MakeFloatKey(number));
    }
    EXPECT_THAT(read_price("1000000000000000000001"), IsInvalid("more digits"));
    EXPECT_THAT(read_price(R"("a\ud83d")"), IsInvalid("unpaired surrogate"));
    EXPECT_THAT(read_price(R"("\udc7f")"), IsInvalid("unpaired surrogate"));
    EXPECT_EQ(
        read_price(R"("\udcff\"\ud83d\udc80\udc80")").value().attribute_tuples.at(0).substr(1),
        MakeStringKey("\xff\"\U0001f480\x80"));
  }
}

TEST_F(JsonLinesReaderTest, ReadsAnIntegerListInTheFormOfHttp) {
  const auto read_list = [&](std::string_view text) {
    return ReadBytes("a.json", absl::StrCat(R"({"v": [1], "sellers": )", text, "}"),
                     {.attribute_columns = {"sellers"}});
  };
  ASSERT_OK_AND_ASSIGN(const VectorBatch batch, read_list(R"(["-9007199254740993", 1])"));
  EXPECT_EQ(batch.attribute_tuples, read_list("[-9007199254740993, 1]").value().attribute_tuples);
  EXPECT_NE(read_list(R"(["9007199254740993"])").value().attribute_tuples,
            read_list("[9007199254740993]").value().attribute_tuples);
  for (const char* text : {R"([1, "2"])", R"([1, "Infinity"])", "[1, null]", "[1, 1.5]"}) {
    EXPECT_THAT(read_list(text), IsInvalid("only strings or only integers")) << text;
  }
}

TEST_F(JsonLinesReaderTest, RefusesToGuessTheEmbeddingField) {
  for (const char* text :
       {R"({"embedding": null, "bbox": [1, 2]})", R"({"embedding": "[1, 2, 3]", "bbox": [1, 2]})",
        R"({"output": {"values": [1, 2, 3]}, "bbox": [1, 2]})",
        "{\"bbox\": [1, 2]}\n{\"clip\": [1, 2, 3], \"bbox\": [1, 2]}"}) {
    EXPECT_THAT(ReadBytes("a.jsonl", text), IsInvalid("set --embedding-column")) << text;
    EXPECT_OK(ReadBytes("a.jsonl", text, {.embedding_column = "bbox", .ignores_ids = true}));
  }
  for (const char* text :
       {R"({"embedding": [1, 2], "boxes": [[1, 2, 3]], "image_embedding": null})",
        "{\"v\": [1, 2], \"embedding_model\": \"m\", \"has_vector\": true}\n{\"v\": [1, 2], "
        "\"tags\": [7]}"}) {
    EXPECT_OK(ReadBytes("a.jsonl", text));
  }
}

TEST_F(JsonLinesReaderTest, ReadsDenseAndSparseSparkVectors) {
  const std::string dense_row = R"({"v": {"type": 1, "values": [1, 2]}})"
                                "\n";
  ASSERT_OK_AND_ASSIGN(
      const VectorBatch batch,
      ReadBytes("a.json",
                dense_row + R"({"v": {"type": 0, "size": 2, "indices": [1], "values": [5]}})"));
  EXPECT_THAT(GetValues(batch.vectors), ElementsAre(1, 2, 0, 5));
  EXPECT_THAT(ReadBytes("a.json", dense_row + R"({"v": {"type": 0, "values": [5, 6]}})"),
              IsInvalid("row 1: a sparse vector must have a size"));
}

TEST_F(JsonLinesReaderTest, ReadsLinesThatSpanChunks) {
  std::string text;
  for (int row = 0; row < 100; ++row) {
    absl::StrAppendFormat(&text, "{\"id\": %d, \"text\": \"%s\", \"v\": [%d]}\n", row,
                          std::string(100'000, 'x'), row);
  }
  ASSERT_OK_AND_ASSIGN(const VectorBatch batch, ReadInRanges(WriteFile("a.ndjson", text), 60));
  ASSERT_EQ(batch.ids.size(), 100U);
  for (size_t row = 0; row < 100; ++row) {
    EXPECT_EQ(batch.ids[row], row);
    EXPECT_EQ(batch.vectors.row(row)[0], row);
  }
}

TEST_F(JsonLinesReaderTest, NamesInvalidRows) {
  const std::pair<std::string, const char*> second_lines[] = {
      {R"({"id": 2, "v": [1]})", "a.jsonl: row 1: the dimension is 1, but that of row 0 is 2"},
      {R"({"id": 2, "v": null})", "row 1: field 'v' is missing or not an array"},
      {R"({"id": 2, "v": [1, "2"]})", "row 1: component 1 is not a number"},
      {R"({"id": 2, "v": [1, NaN]})", "row 1: component 1 is not a number"},
      {R"({"id": 2, "v": [1, 1e300]})", "row 1: converted to float32, component 1"},
      {R"({"id": 2, "v": [1, 2)", "row 1: expected one JSON object"},
      {R"({"v": [1, 2]})", "row 1: field 'id' is missing"},
      {R"({"id": 2.5, "v": [1, 2]})", "row 1: field 'id' is 2.5"},
      {std::string(5 << 20, 'x'), "exceeds 4194304 bytes"},
  };
  for (const auto& [line, message] : second_lines) {
    EXPECT_THAT(ReadBytes("a.jsonl", "{\"id\": 1, \"v\": [1, 2]}\n" + line), IsInvalid(message));
  }
  EXPECT_THAT(ReadBytes("a.jsonl", R"({"v": [null, 1]})"), IsInvalid("row 0: component 0"));
  EXPECT_THAT(ReadBytes("a.jsonl", "{\"v\": [1]}\n{\"id\": 2, \"v\": [1]}"),
              IsInvalid("row 0: field 'id' is missing"));
}

TEST_F(JsonLinesReaderTest, ReadsAFileWithoutRows) {
  EXPECT_EQ(ReadBytes("a.jsonl", "")->vectors.row_count(), 0U);
  EXPECT_EQ(ReadBytes("a.jsonl", "\n \n")->vectors.row_count(), 0U);
}

}  // namespace
}  // namespace flashvec
