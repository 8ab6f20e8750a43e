#include "index/encoding/list_format.h"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "index/encoding/list_layout.h"
#include "index/encoding/residual_format.h"
#include "index/testing/list_fixtures.h"
#include "util/hash.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using ::testing::ElementsAre;

constexpr ListId kListId{3, 9};

auto IsDataLoss(const std::string& text) { return IsError(absl::StatusCode::kDataLoss, text); }

class ListFormatTest : public testing::Test {
 protected:
  absl::Status Verify(const std::string& list) const {
    return VerifyList(codec_, kTestListSetId, kListId, list);
  }

  const Matrix vectors_ = MakeAnisotropicVectors(kL2, 4, 8, 1);
  const Codec codec_ = *TrainCodec(vectors_, {.max_id = 100});
  std::vector<ListEntry> entries_ = {{50, 0, false}, {7, 1, true}, {0, 2, false}, {100, 3, true}};
  const std::string list_ = EncodeTestList(codec_, kListId, entries_, vectors_);
};

TEST_F(ListFormatTest, StoresPrimariesFirst) {
  ASSERT_OK(Verify(list_));
  const ListIds decoded = DecodeListIds(codec_, list_);
  EXPECT_THAT(decoded.ids, ElementsAre(7, 100, 0, 50));
  EXPECT_THAT(decoded.primaries(), ElementsAre(7, 100));
}

TEST_F(ListFormatTest, BytesDoNotDependOnEntryOrder) {
  std::ranges::reverse(entries_);
  EXPECT_TRUE(EncodeTestList(codec_, kListId, entries_, vectors_) == list_);
}

TEST_F(ListFormatTest, EmptyListIsValid) {
  const std::string list = EncodeTestList(codec_, kListId, {}, {});
  ASSERT_OK(Verify(list));
  EXPECT_THAT(DecodeListIds(codec_, list).ids, ElementsAre());
}

TEST_F(ListFormatTest, FullListsKeepIdsOfEveryWidth) {
  for (int bits = 10; bits <= 64; ++bits) {
    const uint64_t max_id = UINT64_MAX >> (64 - bits);
    for (const Encoding encoding : {kResidualEncoding, kRawEncoding}) {
      ASSERT_OK_AND_ASSIGN(const Codec codec,
                           ResizeCodec(codec_, {.encoding = encoding, .max_id = max_id}));
      std::vector<ListEntry> entries;
      std::vector<uint64_t> expected;
      for (uint32_t i = codec.list_capacity(); i-- > 0;) {
        entries.push_back({max_id - i, i % 4});
        expected.push_back(max_id - i);
      }
      const std::string list = EncodeTestList(codec, kListId, entries, vectors_);
      EXPECT_EQ(DecodeListIds(codec, list).ids, expected) << bits << " bits";
    }
  }
}

TEST_F(ListFormatTest, DetectsEverySingleBitError) {
  std::string list = list_;
  for (size_t bit = 0; bit < 8 * list.size(); ++bit) {
    list[bit / 8] = static_cast<char>(list_[bit / 8] ^ 1 << bit % 8);
    ASSERT_EQ(Verify(list).code(), absl::StatusCode::kDataLoss) << "bit " << bit;
    list[bit / 8] = list_[bit / 8];
  }
}

TEST_F(ListFormatTest, RejectsTruncatedZeroedAndMisdirectedReads) {
  EXPECT_THAT(Verify(list_.substr(0, 10)), IsDataLoss("list 3:9: size is 10 bytes"));
  EXPECT_THAT(Verify(std::string(list_.size(), 0)), IsDataLoss("checksum"));
  EXPECT_THAT(VerifyList(codec_, 1, kListId, list_), IsDataLoss("list_set_id is 0123456789abcdef"));
  EXPECT_THAT(VerifyList(codec_, kTestListSetId, {3, 8}, list_), IsDataLoss("names list 3:9"));
}

TEST_F(ListFormatTest, RejectsMalformedContentsWithAValidChecksum) {
  using Modifier = std::function<void(ListHeader&, Field&)>;
  const std::vector<std::pair<std::string, Modifier>> cases = {
      {"magic", [](ListHeader& header, Field&) { header.magic += 1 << 24; }},
      {"entry_count is 9999", [](ListHeader& header, Field&) { header.entry_count = 9999; }},
      {"primary_count is 5", [](ListHeader& header, Field&) { header.primary_count = 5; }},
      {"transform_index", [](ListHeader& header, Field&) { header.residual.transform_index = 1; }},
      {"field_count is 7", [](ListHeader& header, Field&) { header.residual.field_count = 7; }},
      {"size is 0", [](ListHeader& header, Field&) { header.residual.first_layer_size = 0; }},
      {"quad 2 of 2", [](ListHeader&, Field& field) { field = Field(2, 0, 0, 1, 0); }},
      {"word 1 of 1", [](ListHeader&, Field& field) { field = Field(0, 1, 0, 1, 0); }},
  };
  for (const auto& [message, modify] : cases) {
    std::string list = list_;
    char* field_table = &list[codec_.layout().fields_offset];
    auto header = LoadUnaligned<ListHeader>(list.data());
    Field field = LoadField(field_table, 0);
    modify(header, field);
    StoreUnaligned(field, field_table);
    StoreUnaligned(header, list.data());
    StoreUnaligned(ComputeListChecksum(list), list.data());
    EXPECT_THAT(Verify(list), IsDataLoss(message));
  }
}

