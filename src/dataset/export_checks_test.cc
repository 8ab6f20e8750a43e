// The checks for table formats and incomplete exports, which read no vector file.
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/substitute.h>
#include <arrow/filesystem/localfs.h>
#include <arrow/util/io_util.h>

#include "dataset/input_selection.h"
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

  absl::Status CheckPattern(std::string_view pattern, std::vector<std::string> exclude_globs = {},
                            bool has_expected_row_count = false) const {
    const InputFile file = MakeLocalFile((directory_.path() / pattern).string());
    return SelectInputFiles({&file, 1}, {.exclude_globs = std::move(exclude_globs),
                                         .has_expected_row_count = has_expected_row_count})
        .status();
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
      {"data_1.npy data_2.npy data_4.npy", "part 3 of"},
      {"data_0.npy data_1.npy data_40.npy", "part 2 of"},
      {"data_0.npy data_1.npy data_2.npy data_9.npy", "part 3 of"},
      {"part-0.npy part-2.npy part-199.npy", "part 1 of"},
      {"part-00001.npy part-00002.npy", "part 0 of"},
      {"c=us/part-00001.npy c=is/part-00002.npy", "part 0 of"},
      {"000001_0 000002_0", "part 0 of"},
      {"items-shard-2.npy items-shard-3.npy", "part 1 of"},
      {"items-00002.npy items-00003.npy", "part 1 of"},
      {"x=1/part-0.npy x=1/part-2.npy x=2/part-0.npy x=2/part-1.npy", "x=1/part-* is missing"},
      {"000000_0 000002_0", "part 1 of"},
      {"x/0.npy x/1.npy x/2.npy y/0.npy y/2.npy", "y/* is missing"},
      {"x=1/part-00000.npy x=1/.part-00001.npy.crc x=2/part-00001.npy", "x=1/part-00001.npy is"},
      {"e0.npy .e1.npy.Xy3abc", "Xy3abc is a temporary file"},
      {"part-0.parquet .part-1.parquet.crc _SUCCESS", "part-1.parquet is missing"},
      {"x=1/part-0.parquet x=2/.part-0.parquet.Ab3xYz", "Ab3xYz is a temporary file"},
      {"us/part-0.parquet za/.part-0.parquet.Ab3xYz", "Ab3xYz is a temporary file"},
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

TEST_F(ExportChecksTest, RefusesAFileThatExistsOnlyUnderADerivedName) {
  for (const char* name :
       {".data_0.parquet.Ab3xYz", ".items.npy.qwerty", ".000000_0.Ab3xYz", ".part-00000.Ab3xYz",
        ".20270108_101500_00007_abcde_f3.Ab3xYz", ".~tmp~/part-0.parquet", ".rsync-partial/b.npy",
        "_tmp/x=1/b.npy", "b.parquet.6eF0b5dA", "b.parquet.3f9a.partial", ".b.parquet.tmp",
        ".tmp-b.parquet", ".part-00000.npy.crc"}) {
    WriteExport(absl::StrCat("us/000000_0 us/part-00000.npy za/", name, " _SUCCESS"));
    for (const char* pattern : {"export", "export/", "export/*/*", "export/**/*", "ex*"}) {
      EXPECT_THAT(CheckPattern(pattern), IsInvalid(name)) << pattern;
    }
    EXPECT_OK(CheckPattern("export/us"));
  }
  WriteExport("items_us.npy .items_za.npy.Ab3xYz users.npy");
  EXPECT_THAT(CheckPattern("export/items*.npy"), IsInvalid("is a temporary file"));
  EXPECT_OK(CheckPattern("export/users*.npy"));
  WriteExport("us.npy us.npy.md5 za.npy.md5");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("za.npy is missing"));
}

TEST_F(ExportChecksTest, RefusesAMissingPartWhoseSideFileIsNotSelected) {
  for (const char* name : {"b.npy.tmp", "b.npy._COPYING_", "b.npy.6eF0b5dA"}) {
    WriteExport(absl::StrCat("a.npy ", name));
    EXPECT_THAT(CheckPattern("export/*.npy"), IsInvalid("is a temporary file")) << name;
  }
  WriteExport("part-0.npy part-1.log part-2.npy");
  EXPECT_THAT(CheckPattern("export/*.npy"), IsInvalid("part 1 of"));
}

