#include <sys/stat.h>

#include <arrow/filesystem/localfs.h>
#include <arrow/result.h>

#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

using testing::ElementsAre;

class InputListingTest : public ReaderFixture {
 protected:
  InputFile MakePattern(std::string_view pattern) const {
    return MakeLocalFile((directory_.path() / pattern).string());
  }

  std::vector<std::string> ExpandToNames(std::string_view pattern) const {
    const std::vector<InputFile> files = ExpandInputPattern(MakePattern(pattern)).value();
    std::vector<std::string> names;
    names.reserve(files.size());
    for (const InputFile& file : files) {
      names.push_back(std::filesystem::relative(file.path, directory_.path()));
    }
    return names;
  }
};

TEST_F(InputListingTest, ExpandsDirectoriesAndGlobs) {
  for (const char* name : {"d/day=2/b.parquet", "d/day=1/a.parquet", "d/c.npy", "d/_SUCCESS",
                           "d/_temporary/x.parquet", "d/.c.npy", "d/README.md", "d/ids.u64bin"}) {
    WriteFile(name, "");
  }
  const auto is_every_file = ElementsAre("d/c.npy", "d/day=1/a.parquet", "d/day=2/b.parquet");
  EXPECT_THAT(ExpandToNames("d"), is_every_file);
  EXPECT_THAT(ExpandToNames("d/"), is_every_file);
  EXPECT_THAT(ExpandToNames("d/*"), is_every_file);
  EXPECT_THAT(ExpandToNames("d/*/?.parquet"),
              ElementsAre("d/day=1/a.parquet", "d/day=2/b.parquet"));
  EXPECT_THAT(ExpandToNames("d/day=[2-9]"), ElementsAre("d/day=2/b.parquet"));
}

TEST_F(InputListingTest, RecursiveWildcardMatchesEveryDepthOnce) {
  for (const char* name : {"d/a.npy", "d/x/b.npy", "d/x/y/c.npy", "d/x/_temporary/d.npy"}) {
    WriteFile(name, "");
  }
  for (const char* pattern : {"d/**/*.npy", "d/**", "d/**/*", "d/**/**/*.npy"}) {
    EXPECT_THAT(ExpandToNames(pattern), ElementsAre("d/a.npy", "d/x/b.npy", "d/x/y/c.npy"));
  }
  EXPECT_THAT(ExpandInputPattern(MakePattern("d/**.npy")), IsInvalid("whole path component"));
}

TEST_F(InputListingTest, RefusesDanglingLinksAndNamedPipes) {
  WriteFile("d/region=1/a.npy", "");
  std::filesystem::create_symlink("unmounted", directory_.path() / "d/region=2");
  for (const char* pattern : {"d", "d/*", "d/*/a.npy", "d/**/*.npy"}) {
    EXPECT_THAT(ExpandInputPattern(MakePattern(pattern)),
                IsError(absl::StatusCode::kNotFound, "region=2: the target of this symbolic link"));
  }
  EXPECT_THAT(ExpandToNames("d/*=1"), ElementsAre("d/region=1/a.npy"));
  ASSERT_EQ(mkfifo(MakePattern("log.jsonl").path.c_str(), 0600), 0);
  EXPECT_THAT(ExpandInputPattern(MakePattern("log.jsonl")), IsInvalid("not a regular file"));
}

TEST_F(InputListingTest, SkipsADanglingLinkOnlyIfItIsNamedLikeASideFile) {
  WriteFile("d/x/a.npy", "");
  std::filesystem::create_symlink("deleted", directory_.path() / "d/debug.log");
  for (const char* pattern : {"d", "d/*", "d/*/a.npy", "d/**/*.npy"}) {
    EXPECT_THAT(ExpandToNames(pattern), ElementsAre("d/x/a.npy"));
  }
  for (const char* name : {"d/v1.2", "d/items.db", "d/b.npy", "d/source=web.log"}) {
    std::filesystem::create_symlink("unmounted", directory_.path() / name);
    EXPECT_THAT(ExpandInputPattern(MakePattern("d")), IsError(absl::StatusCode::kNotFound, name));
    std::filesystem::remove(directory_.path() / name);
  }
}

