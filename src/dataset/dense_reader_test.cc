#include <algorithm>
#include <cmath>
#include <fstream>
#include <limits>
#include <numeric>

#include "dataset/id_reader.h"
#include "dataset/matrix_writer.h"
#include "dataset/testing/dataset_files.h"
#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

using testing::ElementsAre;
using DenseReaderTest = ReaderFixture;

template <typename Value>
std::string EncodeBigAnn(uint32_t row_count, uint32_t dimension, const std::vector<Value>& values) {
  return EncodeValues<uint32_t>({row_count, dimension}) + EncodeValues(values);
}

std::string SwapByteOrder(std::string bytes, size_t width) {
  for (auto value = bytes.begin(); value != bytes.end(); value += width) {
    std::reverse(value, value + width);
  }
  return bytes;
}

TEST_F(DenseReaderTest, ReadsTheSameMatrixFromEveryEncoding) {
  const std::string floats = EncodeValues<float>({1, 2, 3, 4, 5, 6});
  const std::string doubles = EncodeValues<double>({1, 2, 3, 4, 5, 6});
  const std::string prefix = EncodeValues<uint32_t>({2});
  const std::pair<const char*, std::string> files[] = {
      {"a.fbin", EncodeBigAnn<float>(3, 2, {1, 2, 3, 4, 5, 6})},
      {"A.U8BIN", EncodeBigAnn<uint8_t>(3, 2, {1, 2, 3, 4, 5, 6})},
      {"a.i8bin", EncodeBigAnn<int8_t>(3, 2, {1, 2, 3, 4, 5, 6})},
      {"a.bvecs", prefix + "\1\2" + prefix + "\3\4" + prefix + "\5\6"},
      {"a.fvecs",
       prefix + floats.substr(0, 8) + prefix + floats.substr(8, 8) + prefix + floats.substr(16)},
      {"float32.npy", EncodeNpy("<f4", "(3, 2)", floats)},
      {"float64.npy", EncodeNpy("<f8", "(3, 2)", doubles)},
      {"uint8.npy", EncodeNpy("|u1", "(3, 2)", "\1\2\3\4\5\6")},
      {"big_endian.npy", EncodeNpy(">f8", "(3, 2)", SwapByteOrder(doubles, 8))},
      {"fortran.npy", EncodeNpy("<f4", "(3, 2)", EncodeValues<float>({1, 3, 5, 2, 4, 6}), true)},
      {"float16.npy",
       EncodeNpy("<f2", "(3, 2)",
                 EncodeValues<uint16_t>({0x3c00, 0x4000, 0x4200, 0x4400, 0x4500, 0x4600}))},
  };
  for (const auto& [name, bytes] : files) {
    SCOPED_TRACE(name);
    ASSERT_OK_AND_ASSIGN(const VectorBatch batch, ReadInRanges(WriteFile(name, bytes), 2));
    EXPECT_EQ(batch.vectors.dimension(), 2U);
    EXPECT_THAT(GetValues(batch.vectors), ElementsAre(1, 2, 3, 4, 5, 6));
    EXPECT_TRUE(batch.ids.empty());
  }
}

TEST_F(DenseReaderTest, KeepsTheSignOfBytes) {
  EXPECT_THAT(GetValues(ReadBytes("a.u8bin", EncodeBigAnn<uint8_t>(1, 1, {200}))->vectors),
              ElementsAre(200));
  EXPECT_THAT(GetValues(ReadBytes("a.i8bin", EncodeBigAnn<int8_t>(1, 1, {-56}))->vectors),
              ElementsAre(-56));
}

TEST_F(DenseReaderTest, ConvertsEveryFiniteFloat16Exactly) {
  std::vector<uint16_t> halves(2 * 0x7c00);
  std::iota(halves.begin(), halves.begin() + 0x7c00, 0);
  std::iota(halves.begin() + 0x7c00, halves.end(), 0x8000);
  ASSERT_OK_AND_ASSIGN(const VectorBatch batch,
                       ReadBytes("a.npy", EncodeNpy("<f2", "(62, 1024)", EncodeValues(halves))));
  for (size_t i = 0; i < halves.size(); ++i) {
    ASSERT_EQ(batch.vectors.data()[i], static_cast<float>(std::bit_cast<_Float16>(halves[i])));
  }
  EXPECT_THAT(ReadBytes("a.npy", EncodeNpy("<f2", "(1, 1)", EncodeValues<uint16_t>({0x7c00}))),
              IsInvalid("not finite"));
}

