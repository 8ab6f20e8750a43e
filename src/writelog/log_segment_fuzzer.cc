// The input is tried as a stored object, as the body of one with valid checksums, and as a call.
#include <cstddef>
#include <cstdint>
#include <string_view>

#include <absl/log/check.h>

#include "index/attributes/attribute_tuple.h"
#include "writelog/log_segment.h"
#include "writelog/write_record.h"
#include "writelog/write_validation.h"

namespace flashvec {
namespace {

pb::VersionManifest CreateManifest() {
  pb::VersionManifest manifest;
  manifest.set_format_version(5);
  manifest.set_metric(kCosine);
  manifest.set_dimension(1);
  const auto add_column = [&](KeyType type, const std::string& key) {
    pb::AttributeColumn& column = *manifest.mutable_codec()->add_attributes();
    column.set_name(std::string(1, static_cast<char>(type)));
    column.add_keys(key);
    if (IsListType(type)) column.mutable_list_values()->set_slot_count(1);
  };
  add_column(KeyType::kBoolean, MakeBooleanKey(true));
  add_column(KeyType::kFloat, MakeFloatKey(0.5));
  for (const KeyType type : {KeyType::kInteger, KeyType::kDate, KeyType::kTimestamp}) {
    add_column(type, MakeIntegerKey(0, type));
  }
  add_column(KeyType::kString, MakeStringKey(""));
  add_column(KeyType::kIntegerList, MakeIntegerKey(0));
  add_column(KeyType::kStringList, MakeStringKey(""));
  return manifest;
}

void CheckProjection(const pb::WriteRecord& record, const pb::VersionManifest& manifest) {
  ProjectedWrite write = ProjectRecord(record, GetWriteSchema(manifest));
  CHECK_EQ(write.vectors.size(), write.kind == pb::WRITE_KIND_UPSERT ? write.ids.size() : 0);
  for (float& value : write.vectors) CHECK_OK(CanonicalizeVector(kCosine, {&value, 1}));
  std::string_view tuples = write.tuples;
  for (size_t i = 0; i < write.ids.size() * write.columns.size(); ++i) ConsumeKey(tuples);
  CHECK(tuples.empty());
}

void CheckInput(std::string_view bytes) {
  static const pb::VersionManifest manifest = CreateManifest();
  DecodeSegment(bytes).IgnoreError();
  if (pb::LogSegment message; message.ParseFromString(bytes)) {
    if (const auto segment = DecodeSegment(EncodeSegment(message).bytes); segment.ok()) {
      for (const auto& record : segment->message.records()) CheckProjection(record, manifest);
    }
  }
  v1::WriteRequest request;
  if (!request.ParseFromString(bytes)) return;
  for (const auto kind : {pb::WRITE_KIND_UPSERT, pb::WRITE_KIND_UPDATE, pb::WRITE_KIND_DELETE}) {
    const auto call = CreateAppendRequest(kind, request, manifest);
    if (!call.ok()) continue;
    CHECK_OK(CheckRecord(call->record()));
    CheckProjection(call->record(), manifest);
  }
}

}  // namespace
}  // namespace flashvec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  flashvec::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
