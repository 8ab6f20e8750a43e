#include "serve/state/catalog_directory.h"

#include <fstream>

#include <gtest/gtest.h>

#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

constexpr int kIndexCount = 100;

TEST(CatalogDirectoryTest, EveryWriteIsReadBackAndMostWriteOnlyTheChanges) {
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path& path = temporary_directory.path();
  const CatalogDirectory directory(path);
  pb::CatalogRecords message;
  message.mutable_cluster()->set_cluster_id(1);
  message.mutable_cluster()->set_term(1);
  for (int number = 0; number < kIndexCount; ++number) {
    pb::IndexRecord& index = *message.add_indexes();
    index.set_name(std::to_string(number));
    index.set_term(1);
    index.set_cluster_id(1);
  }
  CatalogVersion base_version;
  int partial_write_count = 0;
  for (int change = 1; change <= 20; ++change) {
    message.mutable_indexes(change % 7)->set_change_count(change);
    const CatalogRecords records = DecodeRecords(message);
    ASSERT_OK(directory.WriteRecords(records, base_version));
    ASSERT_EQ(GetCatalogVersion(directory.ReadRecords().value_or(CatalogRecords())),
              GetCatalogVersion(records));
    partial_write_count += std::filesystem::exists(path / "catalog-changes");
  }
  EXPECT_EQ(partial_write_count, 15);

  std::ofstream(path / "catalog-changes") << "damaged";
  EXPECT_FALSE(directory.ReadRecords().has_value());
}

}  // namespace
}  // namespace flashvec
