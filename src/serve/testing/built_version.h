#pragma once

#include <cstdint>
#include <memory>

#include "serve/state/version_data.h"
#include "storage/objects/object_store.h"
#include "util/matrix.h"
#include "util/testing/gaussian_matrix.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {

// Version 1 of the index "test": Gaussian vectors under L2, for k from 10 to 10,000, in shards of
// several partitions each.
struct BuiltVersion {
  static constexpr uint32_t kShardCount = 3;
  static constexpr size_t kRowCount = 6000;
  static constexpr size_t kDimension = 12;

  BuiltVersion();

  Matrix vectors = MakeGaussianMatrix(kRowCount, kDimension);
  TemporaryDirectory directory;
  std::shared_ptr<ObjectStore> store;
  pb::ObjectRef manifest_ref;
  std::shared_ptr<const VersionData> data;
};

// Builds it on the first call.
const BuiltVersion& GetVersion();

}  // namespace flashvec