TEST_F(DenseReaderTest, NamesTheFileAndRowOfAnInvalidValue) {
  std::vector<float> values(1000 * 4, 1);
  values[3 * 4 + 2] = std::nanf("");
  values[9 * 4] = std::numeric_limits<float>::infinity();
  ASSERT_OK_AND_ASSIGN(const auto reader,
                       VectorReader::Open(WriteFile("a.fbin", EncodeBigAnn(1000, 4, values)), {}));
  EXPECT_THAT(reader->ReadRows({0, 1000}), IsInvalid("a.fbin: row 3: component 2 is not finite"));
  EXPECT_THAT(reader->ReadRows({5, 10}), IsInvalid("a.fbin: row 9: component 0 is not finite"));
  EXPECT_THAT(ReadBytes("a.npy", EncodeNpy("<f8", "(2, 1)", EncodeValues<double>({1, 1e300}))),
              IsInvalid("a.npy: row 1: converted to float32, component 0 is not finite"));
}

TEST_F(DenseReaderTest, NormalizesForCosine) {
  EXPECT_THAT(GetValues(ReadBytes("a.fbin", EncodeBigAnn<float>(1, 2, {3, 4}), {kCosine})->vectors),
              ElementsAre(0.6F, 0.8F));
  EXPECT_THAT(ReadBytes("a.fbin", EncodeBigAnn<float>(2, 1, {1, 0}), {kCosine}),
              IsInvalid("row 1: the vector is zero"));
}

TEST_F(DenseReaderTest, RejectsMalformedFiles) {
  const std::string value = EncodeValues<float>({1});
  const std::string prefix = EncodeValues<uint32_t>({1});
  const std::tuple<const char*, std::string, const char*> files[] = {
      {"a.fbin", "", "a.fbin: truncated file"},
      {"a.fbin", EncodeBigAnn<float>(3, 2, {1, 2, 3}), "but it ends at row 1"},
      {"a.fbin", EncodeBigAnn<float>(1, 2, {1, 2, 3}), "4 bytes follow"},
      {"a.fbin", EncodeBigAnn<float>(1, 0, {}), "the dimension is 0"},
      {"a.fbin", EncodeBigAnn<float>(0, 4097, {}), "the dimension is 4097"},
      {"a.fvecs", prefix + value + prefix, "but it ends at row 1"},
      {"a.fvecs", prefix + value + EncodeValues<uint32_t>({7}) + value,
       "row 1: the dimension is 7"},
      {"a.npy", "not a NumPy file", "not a NumPy"},
      {"a.npy", EncodeNpy("|O", "(1,)", value), "unsupported NumPy dtype |O"},
      {"a.npy", EncodeNpy("<i4", "(1, 1)", value), "components have type int32"},
      {"a.npy", EncodeNpy("<f4", "(1,)", value), "shape (1,)"},
      {"a.npy", EncodeNpy("<f4", "(1, 1, 1)", value), "shape (1, 1, 1)"},
      {"a.npy", EncodeNpy("<f4", "(4611686018427387905, 1)", value), "truncated file"},
      {"a.csv", "1,2\n", "unsupported file extension"},
  };
  for (const auto& [name, bytes, message] : files) {
    EXPECT_THAT(ReadBytes(name, bytes), IsInvalid(message));
  }
  EXPECT_THAT(VectorReader::Open(MakeLocalFile((directory_.path() / "b.fbin").string()), {}),
              IsError(absl::StatusCode::kNotFound, "b.fbin"));
}

