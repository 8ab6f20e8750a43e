#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>
#include <gtest/gtest.h>

#include "build/testing/local_build.h"
#include "index/query/local_searcher.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/status_assertions.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {

// 0 to count - 1.
std::vector<uint64_t> MakeRowIndices(size_t count);

// Builds into a temporary directory store.
class BuildFixture : public ::testing::Test {
 protected:
  BuildFixture();

  std::filesystem::path GetPath(const std::string& name) const { return directory_.path() / name; }

  // Writes the input to a new directory. The spec has the raw encoding and k up to 10, which build
  // fastest, and partitions of 500 vectors.
  pb::BuildSpec MakeSpec(Metric metric, MatrixView vectors, std::span<const uint64_t> ids = {});

  absl::StatusOr<LocalBuild> Build(const pb::BuildSpec& spec,
                                   const LocalBuildOptions& options = {});

  // Sorted. Decodes the lists without the verification code of the build.
  std::vector<uint64_t> ReadPrimaryIds(const pb::VersionManifest& manifest);

  // The manifest without object keys, offsets and input names. Equal for two versions exactly if
  // their lists, group blocks, routers, shards and probe models have equal checksums or values.
  static std::string DescribeContents(pb::VersionManifest manifest);

  // Answers canonical `queries` with the version's probe model, as a cluster would.
  std::vector<LocalAnswer> Search(const pb::VersionManifest& manifest, MatrixView queries,
                                  size_t k);

  TemporaryDirectory directory_;
  std::shared_ptr<ObjectStore> store_;

 private:
  int input_count_ = 0;
};

}  // namespace flashvec
