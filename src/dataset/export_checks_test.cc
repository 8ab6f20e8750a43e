// The checks for table formats and incomplete exports, which read no vector file.
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/substitute.h>
#include <arrow/filesystem/localfs.h>
#include <arrow/util/compression.h>
#include <arrow/util/io_util.h>

#include "dataset/export_completeness.h"
#include "dataset/table_format.h"
#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

std::string CompressText(std::string_view text, arrow::Compression::type compression) {
  const auto codec = arrow::util::Codec::Create(compression).ValueOrDie();
  const auto* input = reinterpret_cast<const uint8_t*>(text.data());
  std::vector<uint8_t> output(codec->MaxCompressedLen(std::ssize(text), input));
  output.resize(*codec->Compress(std::ssize(text), input, std::ssize(output), output.data()));
  return {output.begin(), output.end()};
}

std::string CompressWithGzip(std::string_view text) {
  return CompressText(text, arrow::Compression::GZIP);
}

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
    RETURN_IF_ERROR(CheckExportIsComplete(listing));
    for (const auto& skipped_file : listing.skipped_files()) {
      RETURN_IF_ERROR(CheckHoldsNoVectors({file.filesystem, skipped_file.path()},
                                          {.dimension = 2, .embedding_column = "v"}));
    }
    return absl::OkStatus();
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
      {"c=us/part-00001.npy c=is/part-00002.npy", "part 0 of"},
      {"000001_0 000002_0", "part 0 of"},
      {"items-00002.npy items-00003.npy", "part 1 of"},
      {"us.parquet de.parquet.gzip", "de.parquet.gzip: compressed"},
      {"us.parquet de.jsonl.ZSTD", "de.jsonl.ZSTD: compressed"},
      {"us.parquet de.json.gz", "de.json.gz looks like part of the export"},
      {"us.parquet de.json.xz", "de.json.xz looks like part of the export"},
      {"000000_0 000002_0", "part 1 of"},
      {"x/0.npy x/1.npy x/2.npy y/0.npy y/2.npy", "y/* is missing"},
      {"x=1/part-0.npy x=1/part-2.npy x=2/part-0.npy x=2/part-1.npy", "x=1/part-* is missing"},
      {"x=1/part-00000.npy x=1/.part-00001.npy.crc x=2/part-00001.npy",
       "part 1 has no vector file"},
      {"e0.npy .e1.npy.Xy3abc", "part 1 has no vector file"},
      {"part-0.parquet .part-1.parquet.crc _SUCCESS", "part 1 has no vector file"},
      {"x=1/part-0.parquet x=2/.part-0.parquet.Ab3xYz", "Ab3xYz is a temporary file"},
      {"us/part-0.parquet za/.part-0.parquet.Ab3xYz", "Ab3xYz is a temporary file"},
      {"a.jsonl a.jsonl.2.gz", "a.jsonl.2.gz looks like part of the export"},
      {"a.jsonl a.jsonl.2.zst", "a.jsonl.2.zst looks like part of the export"},
      {"a.json a.json-20270108.gz", "a.json-20270108.gz looks like part of the export"},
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