TEST_F(DenseReaderTest, ReadsBeyondByte2To32AndRow2To31) {
  constexpr uint32_t kRowCount = (1U << 31) + 10;
  constexpr uint64_t kMarkerRow = kRowCount - 2;
  const InputFile file = WriteFile("sparse.u8bin", EncodeBigAnn<uint8_t>(kRowCount, 3, {}));
  std::filesystem::resize_file(file.path, 8 + uint64_t{kRowCount} * 3);
  std::fstream(file.path, std::ios::in | std::ios::out).seekp(8 + kMarkerRow * 3) << "\7\10\11";

  ASSERT_OK_AND_ASSIGN(const auto reader, VectorReader::Open(file, {}));
  ASSERT_OK_AND_ASSIGN(const std::vector<RowRange> ranges, reader->SplitRows(1 << 20));
  EXPECT_EQ(ranges.back().first_row + ranges.back().row_count, kRowCount);
  ASSERT_OK_AND_ASSIGN(const VectorBatch batch, reader->ReadRows({kMarkerRow, 2}));
  EXPECT_THAT(GetValues(batch.vectors), ElementsAre(7, 8, 9, 0, 0, 0));
  EXPECT_THAT(reader->ReadRows({kMarkerRow, 3}), IsInvalid("the file has 2147483658 rows"));
}

TEST_F(DenseReaderTest, ReadsWrittenVectorsAcrossChunks) {
  Matrix vectors(2500, 1000);
  std::iota(vectors.data(), vectors.data() + 2500 * 1000, 0.0F);
  const std::filesystem::path path = directory_.path() / "a.fbin";
  ASSERT_OK(WriteVectors(path, vectors));
  ASSERT_OK_AND_ASSIGN(const VectorBatch batch, ReadVectors(MakeLocalFile(path.string())));
  EXPECT_TRUE(GetValues(batch.vectors) == GetValues(vectors));
}

TEST_F(DenseReaderTest, RejectsAnUnfinishedFile) {
  const std::filesystem::path path = directory_.path() / "a.fbin";
  EXPECT_THAT(MatrixWriter<float>::Create(path, 2, uint64_t{1} << 32),
              IsError(absl::StatusCode::kOutOfRange, "at most 4294967295 rows"));
  ASSERT_OK(MatrixWriter<float>::Create(path, 2)->AppendRows(std::vector<float>{1, 2}));
  EXPECT_THAT(ReadVectors(MakeLocalFile(path.string())), IsInvalid("the dimension is 0"));
  EXPECT_THAT(WriteVectors(directory_.path() / "missing" / "a.fbin", Matrix(1, 1)),
              IsError(absl::StatusCode::kNotFound, "cannot write"));
}

TEST_F(DenseReaderTest, ReadsIds) {
  const std::vector<uint64_t> ids = {0, 1ULL << 32, (1ULL << 53) + 1, 1ULL << 63, UINT64_MAX};
  const InputFile written = MakeLocalFile((directory_.path() / "a.u64bin").string());
  ASSERT_OK(WriteIds(written.path, ids));
  for (const InputFile& file :
       {written, WriteFile("a.npy", EncodeNpy("<u8", "(5,)", EncodeValues(ids))),
        WriteFile("b.npy", EncodeNpy(">i8", "(5, 1)", SwapByteOrder(EncodeValues(ids), 8)))}) {
    EXPECT_EQ(CountIds(file).value(), 5U);
    EXPECT_EQ(ReadIds(file, 1, 4).value(), std::vector(ids.begin() + 1, ids.end()));
    EXPECT_THAT(ReadIds(file, 2, 4), IsInvalid("the file has 5 rows"));
  }
  const std::string bytes = EncodeValues<int32_t>({-1, 7});
  EXPECT_THAT(ReadIds(WriteFile("c.npy", EncodeNpy("<i4", "(2,)", bytes)), 0, 2).value(),
              ElementsAre(UINT64_MAX, 7));
  EXPECT_THAT(CountIds(WriteFile("c.npy", EncodeNpy("<f4", "(2,)", bytes))),
              IsInvalid("c.npy: ids have type float32"));
  EXPECT_THAT(CountIds(WriteFile("c.npy", EncodeNpy("<i4", "(1, 2)", bytes))),
              IsInvalid("must have 1 column"));
  EXPECT_THAT(CountIds(WriteFile("c.txt", "7\n")), IsInvalid("must end in .u64bin or .npy"));
}

}  // namespace
}  // namespace flashvec
