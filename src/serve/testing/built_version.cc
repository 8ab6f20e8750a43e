#include "serve/testing/built_version.h"

#include "build/testing/local_build.h"
#include "storage/objects/object_ref.h"

namespace flashvec {

BuiltVersion::BuiltVersion() {
  store = ObjectStore::Open({.uri = directory.path() / "store", .create_directory = true}).value();
  pb::BuildSpec spec = WriteBuildInput(directory.path(), kL2, vectors);
  spec.set_shard_count(kShardCount);
  // In an index this small, one shard could get only precise lists, which no query here reads.
  spec.set_omit_precise_lists(true);
  spec.set_partition_vector_count(500);
  spec.mutable_promise()->set_min_k(10);
  spec.mutable_promise()->set_max_k(10'000);
  pb::VersionManifest manifest = RunLocalBuild(spec, *store).value().manifest;
  // Every node holds one of any two homes, so only queries with one home are ever forwarded.
  HomeTable table = HomeTable::Parse(manifest.home_table(), kShardCount).value();
  for (size_t row = 0; row < table.cell_count() / 2; ++row) {
    const QueryLocation location = table.LocateQuery(vectors.row(row));
    table.SetHomes(location.region, {location.homes.front()});
  }
  manifest.set_home_table(table.Serialize());
  manifest_ref = WriteObject(*store, "manifest", manifest.SerializeAsString()).value();
  data = VersionData::Load(*store, manifest_ref).value();
}

const BuiltVersion& GetVersion() {
  static const BuiltVersion version;
  return version;
}

}  // namespace flashvec
