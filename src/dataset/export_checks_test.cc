// The checks for table formats and incomplete exports, which look only at names and times.
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <arrow/filesystem/localfs.h>
#include <arrow/util/io_util.h>

#include "dataset/export_completeness.h"
#include "dataset/table_format.h"
#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

class ExportChecksTest : public ReaderFixture {
 protected:
  // Replaces the export by the space-separated files of `names`, each newer than the one before.
  void WriteExport(std::string_view names) const {
    std::filesystem::remove_all(directory_.path() / "export");
    auto time = std::filesystem::file_time_type::clock::now();
    for (const std::string_view name : absl::StrSplit(names, ' ')) {
      time += std::chrono::seconds(1);
      std::filesystem::last_write_time(WriteFile(absl::StrCat("export/", name), "").path, time);
    }
  }

  absl::Status CheckPattern(std::string_view pattern) const {
    const InputFile file = MakeLocalFile((directory_.path() / pattern).string());
    InputListing listing(file.filesystem);
    RETURN_IF_ERROR(listing.ExpandPattern(file.path).status());
    RETURN_IF_ERROR(CheckNotInTable(listing));
    return CheckExportIsComplete(listing);
  }
};

TEST_F(ExportChecksTest, RefusesEveryPathIntoATable) {
  std::filesystem::create_symlink("export/data", directory_.path() / "link");
  const std::pair<const char*, const char*> tables[] = {
      {"_delta_log/0.json", "Delta Lake"},      {"metadata/00001-ab.metadata.json", "Iceberg"},
      {"metadata/v2.metadata.json", "Iceberg"}, {".hoodie/hoodie.properties", "Hudi"},
      {"snapshot/snapshot-1", "Paimon"},        {"_spark_metadata/0", "Spark streaming"},
  };
  for (const auto& [log_file, format] : tables) {
    WriteExport(absl::StrCat("data/day=1/a.parquet ", log_file));
    for (const char* pattern : {"export", "export/data/", "export/data/*/*.parquet", "ex*",
                                "export/data/day=1/a.parquet", "link"}) {
      EXPECT_THAT(CheckPattern(pattern), IsInvalid(format)) << pattern;
    }
  }
}

TEST_F(ExportChecksTest, RefusesATransactionalHiveTable) {
  WriteExport("base_0000002/000000_0 delta_0000001_0000001_0000/000000_0");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("transactional Hive"));
}

TEST_F(ExportChecksTest, IgnoresOnlyDeniedAccessAboveTheInput) {
  class RestrictedFileSystem : public arrow::fs::LocalFileSystem {
   public:
    explicit RestrictedFileSystem(int error_number) : error_number_(error_number) {}
    using LocalFileSystem::GetFileInfo;
    arrow::Result<arrow::fs::FileInfo> GetFileInfo(const std::string& path) override {
      if (absl::StrContains(path, "/export")) return LocalFileSystem::GetFileInfo(path);
      return arrow::internal::IOErrorFromErrno(error_number_, path);
    }

   private:
    int error_number_;
  };
  WriteExport("a.npy");
  for (const int error_number : {EACCES, EIO}) {
    InputListing listing(std::make_shared<RestrictedFileSystem>(error_number));
    ASSERT_OK(listing.ExpandPattern(directory_.path() / "export").status());
    EXPECT_EQ(CheckNotInTable(listing).ok(), error_number == EACCES);
  }
}

