#include "catalog/version_schema.h"

#include <gtest/gtest.h>

namespace flashvec {
namespace {

v1::VersionSummary DescribeIds(bool has_signed_ids, bool is_earlier_format) {
  pb::VersionManifest manifest;
  manifest.set_has_signed_ids(has_signed_ids);
  if (!is_earlier_format) manifest.set_has_explicit_ids(true);
  v1::VersionSummary summary;
  DescribeSchema(manifest, summary);
  return summary;
}

TEST(VersionSchemaTest, ComparesTheIdTypeOnlyIfTheServedVersionRecordsIt) {
  const v1::VersionSummary earlier_ids = DescribeIds(false, /*is_earlier_format=*/true);
  const v1::VersionSummary unsigned_ids = DescribeIds(false, /*is_earlier_format=*/false);
  const v1::VersionSummary signed_ids = DescribeIds(true, /*is_earlier_format=*/false);
  EXPECT_TRUE(CheckSchemaCompatibility(1, earlier_ids, signed_ids).ok());
  EXPECT_FALSE(CheckSchemaCompatibility(1, unsigned_ids, signed_ids).ok());
  EXPECT_FALSE(CheckSchemaCompatibility(1, signed_ids, earlier_ids).ok());
}

}  // namespace
}  // namespace flashvec