TEST_F(InputListingTest, RefusesToSkipACompressedFileWithoutItsOriginal) {
  for (const char* name : {"d/1.jsonl", "d/1.jsonl.gz", "d/notes.txt.gz"}) WriteFile(name, "");
  EXPECT_THAT(ExpandToNames("d"), ElementsAre("d/1.jsonl"));
  WriteFile("d/2.jsonl.gz", "");
  EXPECT_THAT(ExpandInputPattern(MakePattern("d")), IsInvalid("2.jsonl.gz: compressed"));
  EXPECT_THAT(ExpandInputPattern(MakePattern("d/*")), IsInvalid("2.jsonl.gz: compressed"));
}

TEST_F(InputListingTest, SelectsPartsWithoutAnExtensionAndJsonParts) {
  for (const char* name : {"hive/000000_0", "hive/part-00001-ab.c000", "hive/README", "hive/a.json",
                           "spark/part-00000.json", "spark/schema.json", "plain/items.json"}) {
    WriteFile(name, "");
  }
  WriteFile("hive/trino_output", "PAR1");
  EXPECT_THAT(ExpandToNames("hive"),
              ElementsAre("hive/000000_0", "hive/part-00001-ab.c000", "hive/trino_output"));
  EXPECT_THAT(ExpandToNames("spark"), ElementsAre("spark/part-00000.json"));
  EXPECT_THAT(ExpandToNames("plain"), ElementsAre("plain/items.json"));
  EXPECT_THAT(ReadBytes("000001_0", "ORC"), IsInvalid("must be Parquet or JSON Lines"));
}

TEST_F(InputListingTest, SelectsNumberedJsonLinesWithoutAnExtension) {
  for (const char* name : {"d/part-0f-0", "d/part-af-0", "d/metadata"}) WriteFile(name, "{}");
  EXPECT_THAT(ExpandToNames("d"), ElementsAre("d/part-0f-0", "d/part-af-0"));
}

TEST_F(InputListingTest, SkipsNumberedJsonMetadataWithoutAnExtension) {
  WriteFile("d/20270108_00007_0a1b", "{\"v\": [1]}\n{\"v\": [2]}\n");
  WriteFile("d/20270108_00007_2c3d", "{\"v\": [3]}\n");
  WriteFile("d/20270108_manifest", R"({"files": ["a"]})");
  WriteFile("d/20270108_schema", "{\n\"shape\": [3, 1]\n}");
  WriteFile("d/20270108_log", "{\"step\": 1}\n{\"step\": 2}\n");
  EXPECT_THAT(ExpandToNames("d"), ElementsAre("d/20270108_00007_0a1b", "d/20270108_00007_2c3d"));
  EXPECT_THAT(ExpandToNames("d/*[dt]"), ElementsAre("d/20270108_00007_2c3d"));
}

TEST_F(InputListingTest, SelectsUnnumberedJsonLinesWithoutOtherVectorFiles) {
  for (const char* name : {"d/de", "d/us"}) WriteFile(name, "{\"v\": [1]}\n{\"v\": [2]}\n");
  WriteFile("d/metadata", R"({"shape": [4, 1]})");
  EXPECT_THAT(ExpandToNames("d"), ElementsAre("d/de", "d/us"));
  WriteFile("d/a.npy", "");
  EXPECT_THAT(ExpandToNames("d"), ElementsAre("d/a.npy"));
}