TEST_F(ExportChecksTest, IgnoresFilesThatAreRenamedOrHiddenOnPurpose) {
  for (const char* name :
       {"_b.npy", ".b.npy", "._b.npy", "b.npy.bak", "b.npy.backup", "b.npy~", ".b.npy.old",
        ".b.jsonl.swp", ".a.npy.Ab3xYz", ".tmp.a.npy", ".~tmp~/a.npy", "_old/b.npy", ".tmp/log.txt",
        ".ipynb_checkpoints/b-checkpoint.jsonl", "_templates/b.jsonl", "._SUCCESS.crc",
        ".part-00000-0a1b2c3d-c000.snappy.parquet.crc"}) {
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

TEST_F(ExportChecksTest, RefusesToSkipExtensionlessVectorsAfterAByteOrderMarkOrInAnArray) {
  for (const char* text :
       {"\xef\xbb\xbf{\"v\": [1, 2]}", R"([{"v": [1, 2]}])", "{}\r{\"v\": [1, 2]}"}) {
    EXPECT_THAT(CheckHoldsNoVectors(WriteFile("feed", text), {.dimension = 2}),
                IsInvalid("looks like part of the export"));
  }
}

TEST_F(ExportChecksTest, SkipsJsonStatisticsAndShapes) {
  for (const char* text : {"{\n\"mean\": [1, 2, 3]\n}", R"({"v": [1200, 3]})"}) {
    EXPECT_OK(
        CheckHoldsNoVectors(WriteFile("a.json", text), {.dimension = 3, .embedding_column = "v"}));
  }
}

TEST_F(ExportChecksTest, SkipsOneLineOfStatisticsButNotManyRowsOfThatName) {
  const std::string line = "{\"mean\": [0.5, 2, 3], \"std\": [0.5, 1, 1]}\n";
  EXPECT_OK(CheckHoldsNoVectors(WriteFile("a.json", line), {.dimension = 3}));
  EXPECT_THAT(CheckHoldsNoVectors(WriteFile("a.json", absl::StrJoin(std::vector(9, line), "")),
                                  {.dimension = 3}),
              IsInvalid("looks like part"));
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

TEST_F(ExportChecksTest, SkipsRotatedOrCompressedJsonOnlyIfItHasNoVectors) {
  const std::pair<const char*, std::string> exports[] = {
      {"a.jsonl", "a.jsonl.1"},
      {"a.jsonl", "a.jsonl.2.gz"},
      {"a.ndjson", "a.ndjson.2027-01-07_23"},
      {"a.json", "a.json-20270108.gz"},
      {"a.jsonl", "a.jsonl.2027-01-08T10:00Z"},
      {"a.jsonl config.json", "config.json.1"},
      {"a.jsonl config.json", "config.json.2.gz"},
      {"a.jsonl", "metrics.jsonl.1"},
      {"a.parquet", "config.json.1"},
      {"a.parquet", "config.json.gz"},
  };
  for (const auto& [names, name] : exports) {
    const auto check_with_text = [&](const std::string& text) {
      WriteExport(names);
      WriteFile("export/" + name, name.ends_with(".gz") ? CompressWithGzip(text) : text);
      return CheckPattern("export");
    };
    for (const char* text : {"", "{\n\"layers\": [8, 4, 2]\n}\n"}) {
      EXPECT_EQ(check_with_text(text), absl::OkStatus()) << name;
    }
    EXPECT_THAT(check_with_text("{}\n{\"v\": [1, 2]}\n"), IsInvalid(name + " looks like part"));
  }
}

TEST_F(ExportChecksTest, RefusesRotatedOrCompressedJsonThatIsMalformedOrHasNestedVectors) {
  for (const std::string& text : std::vector<std::string>{
           std::string(9, '\0') + R"({"v": [1, 2]})", R"({"v": {"0": [1, 2]}})",
           "{\n\"v\": [1, 2]\n}\n{\n}", "{\"v\": [1, 2], \"t\": \"\xe9\"}",
           "{\"v\": \"AAAA\"}\n{\"v\": \"AAAB\"}"}) {
    WriteExport("a.jsonl a.jsonl.1 b.json");
    for (const std::string name : {"b.json.gz", "a.jsonl.1.gz", "a.jsonl.1"}) {
      WriteFile("export/" + name, name.ends_with(".gz") ? CompressWithGzip(text) : text);
      EXPECT_THAT(CheckPattern("export"), IsInvalid(name + " looks like part")) << text;
    }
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

TEST_F(ExportChecksTest, RefusesCompressedJsonThatCannotBeInspectedWhole) {
  const std::string long_file = CompressWithGzip(std::string(5 << 20, '\n'));
  for (const std::string& bytes : {long_file, long_file.substr(0, 100),
                                   CompressWithGzip("{}\n") + CompressWithGzip(R"({"v": [1]})")}) {
    WriteExport("a.json");
    WriteFile("export/a.json", "{}");
    WriteFile("export/a.json.gz", bytes);
    EXPECT_THAT(CheckPattern("export"), IsInvalid("a.json.gz"));
    WriteFile("export/a.json.gz", CompressWithGzip("{}"));
    EXPECT_OK(CheckPattern("export"));
    WriteFile("export/b.json.gz", bytes);
    EXPECT_THAT(CheckPattern("export"), IsInvalid("b.json.gz looks like part"));
  }
}

TEST_F(ExportChecksTest, SkipsACompressedCopyOnlyIfItsOriginalHasAllOfItsRows) {
  // The difference is beyond the first block that is compared.
  const std::string first_row = R"({"v": [1, 2]})" + std::string(5 << 20, '\n');
  const std::string rows = first_row + "{\"v\": [3, 4]}\n";
  const std::pair<std::string, std::string> copies[] = {
      {".gz", CompressWithGzip(first_row) + CompressWithGzip(rows.substr(first_row.size()))},
      {".zst", CompressText(rows, arrow::Compression::ZSTD)}};
  for (const std::string name : {"a.json", "a.jsonl", "a.fvecs", "000000_0"}) {
    for (const auto& [extension, bytes] : copies) {
      const std::string compressed_name = name + extension;
      const auto check_with_original = [&](const std::string& text) {
        WriteExport(name);
        WriteFile("export/" + name, text);
        WriteFile("export/" + compressed_name, bytes);
        return CheckPattern("export");
      };
      EXPECT_OK(check_with_original(rows));
      EXPECT_OK(check_with_original(rows + "{\"v\": [5, 6]}\n"));
      for (const std::string& text : {std::string(), first_row, first_row + "{\"v\": [5, 6]}\n"}) {
        EXPECT_THAT(check_with_original(text), IsInvalid(compressed_name));
      }
    }
  }
}

TEST_F(ExportChecksTest, RefusesAMalformedArchiveAndOneWithoutACodec) {
  const std::string padding(40, '\xff');
  for (const std::string name : {"a.jsonl.xz", "a.jsonl.zip", "a.jsonl.7z", "b.zip"}) {
    for (const std::string& bytes : {std::string(), padding + "\4YZ", "PK\5\6" + padding,
                                     "PK\6\7" + padding.substr(24) + "PK\5\6"}) {
      WriteExport("a.jsonl");
      WriteFile("export/" + name, bytes);
      EXPECT_THAT(CheckPattern("export"), IsInvalid(name + " looks like part"));
    }
  }
}

TEST_F(ExportChecksTest, InspectsCompressedJsonThatDiffersFromItsOriginal) {
  WriteExport("a.parquet");
  WriteFile("export/b.json", R"({"v": [1)");
  WriteFile("export/b.json.gz", CompressWithGzip(R"({"v": [1, 2]})"));
  EXPECT_THAT(CheckPattern("export"), IsInvalid("b.json.gz"));
  WriteFile("export/b.json.gz", CompressWithGzip(R"({"epochs": 3})"));
  EXPECT_OK(CheckPattern("export"));
}

TEST_F(ExportChecksTest, RefusesToSkipJsonWithVectorsInStrings) {
  const auto check_file = [&](std::string_view name, std::string_view text) {
    return CheckHoldsNoVectors(WriteFile(name, text), {.dimension = 3, .embedding_column = "v"});
  };
  for (const char* name : {"b.json.1", "b.jsonl.1", "b.json", "feed"}) {
    for (const char* value : {R"("[1, 2.5, -3e-2]")", R"("[1.  2.\n 3.]")", R"("1;2;3")",
                              R"(["1", "2", "3"])", R"("AACAPwAAAEAAAEBA")"}) {
      for (const std::string& text : {absl::Substitute(R"({"id": 1, "v": $0})", value),
                                      absl::Substitute("[\n{\"v\": $0},\n{\"v\": $0}\n]", value)}) {
        EXPECT_THAT(check_file(name, text), IsInvalid("looks like part")) << name << text;
      }
    }
    for (const char* text :
         {R"({"v": "text-embedding-3-small"})", R"({"v": "word2vec"})",
          R"({"v": "SentenceTransformers"})", R"({"v": "float32[3]"})", R"x({"v": "(1200, 3)"})x",
          R"({"v": {"size": 3, "revision": "0a1b2c3d0a1b2c3d"}})"}) {
      EXPECT_EQ(check_file(name, text), absl::OkStatus()) << name << text;
    }
  }
  for (const char* text :
       {R"({"data": [{"v": "AACAPwAAAEAAAEBA"}]})", R"([{"v": "?"}, {"v": "?"}])",
        R"({"v": {"0": "AACAPwAAAEAAAEBA"}})", R"({"17": "[1.5, 2, 3]"})"}) {
    EXPECT_THAT(check_file("b.json.1", text), IsInvalid("looks like part")) << text;
  }
}

TEST_F(ExportChecksTest, RefusesToSkipALongOrTruncatedArrayOfRows) {
  const std::string row = "{\"tags\": {},\n\"v\": [1.5, 2]}";
  for (const std::string& text : {absl::StrCat("[", row, ",", std::string(5 << 20, ' '), row, "]"),
                                  absl::StrCat("[", row, ",", row, ", {")}) {
    EXPECT_THAT(CheckHoldsNoVectors(WriteFile("b.json", text), {.dimension = 2}),
                IsInvalid("looks like part"));
    EXPECT_OK(CheckHoldsNoVectors(WriteFile("b.json", text), {.dimension = 3}));
  }
}

TEST_F(ExportChecksTest, RequiresPartZeroOfSparkPartitionsOnlyIfOneOfThemMayLackIt) {
  const auto check_parts = [&](std::initializer_list<std::string_view> names) {
    const std::string suffix = "-0a1b2c3d-4e5f.c000.snappy.parquet";
    WriteExport(absl::StrJoin(names, suffix + " ") + suffix);
    return CheckPattern("export");
  };
  EXPECT_THAT(check_parts({"c=us/part-00001", "c=us/part-00002", "c=is/part-00002"}),
              IsInvalid("part 0 of"));
  EXPECT_THAT(check_parts({"c=us/part-00001", "c=is/part-00003"}), IsInvalid("part 2 of"));
  EXPECT_OK(check_parts({"c=us/part-00003", "c=is/part-00008"}));
  EXPECT_OK(check_parts({"c=us/part-00001", "c=is/part-00002", "c=za/part-00002"}));
  std::filesystem::create_directory(directory_.path() / "export/c=de");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("part 0 of"));
}

TEST_F(ExportChecksTest, CountsDirectoriesThatStateThePartCount) {
  WriteExport("shard-0-of-3/x/a.npy shard-1-of-3/x/a.npy");
  for (const char* pattern : {"export", "export/*/x/*.npy"}) {
    EXPECT_THAT(CheckPattern(pattern), IsInvalid("has 2 of 3 parts")) << pattern;
  }
  WriteFile("export/shard-2-of-3/worker.log", "");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("part 2 has no vector file"));
  WriteFile("export/shard-2-of-3/x/a.npy", "");
  for (const char* pattern : {"export", "export/shard-[02]-*", "export/shard-1-of-3"}) {
    EXPECT_EQ(CheckPattern(pattern), absl::OkStatus()) << pattern;
  }
  WriteExport(
      "office_0/a.npy office_1/a.npy office_3/a.npy week-1-of-2027/a.npy c=part-1-of-2/a.npy");
  EXPECT_OK(CheckPattern("export"));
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
       }) {
    WriteExport(names);
    EXPECT_THAT(CheckPattern("export"), IsInvalid("has _SUCCESS but no vector file")) << names;
  }
  for (const char* name : {"x=1/_SUCCESS", "stats.json"}) {
    WriteExport(absl::StrCat("shard-1-of-2/x=1/a.npy shard-2-of-2/", name));
    EXPECT_THAT(CheckPattern("export"), IsInvalid("part 2 has no vector file")) << name;
  }
}

TEST_F(ExportChecksTest, AcceptsEmptyPartFilesEmptyPartitionsAndUnselectedShards) {
  for (const char* names : {
           "hour=1/a.npy hour=2/_SUCCESS",
           "x/a.npy logs/shard-0/_SUCCESS logs/shard-0/metrics.csv",
           "shard-1-of-2/a.npy shard-2-of-2/part-00000.parquet shard-2-of-2/_SUCCESS",
       }) {
    WriteExport(names);
    EXPECT_EQ(CheckPattern("export"), absl::OkStatus()) << names;
    EXPECT_EQ(CheckPattern("export/*/a*"), absl::OkStatus()) << names;
  }
}

TEST_F(ExportChecksTest, RefusesToIgnoreThePartitionsOfAColumnThatStartsWithAnUnderscore) {
  WriteExport("day=1/a.npy day=2/_bucket=1/a.npy");
  EXPECT_THAT(CheckPattern("export"), IsInvalid("_bucket=1 looks like a partition"));
  EXPECT_OK(CheckPattern("export/day=1"));
  EXPECT_OK(CheckPattern("export/day=2/_*"));
  WriteExport("_day=1/a.npy day=2/a.npy");
  EXPECT_OK(CheckPattern("export"));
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
           "a.npy README.md labels.csv metadata/model.metadata.json",
           "a.npy _temporary/0/a.npy _SUCCESS",
           "a.npy config.json config.json.1",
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