TEST_F(ExportChecksTest, IgnoresFilesThatAreRenamedOrHiddenOnPurpose) {
  for (const char* name :
       {"_b.npy", ".b.npy", "._b.npy", ".b.npy.old", ".b.jsonl.swp", ".a.npy.Ab3xYz", ".tmp.a.npy",
        ".~tmp~/a.npy", "_old/b.npy", ".tmp/log.txt", ".ipynb_checkpoints/b-checkpoint.jsonl",
        "_templates/b.jsonl", "._SUCCESS.crc", ".part-00000-0a1b2c3d-c000.snappy.parquet.crc"}) {
    WriteExport(absl::StrCat("a.npy ", name));
    EXPECT_EQ(CheckPattern("export"), absl::OkStatus()) << name;
  }
  WriteExport("day=1/.part-00000.npy.crc day=2/part-00000.npy day=2/.part-00000.npy.crc");
  std::filesystem::last_write_time(
      directory_.path() / "export/day=1/.part-00000.npy.crc",
      std::filesystem::file_time_type::clock::now() - std::chrono::hours(24));
  EXPECT_OK(CheckPattern("export"));
}

TEST_F(ExportChecksTest, CountsThePartsOfEachAppendedJob) {
  const std::string first_job =
      "part-00000-0a1b2c3d.npy part-00001-0a1b2c3d.npy part-00002-0a1b2c3d.npy ";
  const std::pair<const char*, const char*> second_jobs[] = {
      {"part-00000-ffee0011.npy part-00002-ffee0011.npy", "part 1 of"},
      {"part-00001-ffee0011.npy", "part 0 of"},
      {"part-00000-ffee0011.npy .part-00001-ffee0011.npy.crc _SUCCESS", "ffee0011.npy.crc"},
      {".part-00000-ffee0011.npy.crc _SUCCESS", "ffee0011.npy.crc"},
  };
  for (const auto& [names, message] : second_jobs) {
    WriteExport(first_job + names);
    EXPECT_THAT(CheckPattern("export"), IsInvalid(message)) << names;
  }
  WriteExport(first_job + "part-00000-ffee0011.npy");
  EXPECT_OK(CheckPattern("export"));
  WriteExport("part-00000-0a1b2c3d.npy part-00001-1b2c3d4e.npy part-00000-2c3d4e5f.npy");
  EXPECT_OK(CheckPattern("export"));
}

TEST_F(ExportChecksTest, RefusesAnExportWithoutAFileThatItsManifestLists) {
  const std::pair<const char*, const char*> manifests[] = {
      {"_SUCCESS", R"({"filenames": ["/t/day=7/x=1/part-0.npy", "/t/day=7/x=%3A/part-0.npy"]})"},
      {"_SUCCESS", R"({"filenames": ["gs://b/x=1/part-0.npy", "gs://b/x=%253A/part-0.npy"]})"},
      {"x=%3A/_committed_7", R"({"added": ["part-0.npy"], "removed": ["part-1.npy"]})"},
      {"manifest", R"({"entries": [{"url": "s3://b/t/x=%3A/part-0.npy"}]})"},
  };
  for (const auto& [name, text] : manifests) {
    SCOPED_TRACE(text);
    WriteExport("x=1/part-0.npy");
    WriteFile(absl::StrCat("export/", name), text);
    EXPECT_THAT(CheckPattern("export"), IsInvalid("x=%3A/part-0.npy is missing"));
    EXPECT_OK(CheckPattern("export/x=1"));
    WriteFile("export/x=%3A/part-0.npy", "");
    EXPECT_OK(CheckPattern("export", {"x=%3A"}));
    EXPECT_OK(CheckPattern("export"));
    WriteExport("renamed.npy");
    WriteFile(absl::StrCat("export/", name), text);
    EXPECT_OK(CheckPattern("export"));
  }
}

TEST_F(ExportChecksTest, RefusesTheFilesOfFailedAndOverwrittenDatabricksJobs) {
  WriteExport("_started_1 part-00000-tid-1-a.npy part-00000-tid-2-a.npy _committed_2 _SUCCESS");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("tid-1-a.npy is uncommitted"));
  WriteFile("export/_committed_1", R"({"added": ["part-00000-tid-1-a.npy"]})");
  WriteFile("export/_committed_2", R"({"removed": ["part-00000-tid-1-a.npy"]})");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("_committed_2 has removed"));
  std::filesystem::remove(directory_.path() / "export/part-00000-tid-1-a.npy");
  EXPECT_OK(CheckPattern("export"));
}

