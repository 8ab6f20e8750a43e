#include <sys/stat.h>

#include <absl/strings/str_cat.h>
#include <arrow/filesystem/localfs.h>
#include <arrow/result.h>

#include "dataset/input_selection.h"
#include "dataset/testing/reader_fixture.h"

namespace flashvec {
namespace {

using testing::ElementsAre;

class InputListingTest : public ReaderFixture {
 protected:
  InputFile MakePattern(std::string_view pattern) const {
    return MakeLocalFile((directory_.path() / pattern).string());
  }

  std::vector<std::string> ExpandToNames(std::string_view pattern,
                                         InputSelectionOptions options = {}) const {
    options.allows_incomplete_export = true;
    const std::vector<InputFile> files =
        SelectInputFiles(std::vector{MakePattern(pattern)}, options).value();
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
                           "d/_temporary/x.parquet", "d/.c.npy", "d/README.md"}) {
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

TEST_F(InputListingTest, RefusesEveryUnreadFileUnlessItIsExcluded) {
  WriteFile("d/a.npy", "rows");
  for (const std::string name : {"b.csv.zip", "b.tar.xz", "a.npy.gz", "a.npy.bak", "b.json", "feed",
                                 "b.jsonl.1", "ids.u64bin", "license_plates.csv", "b[1].csv"}) {
    const InputFile file = WriteFile("d/x/" + name, "{}");
    for (const char* pattern : {"d", "d/*", "d/**/*"}) {
      EXPECT_THAT(
          ExpandInputPattern(MakePattern(pattern)),
          testing::AllOf(IsInvalid(file.path), IsInvalid(absl::StrCat("--exclude '", name, "'"))));
      EXPECT_THAT(ExpandToNames(pattern, {.exclude_globs = {name}}), ElementsAre("d/a.npy"));
    }
    EXPECT_THAT(ExpandToNames("d", {.ids_path = file.path}), ElementsAre("d/a.npy"));
    std::filesystem::remove(file.path);
  }
}

TEST_F(InputListingTest, ExcludesByTheLastComponentsOfAPath) {
  for (const char* name : {"top/d/a.npy", "top/d/logs/1/b.npy"}) WriteFile(name, "");
  std::filesystem::create_symlink("deleted", directory_.path() / "top/d/logs/1/c.npy");
  for (const std::string& glob :
       std::vector<std::string>{"logs", "logs/", "logs/*", "[bc].npy", "./d/logs", "logs/**/*.npy",
                                MakePattern("top/d/logs").path}) {
    for (const char* pattern : {"top/d", "top/d/**/*.npy"}) {
      EXPECT_THAT(ExpandToNames(pattern, {.exclude_globs = {glob, "top", "a", ""}}),
                  ElementsAre("top/d/a.npy"))
          << glob;
    }
  }
  EXPECT_THAT(SelectInputFiles(std::vector{MakePattern("top/d/a.npy")}, {.exclude_globs = {"a.*"}}),
              IsError(absl::StatusCode::kNotFound, "no vector file"));
}

TEST_F(InputListingTest, SkipsAuxiliaryNamesUnlessTheyHaveAVectorExtension) {
  for (const char* name : {"README", "README.txt", "LICENSE", "notes.md", "README.npy"}) {
    WriteFile(name, "text");
  }
  EXPECT_THAT(ExpandToNames(""), ElementsAre("README.npy"));
}

TEST_F(InputListingTest, SelectsPartsWithoutAnExtensionAndJsonWithoutOtherVectorFiles) {
  for (const char* name : {"hive/000000_0", "hive/part-00001-ab.c000", "hive/part-af-0",
                           "hive/part-00002.json", "plain/de", "plain/us.json"}) {
    WriteFile(name, "{}");
  }
  WriteFile("hive/trino_output", "PAR1");
  EXPECT_EQ(ExpandToNames("hive").size(), 5);
  EXPECT_THAT(ExpandToNames("plain"), ElementsAre("plain/de", "plain/us.json"));
  EXPECT_THAT(ReadBytes("000001_0", "ORC"), IsInvalid("must be Parquet or JSON Lines"));
}

TEST_F(InputListingTest, ReadsAnAmbiguousEntryThatAnotherPatternNames) {
  for (const char* name : {"d/a.npy", "d/b.json", "d/_bucket=1/c.npy"}) WriteFile(name, "{}");
  std::vector patterns = {MakePattern("d")};
  for (const char* name : {"d/_bucket=1", "d/b.json"}) {
    EXPECT_THAT(SelectInputFiles(patterns, {}), IsInvalid(name));
    patterns.push_back(MakePattern(name));
  }
  ASSERT_OK_AND_ASSIGN(const auto files, SelectInputFiles(patterns, {}));
  EXPECT_EQ(files.size(), 3);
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