// Published lists outlive the binary that wrote them. If a change makes one of these lists
// unreadable or alters its distances, increment the format version in kListMagic.
struct FrozenList {
  Metric metric;
  Encoding encoding;
  // Without the trailing zero bytes.
  std::string hex;
  std::vector<Neighbor> neighbors;
};

class FrozenListTest : public testing::TestWithParam<FrozenList> {
 protected:
  // Three entries of 6 dimensions under the identity transform.
  static Codec MakeCodec() {
    pb::Codec proto;
    proto.set_metric(GetParam().metric);
    proto.set_dimension(6);
    proto.set_encoding(GetParam().encoding);
    proto.set_list_bytes(kListAlignment);
    proto.set_list_capacity(3);
    proto.set_id_bits(11);
    proto.set_code_words(2);
    proto.set_factor_bytes(2);
    pb::Transform& transform = *proto.add_transforms();
    transform.mutable_center()->Resize(6, 1);
    transform.mutable_basis()->resize(sizeof(int16_t) * 8 * 8);
    for (size_t i = 0; i < 8; ++i) {
      StoreUnaligned<int16_t>(INT16_MAX, &(*transform.mutable_basis())[sizeof(int16_t) * 9 * i]);
    }
    return Codec::FromProto(proto).value();
  }

  const Codec codec_ = MakeCodec();
  const std::vector<float> values_ = {9, -2, 3, 0, 1, 2, -4, 5, 1, 7, 2, 2, 0, 1, -6, 3, 2, 1};
  const std::vector<float> query_ = {1, 2, 3, 4, 5, 6};
};

TEST_P(FrozenListTest, EncoderWritesTheFrozenBytes) {
  const std::vector<ListEntry> entries = {{2047, 0, true}, {5, 1, false}, {1000, 2, true}};
  std::string list = EncodeTestList(codec_, kListId, entries, {values_.data(), 3, 6});
  EXPECT_EQ(list.substr(4, 4), "FVL\3");
  EXPECT_EQ(LoadUnaligned<uint32_t>(list.data()), static_cast<uint32_t>(HashBytes(list.substr(4))));
  StoreUnaligned(kCrcListMagic, &list[4]);
  StoreUnaligned(ComputeListChecksum(list), list.data());
  list.erase(list.find_last_not_of('\0') + 1);
  EXPECT_EQ(absl::BytesToHexString(list), GetParam().hex);
}

TEST_P(FrozenListTest, ScannerReadsTheFrozenBytes) {
  std::string list;
  ASSERT_TRUE(absl::HexStringToBytes(GetParam().hex, &list));
  list.resize(codec_.list_bytes());
  ASSERT_OK(VerifyList(codec_, kTestListSetId, kListId, list));
  EXPECT_EQ(ScanLists(codec_, query_, {&list, 1}, 3), GetParam().neighbors);
}

INSTANTIATE_TEST_SUITE_P(
    Encodings, FrozenListTest,
    testing::Values(FrozenList{kL2,
                               kRawEncoding,
                               "8bed467646564c01efcdab896745230109000000030000000300000002000000"
                               "0000000000000000000000000000000000000000000000000000000000000000"
                               "0000000000001041000080c00000803f000000c00000a0400000c0c000004040"
                               "0000803f00004040000000000000e040000000400000803f000000400000803f"
                               "0000004000000040e8fb7f01",
                               {{72, 5}, {118, 1000}, {128, 2047}}},
                    FrozenList{kL2,
                               kResidualEncoding,
                               "65098d9e46564c01efcdab896745230109000000030000000300000002000000"
                               "0000000080569538dff7fb40c42300006672e73db825ec390500020001000000"
                               "b43c67c466abd25298ddb3a28c71f787f24bd8b71b3ba7c796ff94fe33039224"
                               "491293a4ff7f9224922400000000000060f3010400b7000480bb0100e0640000"
                               "007a00000000e8fb7f01",
                               {{71.4990311F, 5}, {117.289902F, 1000}, {127.727264F, 2047}}},
                    FrozenList{kInnerProduct,
                               kResidualEncoding,
                               "0a33753346564c01efcdab896745230109000000030000000300000002000000"
                               "000000000057d5387294d73ec3500100ec26aebfcadbc03b0500020001000000"
                               "4c3a97c31754d536122631d16281f867f971b888d4eb77b85c7fe15b00ff0040"
                               "333367e6ff7f0040004000000000000060f3010400b7000480bb0100e0640000"
                               "007a00000000e8fb7f01",
                               {{-58.7611961F, 5}, {-30.8863792F, 2047}, {-12.0560894F, 1000}}}));

}  // namespace
}  // namespace flashvec