TEST_F(ExportChecksTest, FindsTheFilesOfAManifestInSubdirectoriesOfAnyName) {
  WriteExport("us/part-0.npy za/2027/part-0.npy");
  WriteFile("export/_SUCCESS",
            R"({"filenames": ["/us/t/us/part-0.npy", "/us/t/za/2027/part-0.npy"]})");
  EXPECT_OK(CheckPattern("export"));
  EXPECT_OK(CheckPattern("export/u*"));
  std::filesystem::remove(directory_.path() / "export/za/2027/part-0.npy");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("export/za/2027/part-0.npy is missing"));
  std::filesystem::remove_all(directory_.path() / "export/za");
  EXPECT_THAT(CheckPattern("export/*/*"), IsInvalid("export/za/2027/part-0.npy is missing"));
}

TEST_F(ExportChecksTest, MatchesAFileWithOnlyOnePathOfAManifest) {
  for (const char* lost_directory : {"late/", "x=1/", "t/", "late/us/"}) {
    const std::string lost_path = absl::StrCat(lost_directory, "part-0.npy");
    for (const char* prefix : {"/t/", "/t/t/", "s3://b/t/", "", "./"}) {
      SCOPED_TRACE(prefix + lost_path);
      WriteExport(absl::StrCat("part-0.npy us/part-0.npy ", lost_path));
      WriteFile("export/_SUCCESS",
                absl::Substitute(R"({"filenames": ["$0part-0.npy", "$0us/part-0.npy", "$0$1"]})",
                                 prefix, lost_path));
      EXPECT_OK(CheckPattern("export"));
      std::filesystem::remove_all(directory_.path() / "export" /
                                  *std::filesystem::path(lost_path).begin());
      for (const char* pattern : {"export", "export/**/*.npy"}) {
        EXPECT_THAT(CheckPattern(pattern), IsInvalid("export/" + lost_path + " is missing"));
      }
      EXPECT_OK(CheckPattern("export/*.npy"));
    }
  }
}

TEST_F(ExportChecksTest, FindsTheFilesOfAManifestThatHaveDifferentPrefixes) {
  const std::pair<const char*, const char*> exports[] = {
      {"part-0.npy part-1.npy", R"("/t/us/part-0.npy", "/t/za/part-1.npy")"},
      {"part-0.npy part-1.npy", R"("/t/part-0.npy", "/t/./part-0.npy", "/u/v/part-1.npy")"},
      {"x=1/part-1.npy part-1.npy", R"("x=1/part-1.npy", "/t/part-1.npy")"},
  };
  for (const auto& [names, paths] : exports) {
    SCOPED_TRACE(paths);
    WriteExport(names);
    WriteFile("export/_SUCCESS", absl::StrCat(R"({"filenames": [)", paths, "]}"));
    EXPECT_OK(CheckPattern("export"));
    std::filesystem::remove(directory_.path() / "export/part-1.npy");
    EXPECT_THAT(CheckPattern("export"), IsInvalid("part-1.npy is missing"));
  }
}

TEST_F(ExportChecksTest, FindsALostFileOfAGlobUnderTheSecondPrefixOfAManifest) {
  WriteExport("c=us/part-0.npy");
  WriteFile("export/_SUCCESS", R"({"filenames": ["/x/c=us/part-0.npy", "/y/c=de/part-0.npy"]})");
  EXPECT_THAT(CheckPattern("export/c=*/*.npy"), IsInvalid("c=de/part-0.npy is missing"));
  WriteExport("part-0.npy part-1.npy");
  WriteFile("export/_SUCCESS",
            R"({"filenames": ["/x/part-0.npy", "/y/part-1.npy", "/y/part-2.npy"]})");
  EXPECT_THAT(CheckPattern("export/*.npy"), IsInvalid("part-2.npy is missing"));
}

TEST_F(ExportChecksTest, RemovesNoPrefixFromARelativePathIntoAnExistingDirectory) {
  WriteExport("part-0.npy part-1.npy late/part-0.npy");
  WriteFile("export/_SUCCESS", R"({"filenames": ["late/part-0.npy", "late/part-1.npy"]})");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("late/part-1.npy is missing"));
}

