#include "catalog/denylist.h"

#include <numeric>
#include <set>
#include <vector>

#include <gtest/gtest.h>

#include "util/random.h"
#include "util/testing/status_assertions.h"

namespace flashvec {
namespace {

using Ids = std::vector<uint64_t>;

TEST(DenylistTest, AgreesWithASetThroughRandomUpdates) {
  Random random(1);
  Ids denied_ids;
  std::set<uint64_t> expected;
  for (int round = 0; round < 30; ++round) {
    Ids deny_ids(random.NextBelow(200));
    Ids allow_ids(random.NextBelow(200));
    for (uint64_t& id : deny_ids) id = 2 * random.NextBelow(500) + round % 2;
    for (uint64_t& id : allow_ids) id = 2 * random.NextBelow(500) + 1 - round % 2;
    ASSERT_OK_AND_ASSIGN(denied_ids, UpdateDeniedIds(denied_ids, deny_ids, allow_ids));
    ASSERT_OK_AND_ASSIGN(const Denylist denylist, Denylist::Parse(SerializeDeniedIds(denied_ids)));
    expected.insert(deny_ids.begin(), deny_ids.end());
    for (const uint64_t id : allow_ids) expected.erase(id);

    ASSERT_EQ(denylist.size(), expected.size());
    for (uint64_t id = 0; id < 1000; ++id) ASSERT_EQ(denylist.Contains(id), expected.contains(id));
  }
}

TEST(DenylistTest, HoldsExtremeIds) {
  EXPECT_FALSE(Denylist().Contains(0));
  ASSERT_OK_AND_ASSIGN(const Denylist base,
                       Denylist::Parse(SerializeDeniedIds(Ids{0, UINT64_MAX})));
  const Denylist denylist(std::make_shared<Denylist>(base), Ids{2});
  EXPECT_EQ(denylist.size(), 3);
  EXPECT_TRUE(denylist.Contains(2));
  EXPECT_TRUE(denylist.Contains(0));
  EXPECT_TRUE(denylist.Contains(UINT64_MAX));
  EXPECT_FALSE(denylist.Contains(1));
}

TEST(DenylistTest, RefusesMoreThanTheLimit) {
  Ids ids(kMaxDenylistSize);
  std::iota(ids.begin(), ids.end(), 0);
  ASSERT_OK_AND_ASSIGN(const Ids full, UpdateDeniedIds({}, ids, {}));
  EXPECT_THAT(UpdateDeniedIds(full, Ids{kMaxDenylistSize}, {}),
              IsError(absl::StatusCode::kInvalidArgument, "1000001 ids"));
  EXPECT_OK(UpdateDeniedIds(full, Ids{kMaxDenylistSize}, Ids{0}));
}

TEST(DenylistTest, RefusesAnIdThatIsBothDeniedAndAllowed) {
  EXPECT_THAT(UpdateDeniedIds({}, Ids{1, 7}, Ids{7}),
              IsError(absl::StatusCode::kInvalidArgument, "id 7"));
}

TEST(DenylistTest, RejectsMalformedBytes) {
  EXPECT_THAT(Denylist::Parse("1234567"), IsError(absl::StatusCode::kDataLoss, "multiple of 8"));
  EXPECT_THAT(Denylist::Parse("bbbbbbbbaaaaaaaa"),
              IsError(absl::StatusCode::kDataLoss, "ascending"));
}

}  // namespace
}  // namespace flashvec