TEST_F(ExportChecksTest, RefusesIncompleteExports) {
  const std::pair<const char*, const char*> exports[] = {
      {"a.npy _temporary/0/b.npy", "_temporary is uncommitted"},
      {"a.npy _SUCCESS _temporary/0/b.npy", "_temporary is uncommitted"},
      {"x/a.npy y/_temporary/0/b.npy", "y/_temporary"},
      {"a.npy .spark-staging-1f/b.npy", ".spark-staging-1f"},
      {"a.npy _started_1 _committed_1 _started_2", "_started_2"},
      {"a-00000-of-00003.npy a-00001-of-00003.npy _SUCCESS", "2 of 3 parts, and part 2 is"},
      {"a-1-of-3.npy a-2-of-3.npy", "part 0 or 3 is missing"},
      {"x=1/0-of-2.npy x=1/1-of-2.npy x=2/0-of-2.npy", "x=2/* has 1 of 2"},
      {"a-0-of-1.npy a-0-of-2.npy a-1-of-2.npy", "different part counts"},
      {"part-00000-1f-c000.parquet part-00007-1f-c000.parquet", "part 1 of"},
      {"part-2.npy part-3.npy", "part 1 of"},
      {"v2_emb_0.npy v2_emb_1.npy v2_emb_3.npy", "part 2 of"},
      {"a-2027-01-00000.npy a-2027-01-00001.npy a-2027-01-00003.npy", "part 2 of"},
      {"emb_2048_01.npy emb_2048_02.npy emb_2048_04.npy", "part 3 of"},
      {"data_0.npy data_1.npy data_2.npy data_9.npy", "part 3 of"},
      {"part-0.npy part-2.npy part-199.npy", "part 1 of"},
      {"part-00001.npy part-00002.npy", "part 0 of"},
      {"000001_0 000002_0", "part 0 of"},
      {"items-00002.npy items-00003.npy", "part 1 of"},
      {"us.parquet de.parquet.gzip", "de.parquet.gzip: compressed"},
      {"us.parquet de.jsonl.ZSTD", "de.jsonl.ZSTD: compressed"},
      {"us.parquet de.json.gz", "de.json.gz looks like part of the export"},
      {"000000_0 000002_0", "part 1 of"},
      {"x/0.npy x/1.npy x/2.npy y/0.npy y/2.npy", "y/* is missing"},
      {"x=1/part-0.npy x=1/part-2.npy x=2/part-0.npy x=2/part-1.npy", "x=1/part-* is missing"},
      {"x=1/part-00000.npy x=1/.part-00001.npy.crc x=2/part-00001.npy",
       "part 1 has no vector file"},
      {"e0.npy .e1.npy.Xy3abc", "part 1 has no vector file"},
      {"part-0.parquet .part-1.parquet.crc _SUCCESS", "part 1 has no vector file"},
      {"x=1/part-0.parquet x=2/.part-0.parquet.Ab3xYz", "Ab3xYz is a temporary file"},
      {"us/part-0.parquet za/.part-0.parquet.Ab3xYz", "Ab3xYz is a temporary file"},
      {"e0.npy e1.csv", "e1.csv"},
      {"a.npy b.npy.tmp", "b.npy.tmp is a temporary file"},
      {"a.parquet b.orc", "b.orc looks like part of the export"},
      {"x/part-0.parquet y/part-0.csv", "part-0.csv looks like part of the export"},
  };
  for (const auto& [names, message] : exports) {
    WriteExport(names);
    EXPECT_THAT(CheckPattern("export"), IsInvalid(message)) << names;
  }
  WriteExport("day=1/a.npy _temporary/0/day=1/b.npy");
  for (const char* pattern : {"export/day=1", "export/*/*.npy", "export/day=1/*.npy"}) {
    EXPECT_THAT(CheckPattern(pattern), IsInvalid("--allow-incomplete-export")) << pattern;
  }
}

TEST_F(ExportChecksTest, IgnoresTheSuccessMarkerOfAnEarlierJob) {
  const std::filesystem::path root = directory_.path() / "export";
  const auto yesterday = std::filesystem::file_time_type::clock::now() - std::chrono::hours(24);
  WriteExport("_SUCCESS day=2/part-0.npy day=2/part-2.npy");
  std::filesystem::last_write_time(root / "_SUCCESS", yesterday);
  EXPECT_THAT(CheckPattern("export/day=2"), IsInvalid("part 1 of"));
  std::filesystem::create_directories(root / "_temporary/0");
  EXPECT_THAT(CheckPattern("export/day=2"), IsInvalid("_temporary is uncommitted"));
}

TEST_F(ExportChecksTest, AcceptsCompleteExportsAndTheirSubsets) {
  for (const char* names : {
           "a.npy README.md labels.csv metadata/model.metadata.json",
           "a.npy _temporary/0/a.npy _SUCCESS",
           "part-00000.parquet part-00002.parquet _SUCCESS",
           "x=1/part-0.parquet x=2/part-3.parquet _SUCCESS",
           "x=1/part-00000.npy x=1/part-00002.npy x=2/part-00000.npy x=2/part-00001.npy",
           "x=1/part.0.npy x=1/part.2.npy x=2/part.0.npy x=2/part.1.npy",
           "x/0-of-3.npy y/1-of-3.npy x/2-of-3.npy",
           "1-of-2.npy 2-of-2.npy",
           "part-0.npy part-0.npy.md5 part-0.txt .part-0.npy.crc ._part-0.npy",
           "part-0000.npy part-0100.npy part-0200.npy",
           "2027-01-01.npy 2027-01-02.npy 2027-01-04.npy 20270101.npy 20270104.npy",
           "0a1f.parquet 1b2e.parquet 3c4d.parquet",
           "category_3.npy category_7.npy",
           "000000_0 000001_0 20270108_120000_00012_abcde.parquet",
           "category_1.npy category_7.npy notes.txt.gz",
           "20270101_00.npy 20270101_06.npy 20270101_12.npy",
           "part-1.npy part-2.npy items-00001.npy items-00002.npy",
           "0-of-3.npy 1-of-3.npy 2-of-3.npy",
       }) {
    WriteExport(names);
    EXPECT_EQ(CheckPattern("export"), absl::OkStatus()) << names;
  }
  EXPECT_EQ(CheckPattern("export/[02]-*"), absl::OkStatus());
}

}  // namespace
}  // namespace flashvec