TEST_F(InputListingTest, HandlesS3MarkerObjectsAndEmptyKeyComponents) {
  // Answers as Arrow does for the keys "marked", "marked/a.npy" and "slashes//a.npy".
  class BucketFileSystem : public arrow::fs::LocalFileSystem {
   public:
    std::string type_name() const override { return "s3"; }
    using LocalFileSystem::GetFileInfo;
    arrow::Result<arrow::fs::FileInfo> GetFileInfo(const std::string& path) override {
      if (!path.ends_with("marked")) return LocalFileSystem::GetFileInfo(path);
      arrow::fs::FileInfo marker(path, arrow::fs::FileType::File);
      marker.set_size(0);
      return marker;
    }
    arrow::Result<arrow::fs::FileInfoVector> GetFileInfo(
        const arrow::fs::FileSelector& selector) override {
      if (!selector.base_dir.ends_with("slashes")) return LocalFileSystem::GetFileInfo(selector);
      return arrow::fs::FileInfoVector{
          arrow::fs::FileInfo(selector.base_dir, arrow::fs::FileType::Directory)};
    }
  };
  const auto filesystem = std::make_shared<BucketFileSystem>();
  const InputFile file = WriteFile("marked/a.npy", "");
  WriteFile("slashes/a.npy", "");
  ASSERT_OK_AND_ASSIGN(const auto files,
                       ExpandInputPattern({filesystem, MakePattern("marked").path}));
  EXPECT_THAT(files, ElementsAre(testing::Field(&InputFile::path, file.path)));
  EXPECT_THAT(ExpandInputPattern({filesystem, MakePattern("*/*.npy").path}),
              IsInvalid("slashes//"));
}

TEST_F(InputListingTest, RefusesAListedS3PrefixWithoutKeys) {
  class BucketFileSystem : public arrow::fs::LocalFileSystem {
   public:
    std::string type_name() const override { return "s3"; }
    using LocalFileSystem::GetFileInfo;
    arrow::Result<arrow::fs::FileInfoVector> GetFileInfo(
        const arrow::fs::FileSelector& selector) override {
      if (selector.base_dir.ends_with("x=2")) std::filesystem::remove_all(selector.base_dir);
      return LocalFileSystem::GetFileInfo(selector);
    }
  };
  for (const char* name : {"d/x=1/a.npy", "d/x=2/a.npy"}) WriteFile(name, "");
  EXPECT_THAT(ExpandInputPattern({std::make_shared<BucketFileSystem>(), MakePattern("d").path}),
              IsError(absl::StatusCode::kNotFound, "x=2/ is listed, but has no keys"));
}

TEST_F(InputListingTest, PrefersAFileWithTheLiteralName) {
  WriteFile("a[1] é.npy", "");
  WriteFile("a1 é.npy", "");
  EXPECT_THAT(ExpandToNames("a[1] é.npy"), ElementsAre("a[1] é.npy"));
}

TEST_F(InputListingTest, ReportsPatternsWithoutFiles) {
  WriteFile("d/README.md", "");
  for (const char* pattern : {"a.npy", "*.npy", "missing/*.npy", "d"}) {
    EXPECT_THAT(ExpandInputPattern(MakePattern(pattern)),
                IsError(absl::StatusCode::kNotFound, pattern));
  }
}

TEST_F(InputListingTest, ConcatenatesFilesThatAgree) {
  WriteFile("1.jsonl", "{\"v\": [1]}\n{\"v\": [2]}");
  WriteFile("2.jsonl", "");
  WriteFile("3.npy", EncodeNpy("<f4", "(2, 1)", EncodeValues<float>({3, 4})));
  EXPECT_THAT(GetValues(ReadVectors(MakePattern(""))->vectors), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(GetValues(ReadVectors(MakePattern(""), {}, 3)->vectors), ElementsAre(1, 2, 3));
  WriteFile("4.jsonl", R"({"v": [1, 2]})");
  EXPECT_THAT(ReadVectors(MakePattern("")), IsInvalid("4.jsonl: the dimension is 2"));
  WriteFile("4.jsonl", R"({"id": 1, "v": [1]})");
  EXPECT_THAT(ReadVectors(MakePattern("")), IsInvalid("only some of the files have an id"));
}

}  // namespace
}  // namespace flashvec