TEST_F(ExportChecksTest, RequiresPartZeroOfSparkPartitionsUnlessTheRowsAreCounted) {
  const auto check_parts = [&](std::initializer_list<std::string_view> names) {
    const std::string suffix = "-0a1b2c3d-4e5f.c000.snappy.parquet";
    WriteExport(absl::StrJoin(names, suffix + " ") + suffix);
    return CheckPattern("export", {}, /*has_expected_row_count=*/true);
  };
  EXPECT_OK(check_parts({"c=us/part-00001", "c=us/part-00002", "c=is/part-00002"}));
  EXPECT_THAT(CheckPattern("export"), IsInvalid("no _SUCCESS or --expected-rows"));
  WriteFile("export/_SUCCESS", "");
  EXPECT_OK(CheckPattern("export"));
  EXPECT_THAT(check_parts({"c=us/part-00001", "c=is/part-00003"}), IsInvalid("part 2 of"));
  EXPECT_OK(check_parts({"c=us/part-00003", "c=is/part-00008"}));
  EXPECT_OK(check_parts({"c=us/part-00001", "c=is/part-00002", "c=za/part-00002"}));
  std::filesystem::create_directory(directory_.path() / "export/c=de");
  EXPECT_THAT(CheckPattern("export", {}, /*has_expected_row_count=*/true), IsInvalid("part 0 of"));
}

TEST_F(ExportChecksTest, CountsDirectoriesThatStateThePartCount) {
  WriteExport("shard-0-of-3/x/a.npy shard-1-of-3/x/a.npy");
  for (const char* pattern : {"export", "export/*/x/*.npy"}) {
    EXPECT_THAT(CheckPattern(pattern), IsInvalid("has 2 of 3 parts")) << pattern;
  }
  WriteFile("export/shard-2-of-3/x/_SUCCESS", "");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("shard-2-of-3/x has _SUCCESS but no vector file"));
  EXPECT_THAT(CheckPattern("export", {}, /*has_expected_row_count=*/true),
              IsInvalid("part 2 is missing"));
  WriteFile("export/shard-2-of-3/x/a.npy", "");
  for (const char* pattern : {"export", "export/shard-[02]-*", "export/shard-1-of-3"}) {
    EXPECT_EQ(CheckPattern(pattern), absl::OkStatus()) << pattern;
  }
  WriteExport(
      "office_0/a.npy office_1/a.npy office_3/a.npy week-1-of-2027/a.npy c=part-1-of-2/a.npy");
  EXPECT_OK(CheckPattern("export"));
  // These names have the form of items-1-of-52, which is a shard.
  WriteExport("week-1-of-52/a.npy week-2-of-52/a.npy");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("--allow-incomplete-export"));
}

TEST_F(ExportChecksTest, CountsDirectoriesOfAnyNameThatStateThePartCount) {
  for (const char* files :
       {"items-01-of-03/a.npy items-03-of-03/a.npy",
        "embeddings_1_of_3/a.npy embeddings_3_of_3/a.npy", "shard=1-of-3/a.npy shard=3-of-3/a.npy",
        "x=00001-of-00003/a.npy x=00003-of-00003/a.npy"}) {
    WriteExport(files);
    EXPECT_THAT(CheckPattern("export"), IsInvalid("has 2 of 3 parts")) << files;
  }
}

TEST_F(ExportChecksTest, RefusesAShardDirectoryWithAMarkerAndNoVectorFile) {
  for (const char* names : {
           "shard-1-of-2/a.npy shard-2-of-2/_SUCCESS",
           "shard-1-of-2/a.npy shard-2-of-2/_SUCCESS shard-2-of-2/stats.json",
           "shard-1-of-2/x=1/a.npy shard-2-of-2/_SUCCESS shard-2-of-2/logs/worker.log",
           "shard-0/a.npy shard-1/_SUCCESS",
           "shard=0/a.npy shard=1/_SUCCESS",
           "shard_id=0/a.npy shard_id=1/_SUCCESS",
           "shard-0.parquet/a.npy shard-1.parquet/_SUCCESS",
           "chunk-0/a.npy chunk-1/_SUCCESS",
           "rank0/a.npy rank1/_SUCCESS",
           "batch_1/a.npy batch_2/_SUCCESS",
           "shard-0/a.npy shard-2/out/_SUCCESS",
           "us/a.npy de/_SUCCESS",
           "hour=1/a.npy hour=2/_SUCCESS",
       }) {
    WriteExport(names);
    EXPECT_THAT(CheckPattern("export", {"*.json", "*.log"}),
                IsInvalid("has _SUCCESS but no vector file"))
        << names;
  }
  for (const char* name : {"x=1/_SUCCESS", "stats.json"}) {
    WriteExport(absl::StrCat("shard-1-of-2/x=1/a.npy shard-2-of-2/", name));
    EXPECT_THAT(CheckPattern("export", {"*.json", "*.log"}, /*has_expected_row_count=*/true),
                IsInvalid("has 1 of 2 parts"))
        << name;
  }
}

