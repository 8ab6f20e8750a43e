#include "catalog/replication/version_codec.h"

#include <string>

#include <gtest/gtest.h>

#include "util/random.h"

namespace flashvec {
namespace {

SharedVersion DrawVersion(Random& random) {
  CatalogVersion version = {{kClusterRecordName, {random.NextBelow(2), 0}}};
  for (const char* name : {"a", "b", "c", "d"}) {
    if (random.NextBelow(2) == 0) version[name] = {1, 1 + random.NextBelow(2)};
  }
  return SharedVersion::Create(version);
}

TEST(VersionCodecTest, AVersionIsDecodedFromItsBaseAndNeverMisreadFromAnother) {
  Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const SharedVersion version = DrawVersion(random);
    const SharedVersion base = trial % 10 == 0 ? SharedVersion() : DrawVersion(random);
    VersionMap entries;
    const uint64_t digest = EncodeVersion(version, base, entries);
    const VersionHistory history;
    ASSERT_EQ(*history.DecodeVersion(entries, digest, base).value_or(SharedVersion()), *version);
    const auto other_result = history.DecodeVersion(entries, digest, DrawVersion(random));
    ASSERT_EQ(*other_result.value_or(version), *version);
  }
}

TEST(VersionCodecTest, OneChangeAmongManyIndexesTakesOneEntryBesideTheCluster) {
  CatalogVersion version = {{kClusterRecordName, {1, 1}}};
  for (int index = 0; index < 1000; ++index) version[std::to_string(index)] = {1, 1};
  const SharedVersion base = SharedVersion::Create(version);
  version["500"] = {1, 2};
  VersionMap entries;
  EncodeVersion(SharedVersion::Create(version), base, entries);
  EXPECT_EQ(entries.size(), 2);
}

}  // namespace
}  // namespace flashvec
