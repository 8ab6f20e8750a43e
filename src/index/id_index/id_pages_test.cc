#include "index/id_index/id_pages.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "index/id_index/row_record.h"
#include "util/hash.h"

namespace flashvec {
namespace {

constexpr IdBucketFormat kFormat = {.list_bytes = 4096, .list_set_id = 7, .bucket_count = 1};

// Stores the even ids, looks up all, and returns the mean number of pages of a lookup.
double LookUpAllIds(size_t row_count, size_t max_tuple_bytes) {
  std::vector<std::string> records;
  records.reserve(row_count);
  for (uint64_t row = 0; row < row_count; ++row) {
    records.push_back(EncodeRowRecord(2 * row, {{1, 2}}, ComponentType::kFloat16,
                                      std::string(MixBits(row) % max_tuple_bytes, 'x')));
  }
  const EncodedIdBucket bucket = EncodeIdBucket(kFormat, records);
  EXPECT_EQ(DecodeIdBucket(kFormat, bucket.pages).value().records.size(), row_count);
  pb::VersionManifest manifest;
  manifest.mutable_id_index()->add_buckets()->set_home_page_count(bucket.home_page_count);
  double page_count = 0;
  for (uint64_t id = 0; id <= 2 * row_count; ++id) {
    IdLookup lookup(id);
    size_t offset = FindHomePage(manifest, id).index * kFormat.list_bytes;
    for (bool has_ended = false; !has_ended; offset += kFormat.list_bytes, ++page_count) {
      has_ended = lookup.AddPage({&bucket.pages.at(offset), kFormat.list_bytes});
    }
    EXPECT_EQ(lookup.TakeRecord(), id % 2 == 0 && id / 2 < row_count ? records[id / 2] : "");
  }
  return page_count / static_cast<double>(2 * row_count + 1);
}

TEST(IdPagesTest, NearlyEveryLookupTakesOnePage) { EXPECT_LT(LookUpAllIds(50'000, 60), 1.03); }

TEST(IdPagesTest, FindsRecordsThatSpanPages) { EXPECT_GT(LookUpAllIds(2000, 20'000), 2); }

TEST(IdPagesTest, EmptyBucketHasOnePage) { EXPECT_EQ(LookUpAllIds(0, 1), 1); }

TEST(IdPagesTest, RejectsAChangedPage) {
  EncodedIdBucket bucket = EncodeIdBucket(kFormat, {});
  ++bucket.pages.back();
  EXPECT_TRUE(absl::IsDataLoss(DecodeIdBucket(kFormat, bucket.pages).status()));
}

TEST(RowRecordTest, KeepsFloat32WhereFloat16WouldChangeTheNeighbors) {
  const std::vector<float> origin = {0, 0};
  EXPECT_EQ(ChooseComponentType({{0.1F, -7.3F}}, origin), ComponentType::kFloat16);
  EXPECT_EQ(ChooseComponentType({{255, -128}}, {}), ComponentType::kFloat16);
  EXPECT_EQ(ChooseComponentType({{0.1F, -7.3F}}, {}), ComponentType::kFloat32);
  EXPECT_EQ(ChooseComponentType({{1e5F, 1}}, origin), ComponentType::kFloat32);
  EXPECT_EQ(ChooseComponentType({{1e-7F, 3e-7F}}, origin), ComponentType::kFloat32);
  EXPECT_EQ(ChooseComponentType({{1000.1F, 1}}, {{1000, 0}}), ComponentType::kFloat32);
}

TEST(RowRecordTest, DecodesBothComponentTypes) {
  for (const ComponentType type : {ComponentType::kFloat16, ComponentType::kFloat32}) {
    const std::string record = EncodeRowRecord(5, {{0.5F, -3}}, type, "tuple");
    const DecodedRow row = DecodeRowRecord(record, 2).value();
    EXPECT_THAT(row.vector, testing::ElementsAre(0.5F, -3));
    EXPECT_EQ(row.tuple, "tuple");
    EXPECT_TRUE(absl::IsDataLoss(DecodeRowRecord(record, 9).status()));
  }
}

}  // namespace
}  // namespace flashvec
