#include "serve/testing/built_version.h"

#include "build/testing/local_build.h"

namespace flashvec {

BuiltVersion::BuiltVersion() {
  store = ObjectStore::Open({.uri = directory.path() / "store"}).value();
  pb::BuildSpec spec = WriteBuildInput(directory.path(), kL2, vectors);
  spec.set_shard_count(kShardCount);
  spec.set_partition_vector_count(500);
  spec.mutable_promise()->set_min_k(10);
  spec.mutable_promise()->set_max_k(10'000);
  manifest_ref = RunLocalBuild(spec, *store).value().manifest_ref;
  data = VersionData::Load(*store, manifest_ref).value();
}

const BuiltVersion& GetVersion() {
  static const BuiltVersion version;
  return version;
}

}  // namespace flashvec