TEST_F(ExportChecksTest, AcceptsEmptyPartFilesAndMarkersThatAreExcludedOrCounted) {
  WriteExport("shard-1-of-2/a.npy shard-2-of-2/part-00000.parquet shard-2-of-2/_SUCCESS");
  EXPECT_OK(CheckPattern("export"));
  EXPECT_OK(CheckPattern("export/*/a*"));
  for (const char* names : {"hour=1/a.npy hour=2/_SUCCESS", "x/a.npy logs/shard-0/_SUCCESS"}) {
    WriteExport(names);
    for (const char* pattern : {"export", "export/*/a*"}) {
      EXPECT_OK(CheckPattern(pattern, {}, /*has_expected_row_count=*/true));
      EXPECT_OK(CheckPattern(pattern, {"hour=2", "logs"}));
    }
  }
}

TEST_F(ExportChecksTest, FindsAGapAmongHexadecimalParts) {
  std::vector<std::string> names;
  for (int number = 0; number < 180; ++number) {
    names.push_back(absl::StrFormat("c=us/%08x.parquet", number));
    if (number < 3) names.push_back(absl::StrFormat("c=de/%08x.parquet", number));
    if (number < 20) names.push_back(absl::StrFormat("decimal/%08d.parquet", number));
  }
  WriteExport(absl::StrJoin(names, " "));
  EXPECT_OK(CheckPattern("export"));
  EXPECT_OK(CheckPattern("export/c=us/*[0-9].parquet"));
  for (const std::string stem : {"000000a0", "00000010", "0000000c", "00000000"}) {
    std::filesystem::remove(directory_.path() / "export/c=us" / (stem + ".parquet"));
    EXPECT_THAT(CheckPattern("export"), IsInvalid("part " + stem + " of"));
  }
}

TEST_F(ExportChecksTest, AcceptsKeysAndTaskNumbersWithGaps) {
  for (const char* names : {
           "category_1.npy category_2.npy category_7.npy",
           "items-store-0.npy items-store-1.npy items-store-40.npy",
           "c=us/part-00000.npy c=is/part-00001.npy c=za/part-00137.npy",
           ("c=us/7_000000_000000-0.npy c=us/7_000001_000000-0.npy c=us/7_000002_000000-0.npy "
            "c=is/7_000000_000000-0.npy c=is/7_000002_000000-0.npy"),
           "c=us/rank0.npy c=us/rank1.npy c=us/rank2.npy c=is/rank0.npy c=is/rank2.npy",
           "c=us/part-00007.npy c=is/part-00012.npy c=za/part-00137.npy",
       }) {
    WriteExport(names);
    EXPECT_EQ(CheckPattern("export"), absl::OkStatus()) << names;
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
           "a.npy README.md",
           "a.npy _temporary/0/a.npy _SUCCESS",
           "part-00000.parquet part-00002.parquet _SUCCESS",
           "x=1/part-0.parquet x=2/part-3.parquet _SUCCESS",
           "x=1/part-00000.npy x=1/part-00002.npy x=2/part-00000.npy x=2/part-00001.npy",
           "x=1/part.0.npy x=1/part.2.npy x=2/part.0.npy x=2/part.1.npy",
           "x/0-of-3.npy y/1-of-3.npy x/2-of-3.npy",
           "1-of-2.npy 2-of-2.npy",
           "part-0.npy part-0.npy.md5 .part-0.npy.crc ._part-0.npy",
           "part-0000.npy part-0100.npy part-0200.npy",
           "2027-01-01.npy 2027-01-02.npy 2027-01-04.npy 20270101.npy 20270104.npy",
           "0a1f.parquet 1b2e.parquet 3c4d.parquet",
           "category_3.npy category_7.npy",
           "000000_0 000001_0 20270108_120000_00012_abcde.parquet",
           "category_1.npy category_7.npy",
           "20270101_00.npy 20270101_06.npy 20270101_12.npy",
           "part-1.npy part-2.npy items-00001.npy items-00002.npy",
           "0-of-3.npy 1-of-3.npy 2-of-3.npy",
       }) {
    WriteExport(names);
    EXPECT_EQ(CheckPattern("export"), absl::OkStatus()) << names;
  }
  EXPECT_EQ(CheckPattern("export/[02]-*"), absl::OkStatus());
  EXPECT_OK(CheckPattern("export", {"1-*"}));
  WriteExport("a.npy metadata/model.metadata.json");
  EXPECT_OK(CheckPattern("export", {"metadata"}));
}

}  // namespace
}  // namespace flashvec
