#include "catalog/replication/catalog_store.h"

#include <memory>
#include <string>

#include <absl/strings/str_format.h>
#include <gtest/gtest.h>

#include "storage/objects/object_store.h"
#include "util/hash.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {
namespace {

// The store has the indexes "a" and "b" at term 7 and change count 1.
class CatalogStoreTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"a", "b"}) {
      pb::IndexRecord& index = *message_.add_indexes();
      index.set_name(name);
      index.set_term(7);
      index.set_change_count(1);
    }
    ASSERT_OK(WriteStoredCatalog(*store_, DecodeRecords(message_), {}));
  }

  CatalogVersion ReadVersion() {
    return GetCatalogVersion(ReadStoredCatalog(*store_).value().records);
  }

  TemporaryDirectory directory_;
  const std::shared_ptr<ObjectStore> store_ = ObjectStore::Open({.uri = directory_.path()}).value();
  pb::CatalogRecords message_;
};

TEST_F(CatalogStoreTest, ReadsANewerRecordWhoseObjectNameLacksTheTerm) {
  message_.mutable_indexes(0)->set_change_count(2);
  const std::string bytes = message_.indexes(0).SerializeAsString();
  ASSERT_OK(
      store_->Write(absl::StrFormat("catalog/indexes/a/%020d-%016x", 2, HashBytes(bytes)), bytes));
  EXPECT_EQ(ReadVersion(), GetCatalogVersion(DecodeRecords(message_)));
}

TEST_F(CatalogStoreTest, AWriteRestoresUnchangedRecordsThatTheStoreHasLost) {
  const CatalogVersion stored_version = ReadVersion();
  ASSERT_OK(store_->DeleteAll("catalog"));
  message_.mutable_indexes(0)->set_change_count(2);
  ASSERT_OK(WriteStoredCatalog(*store_, DecodeRecords(message_), stored_version));
  EXPECT_EQ(ReadVersion(), GetCatalogVersion(DecodeRecords(message_)));
}

}  // namespace
}  // namespace flashvec
